# Two messages shared one ID

- About: stamps that tell messages apart
- State: replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md)
- Commit: 9d4ad8be
- Test: `TestASecondDeleteMessageEndsTheFillAfterTheFirst`, `TestAMessageLosesToItsSendersNextWrite`

**Found by** independent tests of the commands, of the Go client and of a record of clients' calls, by models.

**How it showed.** In four ways, with no fault:

- One task sent "hold" and "release" within a millisecond. Both writes got OK, and in half of the bookings "hold" stayed.
- A queue had timestamps in seconds. The second of two deletes passed for a redelivery, so the row that was cached in between stayed.
- Two messages with different times had the same 24-bit name.
- A message beat a write that its sender made after sending it.

**Cause.** Only the queue's timestamp and the token named a message, and neither need differ. Its steps were microseconds added to its version. When the token led the clock, the sender's next write took the first of those.

**Fix.** The sender stamps each message, in a second header: the cluster's time to the microsecond, and a count. The ID carries that stamp, and its time stands for the queue's if the two are within a second. So neither a coarse timestamp nor a sender's wrong clock orders the write.

Steps have moved into the version's random part, so a message takes one microsecond. An ordinary write now lies two above its token, and leaves the one in between to messages. Those that one token dates are ordered by their counts. [`messageid.go`](../../../internal/protocol/gateway/messageid.go) has the layout.

| option | verdict |
| --- | --- |
| Leave a millisecond above each token for steps | A session that writes faster than that runs ever further ahead of the clock. |
| Name a message by the queue's own ID | Not every queue has one, and it gives no order. |
| Put the stamp in the token | Every exported token would differ, and outgrow its 171 characters. |
| Refuse messages without a stamp | It stops programs that are right, and messages that are on their way during an upgrade. |

**Without a stamp,** a timestamp in whole milliseconds is ambiguous, and nothing is taken for a redelivery. A write that loses to another of its step gets `STALE`, whether or not its session knew of that. So does one that loses to a later step which its session may know. Each copy of a delete is another write, and ends the fills before it. A finer timestamp is trusted to name its message.

We looked for a way to keep the earlier step's OK there. A redelivered step 0 and another message's step 0 are the same command with the same token, so only a record of the first delivery could tell them apart. We took that to need a second write, but [the key's history can keep it](an-unstamped-redelivery.md).

**Tests.** `TestMessagesWithOneTimestampAndTokenKeepTheirOrder`, `TestUnstampedMessagesOfOneMillisecondNeverLoseInSilence`, `TestASecondDeleteMessageEndsTheFillAfterTheFirst` and `TestAMessageLosesToItsSendersNextWrite` in the simulator, a conformance story, and a test of stamps in each client. The story of a redelivery now stamps its message, since it expects that OK.

**Cost.** A header of about 20 bytes. Senders in Node.js and Python must call a new function to get it.

The hash of what is written has 35 bits where it had 40. Messages of the same microsecond and count are told apart by 11 bits. Past 127 messages with one token that leads the clock, their order is lost, and a write that is out of order gets `STALE`. A sender without stamps whose clock is fast can still beat its own next write, since nothing else dates its message.

A message's version differs from that of earlier releases, so one that is delivered both before and after an upgrade may get `STALE`, or lose to its own earlier step.
