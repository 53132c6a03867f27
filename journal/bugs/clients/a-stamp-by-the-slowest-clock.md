# A write waited for another cluster's clock

- About: messages in a process with two clusters
- State: replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md)
- Commit: dc056c2d

**Found by** an independent test of the clients, by a model. No release had it.

**How it showed.** A process had clients of two clusters, one of them 800 ms fast. After a message, writes to the other timed out: 10 of 10 in Python. A fork's or a callee's write did not wait, and lost to the message.

**Cause.** The stamp was by whichever clock was read last, and [the session's next write waits for it](a-stamp-by-another-clock.md).

**Fix.** All three clients stamp by the slowest clock among the process's open clients. No later write is then dated before it, whoever makes it. A clock does not count if it was read a minute before another or before a suspension, or is over 10 s behind the wall clock.

**What stays.** A process cannot stamp by a clock that it has not read. Its own session still waits then, and another's write can lose. A server cannot mend that: the command is the same as that of a message which was really sent later. Nor can the token carry the stamp, since a new session has none and servers refuse one that is ahead of their clock.

**Tests.** `TestAMessageIsStampedByTheSlowestClustersClock`, and "a fork's write beats the message before it" in Node.js and Python.

**Cost.** In the faster cluster, a message counts as sent earlier by the difference, as it did before whenever the slower clock was read last.
