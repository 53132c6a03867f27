# A starved replica yields

- About: a replica whose machine cannot keep up takes other regions' writes only as it finds time, so that its group still serves after a crash
- State: current
- Test: `TestAReplicaThatYieldsFallsBehindAloneAndCatchesUp`, `TestTheCutPassesAReplicaThatYieldsBesideACrashedOne`, `TestAWriteThatTheCutPassedAYielderForOutlivesItsPastsRegion`, `TestAGroupThatIsAllStarvedKeepsItsStreams`, `TestAStarvedReplicaWaitsForItsPeersReportsAndNotForItsDisk`

## The problem

On sixty machines at 3.5 million operations a second, bebc17bb had one machine in each region kept to a quarter of its CPU. After 13 s a neighbour of one was killed. That aborted 7,671 bookings, 6,522 of them bystanders'.

A starved machine's ten nodes had 0.55 cores for 90,000 copies a second. They fell up to 20 s behind, and a fifth of their copies came twice. Alone, that hurt only the machine's own clients. The kill added two failures.

1. **The groups that the two machines shared stopped.** A node reads its input in order, and each of five regions may have megabytes on the way to it. Its peers' entries and reports waited behind those, so the one sound replica could neither commit nor close time.
2. **The region's cut stopped,** since it needs two replicas of every shard. It was 11 s behind by the end, so every session that came from another region was refused.

## The rule

A replica yields once its ticks have been 8 ms late, and three times as late as each live peer's, for 250 ms.

- It has its direct streams stand by, and waits for their word, so that nothing comes twice.
- It asks one peer for the next 128 ms of each region's writes, and for more when half have come. That bounds its queue with no controller. It keeps up if a round trip takes it less than that, and otherwise falls behind. While a peer is silent it asks for an eighth of that, since every call of the group then waits for it. It always gets 16 entries: without that, a lightly loaded replica that was only slow to wake fell 4 s behind in 10 s, and with it 0.3 to 1.1 s.
- It passes a read that needs more than it has to its peers at once.
- While it has both peers, it waits for their reports to make entries secure, and does not sync for that. It had found them late, and syncs took 9% of its time on sixty machines. In the simulator they fell from 19 to 35 in 3 s to 6 at most.
- While the third replica is silent, the cut trails the sound one by 250 ms at most. The cut is advice, and already leaves out a group that is down. The price is that a visitor's past may then be on one replica of this region, and not on two. It is lost only if that one's disk and the visitor's region are both destroyed, while no third region has it.
- It goes back once it has caught up, and has not been starved for 2 s. Of two that yield, the less starved goes back at once.

## Options

| option | verdict |
| --- | --- |
| Reading local links first | One ring carries all of a node's input, and a peer's link carries repair too. |
| A rate, granted by the receiver | It needs a controller, whose feedback queues behind the very data. |
| Judging by the lateness of reports | With one replica dead, both survivors find each other late. Ticks say which is the cause. |
| Moving its replicas away sooner | That still happens after `dead-after`. A copy takes longer than a booking waits. |

## Results

The sixty machines ran the same case again, with the rule as of e5853da0. These are single runs of 30 s, on different machines.

| | bebc17bb | yielding |
| --- | --- | --- |
| bookings aborted | 7,671 | 4† |
| bystanders' p99 before the kill; around it, ms | 2,589; 6,291 | 2,073; 2,327 |
| a starved machine's own p99, s | 19 to 31 | 12 to 27 |
| the longest replication lag, s | 21 | 10 |
| copies that came twice | 3.7% | 0.4% |

† All four began in the last second, on a machine that was still busy with them when the others were stopped. Its nodes' logs show no peer from then on.

In a healthy run at 4.4 million, replicas yielded for over a tenth of the time only on three machines, which each lost 1.5 cores or more. Their nodes still used 0.9 to 1.0 cores, against 1.35 elsewhere, and those machines still set the p99. Settling was 17% of that. Input that had left the relays was 14%, probably since a pull is a large batch.

The stand-in had three regions of three machines, with 35% writes. One machine lost 85% of its core, and another of its region was killed, so every group there was struck. These are single runs of 18 to 24 s, on a shared computer. Each column adds to the one before.

| | before | yielding | and lasting snapshots | and an eighth |
| --- | --- | --- | --- | --- |
| bookings aborted | 336 | 163; 39; 30 | 0 | 0 |
| bystanders' p99 around the kill, ms | 11,010 | 8,323; 9,306; 7,733 | 5,931 | 4,325 |
| calls refused | 43,106 | 10,348; 9,602; 6,729 | 6,894 | 5,927 |
| the region's visibility lag at the end | 10.2 s | 0.55 s | 0.47 s | 0.58 s |

**The aborts that yielding left were of snapshots through the starved node.** Its requests took longer to leave than replicas keep history, so each was told to take a later view, without end. A snapshot that is told so after 96 ms now asks the replicas to keep theirs longer, as one with a far part does. The third column also has the floor trail by the watermark's age, where it had used the reports' lateness, which was a third of that.

What is left of the p99 is the starved node's own clients, and the dead machine's. They took about 6 s to leave it, and its group was 100 to 400 ms late until then.

A starved node that shares a core with 40 busy loops gave bystanders a p99 of 309, 926 and 1,106 ms after a crash, against controls of 40, 424 and 138. So **the aim of 1.5 times a control's is missed there.** Every write of the group needs a turn of that node, which waits up to 150 ms for one, and a booking makes its writes one after another. No booking was aborted.
