# Reads that stay at home, while a node repairs

- About: local reads while a node repairs
- State: current
- Commit: ad1d48cd

## The problem

Three fault tests refused reads that no partition excused, or answered them late:

| test | what was seen |
| --- | --- |
| `HealingAfterEveryKeyWasOverwritten/100` | 1 to 5 refusals in each of 4 runs on six cores, and in two runs on 32 |
| `BlockedDisk` | 1 to 3 refusals in 5 of 16 runs on an 8-core machine |
| `LongBacklogs` | 4 refusals and 22 late reads in one run there |

A build that printed every hold of the node's lock over 10 ms, every slow sync, and the history of every read over 40 ms found the causes below. None was the protocol waiting for another region.

## A healing by copies

| cause | trace | change |
| --- | --- | --- |
| A step from another region was a megabyte, and twelve shards asked at once. | The lock was held for up to 46 ms at the source and 95 ms at the copier. | A request is for 32 steps of 32 KiB. They leave one at a time, in the backlog's turns, as the link has room. |
| A spilled entry took two system calls to read. | A read of 4,096 keys held the lock for 16 to 18 ms, and taking entries back was half of a node's CPU. | One call reads a header with its entry, or a page of them. Such a read now takes about 10 ms at most. |
| A replica whose stream queued behind steps was 3 ms short of the cut, for 64 ms. Both peers had the time. | The entry server was strained, and so did not hedge. | After 8 ms the replica has the entry server ask a peer too. |
| Only batches of 32 KiB took turns, and the new steps were 30 KB. | Replies lay unread for 30 ms while steps came back to back. | Input counts as a backlog by the bytes that come without a pause. |
| A node with late ticks refused after 64 ms, to be sure of refusing within 100. | Answers came at 65 to 85 ms. | A read gets its full 88 ms if it needs nothing from another region, and its replicas are heard from. |

Small steps alone did not pass: the next run had two refusals. With the first three changes 8 of 8 runs passed on 8 cores, but the slowest read took 60 ms of its 64. With all five it took 56 ms of 88, in 10 runs.

Later, 1 run in 8 on six shared cores still failed. A snapshot had waited 55 ms at one replica without being referred, and was then taken again. Our reading is that both peers still had a gap open, though the cut had passed it, and so did not count. Such a peer now counts, and a replica that is over two messages short refers a read at once.

The test is still not sure to pass. It then passed 11 of 11 runs on 8 cores with four threads a node, 22 of 23 with one, and 17 of 18 on six shared cores. In one slow read, a single referral had made the entry server avoid its own node, and all 4,096 keys went to one peer. A referral no longer does that, and 14 more runs with one thread passed, which is too few to show a gain. A copy from a local peer also takes no turns, and its unsettled entries cost no credit.

A replica that refers a read keeps it. Refusing it would be simpler, but the peer may have paused since its report, and a part whose last replica is silent is not sent to an earlier one again.

**Not built:** letting go of the lock between the frames of a batch. Batches are now rarely over 256 KB, and the simulator delivers them whole, so it would not check that.

## A long backlog on a busy machine

Here holds of 30 to 140 ms used under 20 ms of CPU: the thread had been preempted, or its goroutine parked. A backlog's turn waited only for the poller, and that finds no input when the peers are the ones without a processor. So a turn that overruns its slice is now followed by a rest.

Six nodes and their network on one 8-core machine, with backlogs of 16, 64 and 128 MB. One run each, of about 13,000 calls:

| rest | after an overrun of | refused | reads over 100 ms | 8 MB converged in | 64 MB | 128 MB |
| --- | --- | --- | --- | --- | --- | --- |
| none | | 0 | 28 | 0.67, 0.79 s | 2.8 s | 7.0 s |
| as long as the overrun | 4 ms | 0 | 6 | 0.70, 0.59 s | 2.9 s | 5.7 s |
| twice that | 8 ms | 0 | 6 | 0.68, 0.62 s | 2.4 s | 6.3 s |
| **twice that** | **2 ms** | 1 | 2 | 0.67, 0.62 s | 2.4 s | 6.3 s |

Resting cost no time, since the machine was the limit either way. Two more runs of the chosen rule had no refusal, and 7 and 1 late reads; a traced run had one and 20. So the test still fails on 8 cores. In those traces holds of 13 ms used 2 ms of CPU, and nodes worked in rounds of up to 13 ms. What a peer relays takes no turns, and is the next thing to pace.

## The blocked disk

We had put these refusals down to reads that wait for a sync while a replica is out. No traced one did. All came as the test wrote 30 values of 100 KB at once.

- **Most were sessions that changed region.** A trunk gives each lane only what TCP's slow start would send, so 3 MB took about five round trips of 62 ms, and the watermark waited behind them. A dev cluster's links have no slow start, and now tell the trunk so. A real link that has been idle does have it, and there such a burst still holds up those sessions. Only slowing the writers to the link's window could prevent that.
- **The rest were in the writers' region.** When the one live peer was busy for 40 ms, the entry server sent every large write to that same peer again. A write is now hedged from the node's own replica only if the node hears peers that the replica does not.
- **One late read in 16 runs remained.** A flush held the lock for 53 ms, 48 of them in the kernel, over 220 page faults. We take that for a virtual machine's first touch of huge pages, and did not prove it.

The test still fails on starved processors: in 5 of 8 runs on four cores beside four busy threads. The refusals all began as the 3 MB were written. In the worst two runs the node that took them stood still for 150 to 300 ms, and with the third frozen its groups had one replica left. We did not find where it spent that time, but [later traces](../speed/first-touches.md) show first touches of new memory. Syncs do count there: 45 replies waited over 40 ms for one, and up to 127 ms.

## A refusal that left late

`PipelinedReadsAreRefusedTogether` failed in 2 of 3 runs of the suite on 8 cores, at 100.3 and 101.7 ms. Alone it took 83 to 99 ms in 15 runs, in two clusters 9 ms apart. In the slow ones the node stalled for 8 ms between the start of the pipeline and its rest, whose time began only afterwards. A read's time now begins when its input can first have come, but at most 12 ms back. The next 20 runs took 81 to 89 ms.

## Not found

`WrongClocks` had once refused a call under load. It did not in 31 traced runs, 15 of them three at a time on six cores.
