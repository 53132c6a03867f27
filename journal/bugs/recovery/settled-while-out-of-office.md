# A write that settled while its replica was out of office

- About: a resumed replica showed a write that was not secure
- State: fixed
- Commit: 42e40c1d
- Test: `TestAReplicaThatResumesShowsNoWriteThatTwoMachinesCanLose`, `TestAReplicaThatResumesGivesNoCopyOfAWriteThatTwoMachinesCanLose`

The simulator found this, with seed 97139984 at 6289d933. A read showed a write that only two machines had, and neither had synced. Had both lost power, that session would have depended on a destroyed write.

## Cause

A reply waits until the entries that it shows are secure, and an active replica settles no others. A replica that is not active settles without that check, since it hears no reports. After a restart that is harmless, as the journal is synced first. But a holder that gets a new grant, as when a move is called off, resumes with no restart. Here the third replica was down and both disks were slow. The write settled in between, and a settled value does not tell where in the logs it was.

## Fix

A replica that becomes active notes how much of the logs it holds. Until that is secure, every reply counts as showing it. Both peers' first reports end this, or else the sync that it begins anyway.

`TestAReplicaThatResumesShowsNoWriteThatTwoMachinesCanLose` fails without it.

## Cost

With a peer down, a replica's first reads wait for one sync. No format changes.

Stopping the horizon while a replica is not active would also do, but one that follows a busy group for long would then run out of memory.

## Copies

A reading of that fix found that a copy could still carry the settled value to another region. The simulator showed it in 3 of 3 timings, with a region that was added just then. A replica now sends another region no step of a copy until what it held on resuming is secure. Such a copy waits for one sync. `TestAReplicaThatResumesGivesNoCopyOfAWriteThatTwoMachinesCanLose` fails without that.
