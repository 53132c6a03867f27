# A stamp by another clock let a message beat its sender's next write

- About: a message that beat its sender's next write
- State: replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md)
- Commit: 68645f41

**Found by** an independent test of the clients, by a model.

A sender made a message's headers and then wrote "cancelled". A second later the worker's "held", with the message's ID, won.

The stamp is by whichever client last heard a time, or by the wall clock if none has. The write's ID is by its own cluster's. They differed by 400 ms with two clusters, and by 200 ms in a fresh Python process with a fast clock, since that client connects lazily.

A session's write now waits until its cluster's clock has passed the session's last stamp. That matters for 2 s at most, since [a stamp dates a message](../writes/a-hiccup-that-reordered-messages.md) no further from the queue's timestamp. Dating the ID ahead would need no wait, but servers allow only 250 ms.

The token does not carry the stamp. So a write by a fork of the session, or by another service, can still lose within the clocks' difference.

`TestWriteIsDatedAfterAMessageStampedByAnotherClustersClock` shows it, as do tests of "a write beats the message before it" in Node.js and Python. With one cluster and a client that has made a call, nothing waits.

Stamps have since gone by [the slowest clock](a-stamp-by-the-slowest-clock.md), which spares most such waits.
