# An `EXPIRE` that waited, and ended a later value

- About: an `EXPIRE` that ended a later value
- State: fixed
- Commit: ea782e50
- Test: `TestAnExpireThatReadsAgainTouchesNoLaterValue`, `TestAnExpireDoesNotWaitForAnAtomicWriteToBeFinished`

**Found by** an independent test of the commands, by a model.

**How it showed.** A node was paused between committing an atomic write and applying it. A `PEXPIRE` of one of its keys, at a healthy node, got no reply for half a second. Its client gave up and set the key anew, and the `PEXPIRE` then ended that value.

**Cause.** A replica can retime only a value that it holds, and this one was in a commit record. So the call began again at each tick: with a new read, a new ID and a new deadline.

**Fix.** The first read fixes all three. If a later read finds another value, the change counts as made just before that write, and the call answers with what it first found.

That alone would give `TIMEOUT` to a healthy node's clients for as long as the atomic write stays open. So the call applies the committed value to its key, as a finisher would, and retimes it at the next tick.

Two more ways to a late version went with it. A write without an ID had its deadline renewed while its token was ahead of the clock. And one that came just after a pause of its node was given the whole pause as extra time, which the stricter simulator found.

**Tests.** `TestAnExpireThatReadsAgainTouchesNoLaterValue` and `TestAnExpireDoesNotWaitForAnAtomicWriteToBeFinished`. The simulator had exempted these calls from its time limit. It now bounds them, and lets none touch a write that was issued after the time for its read. Our first bound failed sound schedules, since it left out that a write may wait for a second with `sync = "always"`, and once it has its version may queue for as long, and be paced by each replica in turn.

**Cost.** Such a call reads the whole value once, and may store it uncompressed.
