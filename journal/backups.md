# Disks that are whole, and old

## The problem

A group resumes from two journals that are provably whole. A backup of a stopped node is whole too. With a region restored from one, a token that had written 455 read 399. Worse, the region used its log positions a second time. Other regions held those already and skipped the new entries, so new acknowledged writes were missed there with their own tokens. One restored node was enough, if its partner had been down since before the backup.

Nothing on a disk can say that it is a backup: a snapshot of the volume keeps even inode numbers. So it takes a witness, and there may be none in reach when the group starts.

## Never using a position twice

| option | verdict |
| --- | --- |
| A new epoch at every resumption | Every restart of everything would copy all data across regions. |
| A new epoch that continues the old logs from agreed positions | The pair must agree on where the third replica's log ends, while that may be running. It needs consensus. |
| Positions that leap to the time of the restart, as ZooKeeper's leap by epoch | No message changes, but logs stop being contiguous, and a copy or a compacted backlog would still jump over the evidence. |
| **A name for each stretch of one log, as Raft has terms** | Chosen. Each replica names its own at activation, with nobody's agreement. Runs and acknowledgements carry the name, and the receiver compares. |

None of the first three was built. Names find a fork only where both histories wrote to one log. So a group that has resumed also asks every other replica of its shard what it holds, before it starts if they answer within 700 ms, and otherwise for as long as it takes. It purges no tombstones meanwhile, which makes a purge past its disk a proof as well.

## Joining the histories

We considered having the witness commit the lost writes again in place. That leaves the restored replicas with keys that were deleted and purged since the backup, which is nearly any real backup. Refounding already clears such a replica and copies. It only had to keep the new history's writes from the stale copies: those are the versions above the purge line.

At first every session past the recovered watermark got `LOST`, as after any refounding. Old sessions then survived just one read, since that lifted them past it. The loss is now a window, from the end of the recovered history to the restart.

That has a cost. After other losses a shard hides every older value, since a destroyed write may have replaced it. Here that would hide the writes of both histories, so it does not, and a write that depends on a destroyed one can be seen beside the value before it.

Another price is that refounding needs all three replicas. Two that are found out wait for the third, which usually has everything, so that nothing is refounded at all.

## Tokens, while no witness answers

A token has times and no history. What gives it away is a time at which, by the disks, the group was not serving. But sound tokens get such times from other shards. So nodes keep, journal and gossip the times at which any group of their region served, and only the rest is refused for good. If no replica of the pair was running, all of the outage is refused until the witnesses have answered.

Wrong guesses, all but the first found by the simulator:

- That the ceiling marks the end of a disk's history. It leads by 400 ms, and a script that wrote just after a snapshot still read 399. A node now journals one watermark every 24 ms, which is less than horizons trail by.
- That a witness's watermark inside the outage always shortens it. One of the new history wiped the outage out: 138 of 1,985 schedules failed, most of them restores, and 8 of 1,212 after the fix.
- That a paused partner is a witness. It is running, and knows nothing.
- That nothing is stamped in an outage. An entry that is acknowledged again after a restart got the first stamp above the old ceiling, and its session was refused for good. A replica now closes the present before it resumes.

## What cannot be told

- A token that was merged with a later one, or lifted by a shard that was not restored, no longer has the time.
- Beside a partner that kept running, a time at which other groups served is accepted. Refusing it would refuse sound sessions whenever one of two dead nodes is started.
- Clocks that start behind the lost history go over its times again.
- With `--sync=always`, and in journals of the first release, the last watermarks may be missing. So up to 650 ms after the last one are forgiven once all witnesses agree, which is wrong if all of them were restored from snapshots.
