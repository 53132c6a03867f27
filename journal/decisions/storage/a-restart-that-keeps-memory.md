# A restart that keeps memory

- About: planned restarts and upgrades with no replay
- State: current
- Commit: e5932770
- Test: `TestANodeThatIsKilledAtAnyStepOfARestartLosesNothing`, `TestPlannedRestartsKeepTheMemoryAndCopyNothing`, `TestAStoreThatIsKeptGoesOnAsIfItHadNeverStopped`

## The problem

A node of 60 million keys took 58 s to replay its journal, and an upgrade of the peer protocol stopped a cluster of 12 GB nodes for 52 s. The process had every one of those records in memory a moment before.

## The design

A node's arenas lie in [files in memory](a-store-in-shared-memory.md) that have no name. `waypoint restart` already had the process execute its binary again, and the files now stay open through that.

1. The node stops, and writes a checkpoint that leaves out the records in its tables. It adds its logs, its dictionaries, the allocator's stacks and the stores' counts. That is the **note**, a further file in memory.
2. It closes its journal, and puts in the note where that ended, and each segment's inode, size and time of change.
3. The next program maps the arenas, and replays the note in place of the journal. It opens the journal without reading it, if that is closed cleanly and fits the note.
4. From there it is any node that has replayed a whole journal. No rule of rejoining changed.

Any doubt costs a replay, and nothing else. So does a note that would pass a twentieth of the memory limit, as in a long partition.

| where the memory waits | verdict, by reasoning but for the last |
| --- | --- |
| Named files in `/dev/shm` | They outlive `systemctl restart`. But they also outlive kills, wipes and tests, a half-written store must be told from a whole one, and a container has 64 MB there. |
| systemd's store of descriptors | It would serve `systemctl restart` alone, by a second path. |
| A process that holds them, such as the relay | Not every machine has one, and it must be upgraded too. |
| **Descriptors that pass through `exec`** | The kernel frees them at any death, so whoever finds them knows that the last program stopped in order. |

**The layout is compared, and not only numbered.** A forgotten change of a number would have a release misread every record. So each program builds a sample store, and hashes its bytes together with the note's field names. The old program asks the new binary for that first, and passes nothing to one that differs or is too old to know. That one would hold the memory for good.

**All at once.** A node with a new peer protocol cannot pass an order to the old ones. So `--together` has every node check its binary, and then one node tells all the others in parallel.

## What a checkpoint lacks

We first took the note for a checkpoint and nothing more. Reading the replay showed four things that it also works out:

- **Logs.** Without them, a neighbour that lacks the last write must copy the shard.
- **Dictionaries.** A checkpoint has only those of the values that it writes.
- **Evictions.** A change of scope waits for a checkpoint if the process has evicted, since the journal still has those values. A replay brings them back, but a kept store does not, so the count passes on.
- **The stamps** that the settled entries had, from which a group that restarts whole judges its journals.

## What grows with the size

- Dropping the page tables does. The node does it before it stops, while it still serves.
- The note has 8 B for every 8 to 32 keys, if any expire, and about 20 B for each 64 KiB of small values.
- The next program takes a minor fault at its first touch of each page.

**A wrong guess:** that the store would be the slow part. With almost no data, the first `--together` held calls for 3.0 s. A stopping node waited 0.6 s for idle clients to hang up, and only then handed over the lead of its Raft group. It now waits 0.3 s at most, and hands over meanwhile.

[Repair at real sizes](../repair/repair-at-real-sizes.md#measured-by-one-command) has the times.

## Evidence

- Half the crashes of the simulator's random schedules are now such restarts. Later faults take the memory or damage the journal, and later crashes replay journals that went on unread.
- `TestANodeThatIsKilledAtAnyStepOfARestartLosesNothing` kills a real node as it logs each of five steps, under the checked workload. A kill follows its line within milliseconds, so it may land in the next step.
- `TestPlannedRestartsKeepTheMemoryAndCopyNothing` restarts two regions together and in turn, counts each node's files, and then kills a region to check its journals.
- `TestAStoreThatIsKeptGoesOnAsIfItHadNeverStopped` compares a store that is handed over six times with one that is not.

No test has run under systemd or a kubelet, or between two releases with different protocols, since only one release has this.
