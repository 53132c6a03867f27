# A write that only its coordinator kept

- About: a write that only its coordinator kept through a restore
- State: current
- Commit: 7cab15d2
- Test: `TestNodeRestoredFromBackup`, `TestAWriteThatOnlyItsCoordinatorKeptSurvives`

## The problem

`TestNodeRestoredFromBackup`, with twelve nodes and a snapshot, failed in 2 of 19 runs. In the one that printed its values, the last write but one had gone back to its older value for good, while the write after it was shown. In that story one replica is down, a second is rolled back, and the third is killed milliseconds after the writes.

A coordinator journals an entry before it sends it, but wrote the frame that marks it committed only with some later write. Its peer could tell it again, unless that peer's disk is rolled back. The entry then looks uncommitted on the only disk that has it. A refounding dropped it, and so did a takeover.

We found that by reading. `TestAWriteThatOnlyItsCoordinatorKeptSurvives` now tells the story, with `--sync=always`. By default, a write that the third replica lacks is acknowledged only once its commit is synced.

## Options

| option | verdict |
| --- | --- |
| **Write the frame before any output leaves** | Built first, and kept. It is one more append to [the mapped tail](../storage/a-tail-for-the-journal.md) in a flush that commits; its cost was not measured. It cures a kill, and not a loss of power. |
| Sync the frame unless the third replica has the entry, as the default does | By reasoning: every write would wait for the slower peer's disk, and for a third sync while a node is out. A reader at the peer would still not be covered. |
| Count a replayed entry as committed | Any crash with an entry in flight would pass for a fork. |
| Refuse the times of dropped entries | Sessions that got those times from other shards would end, and the write is at hand. |
| **Keep the entries** | Chosen. A write that was never answered may take effect at any time, so keeping it is always right. Nothing is added to the write path. |

That has three parts. A complete replica commits its tail when it stands aside after a fork, as it did after a loss of power. It keeps the tail through a takeover, if its peers have started from their disks. And their audit does not pass it until they hold those entries, so the writer's token is refused meanwhile.

| built so far | timings that failed, of 240, when the coordinator is killed | when it loses power |
| --- | --- | --- |
| nothing | 60 | not run |
| the frame | 0 | 123 |
| and the commit after a fork | 0 | 61 |
| and the takeover | 0 | 56 |
| and the audit | 0 of 800 | 0 of 800 |

From the third row on, half of the restored disks were snapshots, and not copied files.

We had rejected keeping the entries because their final stamps are unknown. But a read shows an entry by its first stamp, and a session whose time is past the recovered watermark gets `LOST`. The tail gets the lowest stamp that it can. One of the present would make the replica seem to have outlived the destroyed history, and so spare it.

The entry's session may get `LOST` though its write has survived, since a watermark trails the last write.
