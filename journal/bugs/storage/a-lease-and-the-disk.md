# A slow fill let nodes pass the documented disk

- About: records that a slow fill keeps
- State: fixed for short-lived keys
- Commit: 6df116be

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Clients wrote 550 short-lived keys a second, with names of 1,000 B, beside a slow `waypoint fill`. After five minutes each node had 371 MiB on disk, where the manual allows 296.

**Cause.** A retention lease stops the purge, while [the bound on tombstones](tombstones-and-the-disk.md) counted only the last minute's.

**Fix.** It also counts those that have passed their minute under the lease. It allowed for two minutes' worth already, so one brief fill changes next to nothing. Once writes get `OOM`, the fill fails at its next rows, and the lease lapses a minute later.

**Wrong guesses.** Adding the two sums would refuse writes during the minute that follows any fill, however short. Refusing renewals would spare clients, but the disk would grow for another minute. A fill of any length, a bounded disk and no refusal cannot all hold.

**What is left.** As without a lease, nothing counts with `evict`, and nor do the records of older keys or of deletes of absent ones. Under a lease those grow for as long as it runs. `TestDeletesOfAbsentKeysUnderALeaseKeepWithinTheDisk` shows it for deletes, as an expected failure.

**Test.** `TestTombstonesThatALeaseKeepsCountAgainstTheDisk`.

**Cost.** Availability, even on a disk with room. In the run above the fill failed after 153 s, writes got `OOM` for a minute, and the disk peaked at 183 MiB. With 2,000 names of 200 B a second, it peaked at 201 MiB. The refusals again lasted a minute, though the fill waited for input during half of it.

This fix was later [replaced](leases-in-a-row.md#the-lease-gives-way).
