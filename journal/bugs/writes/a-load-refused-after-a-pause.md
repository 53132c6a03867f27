# One pause refused the rest of a load

- About: one pause that refused the rest of a load
- State: fixed
- Commit: 8738c062
- Test: `TestALoadGoesOnAfterAPauseAndUndoesNothing`

**Found by** an independent test of open leads, by a model.

**How it showed.** A loader streamed plain `SET`s, and its node was paused for 0.2 s. Tens of thousands of writes that were sent afterwards were refused for having waited.

**Cause.** [Input is dated](../../decisions/commands/late-plain-writes.md) anew only when its socket is found empty, and a quick loader seldom lets it be.

**Fix.** After a pause the server asks the system how many bytes the socket holds. Writes among those are refused as before, and what follows is dated anew. The same goes for input that stood behind commands which timed out.

That alone would let in the writes that had waited in the sender's own buffers. So if the socket had filled, the next 16 MiB are checked: a write is refused if its key has a version from between the pause's start and the connection's next write. That check ends sooner if the socket is empty after a second.

| option | verdict |
| --- | --- |
| Refuse a further 4 MiB, for the sender's buffers | That is still tens of thousands of small writes. |
| Refuse whichever key was written since the pause | A load that repeats its keys would refuse itself. |

The test of the sender's buffers failed about one run in ten at first. We had begun the check only when the counted bytes ran out, but a socket can be empty for a moment while its sender still has a backlog, so that hole was there before. We then dated the pause by the connection's last read, which could follow a pause that the node had yet to notice, and ended the span by a clock where the connection's next version is exact.

**Test.** `TestALoadGoesOnAfterAPauseAndUndoesNothing`, in the fault suite.

**Cost.** A write from the sender's buffers is now made unless this region has a write of its key from that span. One key in the span fails its whole run of pipelined writes.
