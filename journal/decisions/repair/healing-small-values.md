# Refusals while a region copies many small values

- About: copies that were made twice, and an index that left memory too soon
- State: open
- Commit: 14baa1ec
- Test: `TestHealingAfterEveryKeyWasOverwritten`, `TestASalvageOutlastsTheSourceOfACopy`, `TestLongBacklogs`

## The problem

`TestHealingAfterEveryKeyWasOverwritten` overwrites 184,000 values of 100 B during a cut, and allows no refusal after the healing. It failed in 1 run of 3 on six cores, and 3 of 24 on three. The logs do not reach back, so every replica copies from the other region, and what it gets [waits on disk](../storage/spilling.md).

## Method

Each node logged its memory and its replicas' lags 25 times a second, every copy's start and end, every hold of its lock over 12 ms, and every call over 50 ms. One run had a CPU profile. Other work shared the machine, on other cores.

## The causes

1. **The index of spilled entries went to disk while 12 MiB were free.** It had a fixed 8% of the limit, which is 10,000 of a shard's 15,400 keys. From there on each entry searched several runs twice. The fastest shard's copy fell from 1,200 to 130 KB in 290 ms, and those searches were 22% of the profile. A read of 1,024 keys held the lock for up to 32 ms, was taken again because the horizon had passed its view, and ran out of time.
2. **Copies were thrown away at 93%.** A far copy gave way to any peer that had finished, and one of three always finishes first. The copy from that peer brought the old values as well, and the new ones a second time, under other stamps. A run had up to 24 such copies, of a possible 24, and spilled up to 63 MiB where 32 would do.
3. **A copy that had ended could be followed by another.** Its direct stream counted as silent for the round trip that it takes to resume. A peer was asked meanwhile, whose logs began a moment too late.
4. **Twelve copies from one neighbour ran at once.** Up to 1.5 MB of steps stood on the link, ahead of acknowledgements. The limit on unread bytes did not hold them, since each copy takes a step every 50 ms whatever that says. Two of three nodes then ticked 100 ms late, and a write at the third was refused.

## Each change, on three cores

Each row adds to the one above.

| | runs | failed | slowest small call, ms | latest tick, ms | copies from a peer | copying, s | counted at most, MiB of 48 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 24 | 3 | 293 | 124 | 0 to 21 | 2.9 to 12 | 41 |
| the index borrows free room | 6 | 0 | 59 | 35 | 3 to 24 | 2.3 to 3.9 | 39 |
| active replicas take turns at a neighbour | 6 | 0 | under 50 | 24 | 5 to 21 | 1.2 to 4.0 | 40 |
| a half-done copy goes on, and its end counts as a delivery | 4 | 0 | 51 | 26 | 0 | 1.5 to 1.8 | 34 |

The last row also judges for each entry whether a node is crammed. That had been done every 12 ms, or later on a late tick. We did not measure it alone.

With all of them, both sizes of value passed 40 runs of 40 on four cores, and 40 of 40 on three.

In the simulator, `TestASalvageOutlastsTheSourceOfACopy` had been late in 8 of 160 timings, and is now in 1 of 320. In that one, a region takes 3 s of the story's 5 to start again, and then copies 2,000 entries one to a round trip. It agrees within a sixth second.

## Options not built

| option | why not |
| --- | --- |
| An index of 32-bit hashes and offsets | It halves the index, and so only moves the point at which it slows. Borrowing moves it further, with no new format. |
| Mapping the scratch file | Its pages would count as resident. |
| Never giving way to a peer | A far copy over a narrow link can take minutes longer. Going on from the half costs at most as long again. |

## Wrong guesses

- **That "link lost ... the peer is silent" in a failed run's log was a clue.** Every run has it: that is the cut.
- **That the refused reads were the small ones.** Three of four refusals were the test's own reads of 1,024 keys.

## What is left

`TestLongBacklogs` has no refusal, but 30 to 41 of 13,500 reads take over 100 ms, with six nodes, the network and the load on six cores. Its backlogs come by streams, and none of the above applies. Three things were seen, and none was cured:

- With one thread and 500 MB or more of heap, a collection marks for 245 to 680 ms. With `GOGC=off`, 16 reads were still late.
- Some late reads met no long hold of the lock and no late tick, so they waited before the node read them.
- One hold of 80 ms, among late reads, used 34 ms of processor time and was preempted 22 times.

## A write whose replicas were only late

In one run of CI, a write was refused after 115 ms, with all three replicas alive. No time is promised for a write, and its client can only send it to the same group again. So one with an ID now waits while two replicas have been heard within 250 ms, for at most that much longer. `TestAWriteWithAnIDWaitsForReplicasThatAreLateButNotOut` checks that, and that a group which is out is refused as soon as before. No write gets the extra time while a crowd waits.

The cost falls on a node that has just been cut off from its peers. Its first writes are refused after 250 ms, where they took 88, and only then does the client try another node.

The test's own reads of 1,024 keys were still refused in four of six runs, on eight cores with 24 to 62% stolen. We traced two such reads:

- The entry node sent every part to its two peers, and hedged them all after 39 ms. One peer answered half at 62 ms. The others had been to every replica, and so got no time for its queue.
- Some parts waited 55 ms for the node's own replicas. The snapshot was then taken again, and had no time left to wait.

Neither was mended. A profile showed no one step to cut: reading spilled entries back took 13% of the nodes' time, taking copies 12%, and the reads 9%.
