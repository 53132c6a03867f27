# A queue's hiccup let an earlier message win

**Found by** an independent test of the fixes to messages and plain writes, by a model. The last release did not have it.

**How it showed.** A session sent "charging" and then "paid" while its queue stood still for 1.3 s. Both writes got OK, and "charging" stayed.

**Cause.** [A message](messages-that-shared-an-id.md) was dated by its stamp if that was within a second of the queue's timestamp, and by the timestamp otherwise. So the first got the later time.

**Fix.** The time now rises with both. Beyond that second it is the second's edge, plus a 1,024th of the stamp's further distance.

| option | verdict |
| --- | --- |
| Always the stamp | Headers that a producer made once and keeps using would get `BADID` after a minute. |
| Just the second's edge | A queue that resumes takes many messages in one millisecond, and they would lose their order. |

**Test.** `TestMessagesKeepTheirOrderThroughAQueuesHiccup`.

**Cost.** Such a message is dated one to two seconds from its timestamp, towards its stamp, and its TTL counts from there. Its minute counts from the earlier of the two: at first it did not, and a conformance story found an ID that still worked after 61 s. One that a queue holds up for over a second can still beat its sender's next write.
