# What is shown after writes are really lost

- About: what is shown once writes are lost
- State: current, but [less is hidden](../../bugs/recovery/what-a-loss-spares.md) and [writers are told](../../bugs/recovery/writers-after-a-loss.md)
- Commit: 7e18ccc6

## A region that is gone

At 4eca8de the survivors waited 10 s after `region retire --gone`, and then showed everything. A booking wrote a fare of 455 in a region that was cut off, and a hold in another. The region died, and a snapshot gave the hold beside the fare of 399. The simulator had been taught to excuse this.

Keeping such a write hidden is easy: the regional cut just stops. Dropping it needs a time that every survivor agrees on. Until it is dropped it pins memory, and no tombstone is purged.

| option | verdict |
| --- | --- |
| A timer, and then each node's own cut | A replica that was out of reach may have more. Its return moves some cuts past writes that others have dropped. |
| A quorum of each group | Different quorums give different times, so it needs consensus between regions, and replicas that promise not to catch up meanwhile. Retiring must work with no council. |
| The operator's command gathers the watermarks | An interrupted or repeated command decides nothing, or twice, and the simulator would not run it. |
| **Fence the region, and wait until every replica of each shard holds the same** | Chosen. That state cannot change any more, so every aggregator computes the same time, with no election. |

The price is that one absent replica delays the seal. Meanwhile only the doomed sessions notice, by `TRYAGAIN` in place of `LOST`. The purge of tombstones already waits for every replica.

A sealed region's time now stands still at its final time. Before, its horizon ran on with the clock, which took exceptions in reads, gaps, tokens and salvage. A journal with such a seal is reopened at the start, and gets a final time like any other.

**A wrong guess:** that no cut can be past the lowest watermark. A restart forgets up to 400 ms of watermarks, and the cut passes a group that is out. What has settled cannot be hidden again, so the final time is at least every cut. Nor may it lie inside a [gap](../repair/compacted-backlogs.md), which the simulator found: a copy's entries carry their source's horizon, and were dropped at one replica alone. We first raised the short shard's watermark on trust, which is the same wrong answer by another way. That shard now records a loss, as below. The stricter simulator then showed needless `LOST` in 4 of 30,000 schedules. The one that we traced came from a restarted aggregator, which passed groups that it had not yet heard.

**A worse guess:** that a shard which falls short is rare enough to go cold. We taught the simulator to excuse it after restarts and after compaction. On real processes it hid 50 to 100% of the survivors' own writes after a restart, and over half in 2 of 9 timings of a region dying in mid backlog. Watermarks are now journalled before they count towards the cut. Without its excuses the simulator then found a local write dropped after a loss of power with `--sync=always`. So there they count only once synced, which costs a sync whenever one rises, also when idle.

A write that was made before the final time and stored after it is committed again, since no watermark vouches for it. With every chaos schedule retiring a region, a restart replayed such a write and committed it once more, after its tombstone had been purged elsewhere. Guarding by the purge time failed too, as that is journalled late. The replica's own stable time is journalled before anyone hears of it.

| a backlog is half delivered | verdict |
| --- | --- |
| End the history after every gap | Built first. The slower shards record a loss, and hide the survivors' values for writes that nobody was shown. |
| End it inside the gap | A version that was left out is missing, and its replacement is dropped: a stale read. |
| **End it before the gap** | Chosen. The cut never stops inside one, so new sessions were shown none of it. If another region has shown more, a replica there has no such gap, and is copied. |

With a region lost in every chaos schedule, 2 of 17,252 still gave `LOST` to a session that had never been there. In both, a cut had passed what a shard still held, so it recorded a loss. One followed an emptied disk, and left every replica with the same gap. In the other the cut was 24 ms past a group, and we did not find out why.

One cause of a gap shared by every replica was found later. The cut rested on two replicas that were whole up to it, while the third had a gap across it. When the region was retired, the two copied from the third, which held more, and took on its gap from its start. No replica then seemed whole at the final time, so the shard recorded a loss and hid its values. A copied gap now starts no lower than the copier's own watermark. A gap that opened before the last had closed also covered the stretch between them, where the cut could rest. Reports and journals have room for one gap, and lists of them would have touched every reader. So a replica only remembers the seams, and moves the gap's start up once its horizon has passed one. If no cut has passed the first backlog, the history still ends before it, and nothing that new sessions were shown is dropped.

## A clean retirement

A session that only reads still moves its token, until the last node exits. That is later than the last watermark that the others receive, by about the one-way delay. From 75 ms away the token got `LOST` in both of two runs, and from 32 ms away it did not in one. Marking the retirement as lossless would hide a write that slipped in after the last check. So the region is first closed to clients, and retired once the others have passed that moment.

## A destroyed group

[Other shards keep their writes](eras.md#writes-that-depend-on-a-lost-one), so the shard that lost some has to answer for them. Nobody knows which keys they had.

| option | verdict |
| --- | --- |
| Mark the sessions that have read a suspect write | Settled values keep no dependencies. Every value, fill and tombstone of that time would be suspect, for good. |
| Empty the shard in every region | Simple, and would end the salvage. But it destroys what was recovered, on the word of one group. |
| A miss for older values, to any read that is past the recovered watermark | Built first. It is the test that gives older sessions `LOST`, and changes no stored data. |
| **A miss for older values to every read, and free them** | Chosen. |

Nearly every session is past that watermark, so the shard was as good as cold. But a new session's first `WP.GET` read a value that its second missed, listings counted the keys, and nothing freed them. They now become tombstones, as by eviction, so every older session gets `LOST` there. Freeing waits while a loss may be withdrawn: our first sweep did not, and destroyed what a restored region would have shown again. A fill's version is lifted above the loss. A write whose ID is from before it gets `BADID`, since it would be acknowledged and then hidden.

We first hid values after every refounding. That failed the test of two machines losing power while the third stands still, where no acknowledged write is lost. So nothing is hidden if one copy was whole and the other two came back with their disks.

### Three ways round that

Each was found by reading, and then gave the replaced value in a story of `loss_test.go`.

**A write was read before it was acknowledged**, and the two replicas that held it lost power.

| option | verdict |
| --- | --- |
| Hide unless the survivor can prove that it missed nothing | A paused survivor never can, and that is the common case. |
| Hold the watermark behind such writes | Every read of the group would wait for a disk while a replica is out. |
| Let the read wait, and look again | A key that is written more often than the disk syncs would never be read. Not built. |
| **Hold the finished reply until what it shows is on three replicas or this one's disk** | Chosen. Only reads of a key that was just written wait, and not those of a session's own write. The horizon waits too, since a settled value has no position. |

**The two disks were old.** Our first story failed to show it: a disk from before the last purge of tombstones is cleared, and that already counted as a loss. It takes a region that is cut off, so that purges stop. Now a disk is old if a peer heard its replica run more than a second past the ceiling in its journal. So is [a copy of the files](copied-journals.md). A snapshot of the volume from after the survivor lost touch, or from its last 1.4 s, cannot be told from a loss of power at that moment. Hiding there would mean hiding after every such loss.

**The group was rebuilt while cut off, on slow clocks**, and so dated its loss before values that another region held. Any surviving journal in reach keeps the time, so the story must destroy most of a region and keep the rest down. A loss travels only with a new epoch, so the group is refounded again when its clock leaps to another region's, or when that region's watermark is past the loss. What it took on the slow clocks is then hidden too.

### Can a loss of power to a whole group hide less?

The first option below has since been built, as [an inquest](asking-before-hiding.md), for the quiet groups that it does help.

Hiding makes the shard cold in every region, to guard against at most a second of writes. We found no sound way that helps a busy cache, and at first built none of these.

| option | why not |
| --- | --- |
| Hide only if a surviving write depends on a time past what was recovered | Disks stop at different moments, and every session takes on the present, so under load there always is one. If any shard was spared, old sessions can make more for ever. |
| A later `Recovered`, from where the journals end | It narrows that window, and does not empty it. |
| Sync a bitmap of the key ranges that are about to be written, as RAID does | Each first write to a range waits for a disk, and a busy shard soon has every bit set. |
| When all groups lost power, hide the dependents: each shard's versions since the earliest recovered time | The most promising, as only the last writes would be missed. But all groups must agree on that time and on having failed together, it hides acknowledged writes that survived, and one group alone still needs today's rule. |

What hides nothing is to lose nothing, with `--sync=always`.

One exception is made on purpose. A killed node of the first release cannot prove its journal whole on another boot, and stored data must open whole. So a group that has all its disks, and last served under that release, is refounded as the release would have done it, with nothing hidden. Its logs have no named branches.

## What sessions get

- The promise is for one region. A write reaches the others afterwards, so a region that is lost for good takes its last writes with it. Once it is retired, writes that may depend on those are dropped without having been shown to new sessions, and their tokens get `LOST` (`WhatDependsOnAGoneRegion`). So is a compacted backlog that had reached only some shards. A session that was there also gets `LOST` if its token names a restart that no other region heard of. Sessions that never went there keep their writes (`SurvivorsThatRestart`, `DiesHalfWay`), but a group that was out while the others showed the region's last writes fares as a destroyed one, below.
- [The journal](../../../docs/operate/deploying.md#disk) is synced in the background. If all three machines of a group lose power at once, about the last second of writes may be lost. With one region, sessions then fare as after a destroyed group, below. With more, no value is hidden [without the operator's word](../../../docs/operate/recovery.md#after-a-loss-of-power) (`LosesPower`). If two do, older sessions may get `LOST`, but values stay readable, since no session and no other region is told of a write before it is on three replicas or on a disk. `--sync=always` prevents both. Two restored copies of a directory count as destroyed replicas (`CopiesOfTwoDisks`, in the simulator). Two restored snapshots of whole volumes, taken after or just before the third replica stopped, [cannot be told](copied-journals.md#what-stays) from a loss of power, and a new session may read a value that was replaced since.
- After a group is destroyed, `waypoint recover REGION --accept-loss` brings it back. It returns by itself if all three nodes run again, one has its data, and most of the region's nodes answer. If there are other regions and none of the three disks is whole, it waits as after a loss of power. Sessions that began before their node heard of that get the right value, `TRYAGAIN` or `LOST`, whatever the clocks say; shards that were lost in an earlier disaster may also give them `LOST`. `LOST` comes from the shards that were lost, for reads and writes alike. Other shards keep their writes, and take such a session's. So that nobody sees one of those beside a value that a lost write had replaced, the lost shards answer a miss for all values from before the recovery, in every region, until each is filled or written again (`ADestroyedGroupShowsNothing`). Their memory is freed in the background, and listings include them until then. A write to them with an ID from before the recovery gets `BADID`. In a region that has yet to hear of the loss it may be taken, and is then hidden like those values.
- An atomic write is decided on the shard of its lowest key, in byte order. If that shard's group is already out, the write is refused and touches no other key (`RefusedAtomicWrite`). If the group fails while the write is open, the write's keys on other shards get `TRYAGAIN` until it is back. If that shard then loses writes, nobody knows the decision: those of the keys that had not yet got their new values are erased, never shown with their old ones, and older sessions may get `LOST` for them. Writing such a key again ends both. A write is open until its values are applied, normally just after its reply; one that failed half way stays open for at least a minute.
