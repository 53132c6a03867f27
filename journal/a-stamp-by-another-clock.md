# A stamp by another clock let a message beat its sender's next write

**Found by** an independent test of the clients, by a model.

A sender made a message's headers and then wrote "cancelled". A second later the worker's "held", with the message's ID, won.

The stamp is by whichever client last heard a time, or by the wall clock if none has. The write's ID is by its own cluster's. They differed by 400 ms with two clusters, and by 200 ms in a fresh Python process with a fast clock, since that client connects lazily.

A session's write now waits until its cluster's clock has passed the session's last stamp. That matters for 2 s at most, since [a stamp dates a message](a-hiccup-that-reordered-messages.md) no further from the queue's timestamp. Dating the ID ahead would need no wait, but servers allow only 250 ms.

The token does not carry the stamp. So a write by a fork of the session, or by another service, can still lose within the clocks' difference.

`TestWriteIsDatedAfterAMessageStampedByAnotherClustersClock` shows it, as do tests of "a write beats the message before it" in Node.js and Python. With one cluster and a client that has made a call, nothing waits.

A later independent test, by a model, showed the cost. If the process has a client of a cluster whose clocks lead by more than a call's timeout, the write fails, even in a session that never used that cluster. That stays, since the wait replaces a lost write, and a Python test shows it as an expected failure. To stamp by the clock of the session's own last call was weighed and not built. The session in that test has made no call. And a session's message and its callee's next would then be stamped by different clocks in one process, so that the earlier could win.
