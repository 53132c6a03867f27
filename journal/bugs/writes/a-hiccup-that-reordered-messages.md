# A queue's hiccup let an earlier message win

- About: a stamp and a timestamp that part
- State: replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md)
- Commit: bd1edbe7
- Test: `TestMessagesKeepTheirOrderThroughAQueuesHiccup`, `TestAMessageThatItsQueueTookLateUndoesNoLaterWrite`

**Found by** an independent test of the fixes to messages and plain writes, by a model. The last release did not have it.

**How it showed.** A session sent "charging" and then "paid" while its queue stood still for 1.3 s. Both writes got OK, and "charging" stayed.

**Cause.** [A message](messages-that-shared-an-id.md) was dated by its stamp if that was within a second of the queue's timestamp, and by the timestamp otherwise. So the first got the later time.

**Fix.** The time now rises with both. Beyond that second it is the second's edge, plus a 1,024th of the stamp's further distance.

| option | verdict |
| --- | --- |
| Always the stamp | Headers that a producer made once and keeps using would get `BADID` after a minute. |
| Just the second's edge | A queue that resumes takes many messages in one millisecond, and they would lose their order. |

**Test.** `TestMessagesKeepTheirOrderThroughAQueuesHiccup`.

**Cost.** Such a message is dated one to two seconds from its timestamp, towards its stamp, and its TTL counts from there. Its minute counts from the earlier of the two: at first it did not, and a conformance story found an ID that still worked after 61 s.

## It still beat its sender's next write

A message that its queue took 3 s late was dated 2 s after its stamp, so "held" replaced the "cancelled" that its sender had written since. The manual asks for fresh headers, so that is sound use, and headers that are used again are not.

So the first option was taken after all: a stamp that is before the timestamp dates the message. No server can tell a late queue from old headers, though. A write from between the two times must win in the one case and lose in the other. If there is one, the reply is `BADID`, after which a worker decides from the database. `STALE` would be ignored. Messages with the same headers keep their order for the whole minute, to a quarter of a second.

Dating by the timestamp and refusing such a write was weighed too. It would refuse all but the first message of a hiccup.

**Tests.** `TestAMessageThatItsQueueTookLateUndoesNoLaterWrite` and `TestHeadersThatAreUsedAgainLongAfterKeepTheirOrder`.

**Cost.** The minute and the TTL count from the stamp. So headers that are kept for longer get `BADID`, and so do those of a sender that has not heard cluster time and whose clock is a minute slow.

**What is left.** A message with no stamp from a fast clock. It is the same command as one that was really sent that much later.
