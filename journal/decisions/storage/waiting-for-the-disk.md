# What waits for the disk

- About: which replies wait for a sync
- State: current
- Commit: 01c87a87
- Test: `TestAWriteOnTwoReplicasOutlastsTheirLossOfPower`, `TestPowerLoss`

## The problem

With one replica paused, the other two acknowledged writes and then lost them with their power. They synced every 25 ms once the third had been silent for 250 ms, but no reply waited for that. And `--sync=always` held every flush until its sync had ended, so reads, forwarding and reports waited too: 12 times the booking's p99, by an earlier measurement.

The node now asks for syncs and is told when each ends (`node/syncs.go`). The rules are in the protocol, so the simulator checks them, and a host has only to sync in the background.

## By default: three memories, or two and a disk

| rule | verdict |
| --- | --- |
| sync first once a peer is known to be out | Misses the 250 ms before it is known. |
| sync first once the third is a few heartbeats behind | Shrinks the window to about 10 ms, and keeps sending to one peer. It is still a detector, and still a window. |
| **acknowledge when all three have the write, or its commit is synced** | No window. Time only decides when to ask for the sync. |

The sync must cover the commit and not just the entry, since a group that is refounded drops what it finds uncommitted. It is asked for when a reply has waited [a heartbeat and 4 ms](../speed/cost-of-the-fixes.md), as seen at the next tick or message, and at once until the third has caught up. On a slow disk the replica tells the entry server to go on waiting, or every attempt would time out at 88 ms and the next would start afresh.

Entries must now go to both peers at once, which [cost 35 to 43% more messages and 2 to 5% of the CPU](../speed/how-links-batch.md#one-peer-at-once-or-both) when it was last tried.

## Always: the disk alone is a whole journal

Holding back only the client's reply is not enough. A write would be visible before it is durable, so after a blackout no journal could vouch for what sessions had seen, and all would get `LOST`. Each promise has its own need:

| promise | if a loss of power took it | so |
| --- | --- | --- |
| an own entry, once sent | its position would be used twice | it is sent, and reported, after its sync |
| a peer's entry, once stored | what a read showed would be on one disk | it is journalled unstamped, and stored after its sync |
| a closed time | an entry could be stamped below a watermark | closed stops at the durable ceiling, which is raised 200 ms early |
| the stable time | others would purge past the copy | peers are told the durable one |
| a fence, an incarnation, an epoch | a fenced replica would count again | all of the node's frames wait; this is the rule for any new kind of record |

A write thus takes two syncs in turn. Running them side by side would let a peer commit an entry that its coordinator then loses. Stamping a peer's entry before the sync would save journalling it twice, but the replica's closed time would then have to wait too. As it is, a staged entry is to the rest of the protocol one that is still on the network.

## Cost

Three nodes and the generator ran on one machine and one disk, for 6 s a run, the sides in turn. Other work kept the load average at 30 to 120 on 32 cores, so only large differences mean anything. Cells are the median of five runs, and the range. "Before" has plain appends and the old rules.

| operations a second | | booking p50, ms | booking p99, ms | messages a node sends a second |
| --- | --- | --- | --- | --- |
| 5,000 | default, before | 8.0 (7.0–10) | 27 (18–34) | 765 |
| | default, now | 9.3 (7.2–17) | 29 (24–78) | 1,024 |
| | always, before | 25 (17–33) | 51 (38–141) | 785 |
| | always, now | 17 (11–25) | 32 (24–49) | 1,016 |
| 60,000 | default, before | 14 (6.1–108) | 41 (17–174) | 2,676 |
| | default, now | 19 (5.7–32) | 52 (15–72) | 4,196 |
| | always, before | 71 (41–99) | 141 (80–408) | 1,320 |
| | always, now | 30 (22–199) | 112 (48–422) | 2,183 |
| 20,000, a node paused for 4 s | default, before | 8.3 (5.7–12) | 22 (13–31) | |
| | default, now | 9.9 (9.5–13) | 58 (32–73) | |

With a node paused, the tail is now that of the disk. A booking makes several writes in turn, so `always` adds 60 to 85% to its median. On a quiet machine whose servers are short of processors, [it costs far more](../../measurements/figures-on-one-machine.md#what-durability-costs). Two things are left to try: taking the first of both replicas' syncs while the third is out, and `fdatasync` over zeros written ahead, which [halved a sync](journal-on-disk.md#how-to-append).

## How we know that the checks bite

Each rule was taken out in turn.

| without | found by |
| --- | --- |
| the wait for the third replica or the disk | `TestAWriteOnTwoReplicasOutlastsTheirLossOfPower`; on real processes, 4eca8de fails `TestPowerLoss` |
| the wait before sending an own entry | the 5th random schedule |
| storing staged entries at a start | the 22nd |
| staging | the 446th |
| the durable ceiling; the wait of frames for a fence | none of 6,000, so each has a unit test |

Our first test on real processes passed at 4eca8de. The paused replica found the writes in its socket when it resumed, and the `fault` command was slow enough for the others to notice and sync. It now stops nodes by signal, and kills the third too.
