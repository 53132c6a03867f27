# A snapshot that took a live node's name

- About: a copy of a volume that passed for its successor
- State: fixed
- Commit: 8ac4f480
- Test: `TestASnapshotOfAVolumeProvesOnlyTheEndOfAProcessThatStopped`

**Found by** a review of [the proof that a process has ended](../../decisions/membership/a-region-that-moves.md#what-proves-that-a-voter-has-ended).

**How it showed.** A node that was started from a snapshot of a running node's volume reported that node's process as its predecessor. If it could not reach the original, it took the name at once, and the original exited. Two such nodes also proved the end of a Raft group that still ran.

## The cause

The proof is that the successor holds the lock of the very directory, known by its inode. A snapshot has that inode, and a lock of its own.

## The fix

A running process also records its boot and its directory's device, and its ID counts only there: no two mounted volumes share both. It takes those out as it stops, so a volume that moves after a clean stop has the proof anywhere. A snapshot is then a stranger, which waits until the name has fallen silent.

## Test

`TestASnapshotOfAVolumeProvesOnlyTheEndOfAProcessThatStopped`, on real snapshots of ext4.

## Cost

A node that was killed, and returns at a new address on another machine or after a reboot, waits out the timeouts as an empty one does: about 9 s if most of its region did the same. The file has a third line while its process runs. Released ones are read as before.
