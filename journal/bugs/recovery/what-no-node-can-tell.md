# What stays after several faults

- About: what stays after several faults, and why
- State: open
- Commit: a76cd4d4

**Found by** reading and by the simulator. Each case has a story in `sim/openlosses_test.go` or `control/open_test.go`, which is expected to fail.

## No fix is possible

Each has a twin, in which every disk, clock, message and request is the same, and the same answer is required.

| case | its twin |
| --- | --- |
| A wiped region with `init` is cut off, and `join` names only its own nodes. It founds a second cluster. | A cluster's first start. A seed in another region tells them apart, and is already awaited. |
| A region's first three nodes are put back to when it had no others, and cut off. They found a second group. | The first start of a region of three, behind a cut. |
| After a recovery behind a cut, another region takes a write whose ID is from before the group stopped. The loss hides it. | It is the retry of a write that a lost one replaced, and must not be shown beside that one's dependents. When it is taken, the region sees only a partition, in which it must take retries. |
| Two groups' snapshots differ by under 0.65 s, with `sync = "always"`. A write in between reads stale. | They lost power at those moments, and the session wrote a key of the later group with the same 11 bits of hash. From 0.7 s apart, the story's token was refused. |
| The deciding group of an open atomic write is lost. Its other keys are erased. | The record was written and acknowledged, so the old value is stale; or it was not, so the new one is part of a write. Only a miss is right in both. |
| Every wall clock is fast, and TTLs end. | Every machine was suspended for that long. |

## A fix is possible, and is not built

| case | what it would take |
| --- | --- |
| A loss of power to a whole group takes its last writes, and may empty its shard. | A sync before each acknowledgement, which is `sync = "always"`. It [makes a write several times slower](../../decisions/restarts/holes-in-recovery.md#a-region-loses-power), and is not the default. |
| A region that is rebuilt behind a cut, on slow clocks, has its writes hidden. | Records would have to name their epoch, since their versions are older than the values that the loss must hide. |

### Why a loss of power cannot hide less

Take two runs in which a group acknowledges a write, another shard takes one that depends on it, and the group loses power. In one the lost write had key A, and in the other key B. Unless something that names the key had reached a disk, or a machine outside the group, before the acknowledgement, all that survives is the same in both. The dependent has only times, and no bounded token could give it the keys of its whole past. So either every older value of the shard is hidden, or the dependent is, which loses a sound group's acknowledged writes.

Any fix therefore makes each write wait for a disk, or for a machine that keeps its power. A group spans three zones, so that machine is in another region. The disk is the cheaper, and was measured as the default: the median write took 2.6 to 3.4 ms in place of 0.4. The same holds for the record that decides an atomic write.

### Waiting for the cut to end

We tried having a group with no disk wait until another region answers, since only that can date its loss. The story on slow clocks then loses no write, because the region takes none. But the runbook lets a region be recovered during a cut, and its only way back would be to retire all the others. A group with old disks and slow clocks would have to wait too. The same wait would keep another region from taking a write with an old ID behind the cut. We kept recovery during a cut.

**Wrong guesses.** [A takeover that breaks off](a-takeover-that-broke-off.md) and [a source that dies in mid-copy](a-broken-copy.md#a-founder-with-data-of-its-own), since fixed, were harder to show than their descriptions said. A holder that was only paused bequeathed its place on waking, an inquest cleared a quiet group, and streams brought the founder's peers level with the dying source.

## The simulator's relaxed checks

`backdated`, `passesForPower` and `revivedByRestore` excuse cases of the first table, or [two old disks](../../decisions/restarts/copied-journals.md#what-stays), so they stay. Taking each out failed none of 4,055 disasters, and taking out `refilled` none of 4,000 schedules. That is too few to say that they are needless.
