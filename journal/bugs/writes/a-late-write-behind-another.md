# A late write got through behind another write

- About: a wait that began again at each write
- State: fixed
- Commit: 84237a70
- Test: `TestAPlainWriteBehindSlowReadsUndoesNoLaterOne`, `TestAConnectionsOwnWritesAmongSlowReadsAreNotRefused`

**Found by** an independent test of the fixes to messages and plain writes, by a model.

**How it showed.** A `SET` waited behind 8,000 reads and one `SET` of another key. It undid its client's later write in 5 of 5 tries.

**Cause.** [The wait behind reads](a-plain-write-behind-slow-reads.md) began again after each write. And all versions up to the connection's last were taken for its own.

**Fix.** The wait goes on across writes. The connection lists the versions that it has written meanwhile, and any other from that time is a stranger's.

[The count of bytes](a-busy-connection-that-seemed-late.md) had also let one such write in five through, probably by forgetting its wait in the sender's buffers. So the wait is kept after a full socket whose reads took over 25 ms.

**Test.** `TestAPlainWriteBehindSlowReadsUndoesNoLaterOne` and `TestAConnectionsOwnWritesAmongSlowReadsAreNotRefused`.

**Cost.** Up to 128 KiB for a connection that never catches up. After 16,384 writes its list begins again, and strangers' earlier writes are missed.
