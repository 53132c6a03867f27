# What a round and a copy cost, and what did not make them cheaper

- About: where a node's fixed cost goes, how to measure a change of 1%, and what the processor does with prefetches
- State: open
- Test: `TestKeptBatchesOutlastTheNodesBuffers`, `TestAnEchoTimesAPeerBetweenPings`, `TestSparedLooksDelayAStallByLittle`

On sixty machines at 1ffc78c8, nodes took 20.9 µs an operation, against the bare cluster's 8.5. About half of that was the way from a log to its 17 copies, or paid in each round whatever the load. **The changes here take 6 to 9% off a node of six regions, and 2% off one that has few copies, and the target of 1.3 times the bare cluster's is still missed.** No part that is left has over 4%, but for settling.

## Method

Timings on a shared machine drift by 30% within minutes. So **two builds run in one cluster**, on its even and its odd nodes, and the figure is the ratio of the halves' CPU time over 10 s. Two copies of one build agree within 1.3%, and mostly within 0.3%. The relay's rounds are fixed at 4 ms, since rounds would otherwise absorb any gain. Builds have no profile for the compiler. The machine is a virtual AMD EPYC.

| shape | load | like the main job in |
| --- | --- | --- |
| six regions of three nodes, four shards, three relays | 131,000 operations a second | a node's calls, and its 11,900 copies a second |
| one region of 36 nodes | 100,000 | its small batches to many peers |

## Where it goes

A node of the first shape took 115 ms of CPU a second at 131,000, and 84 at 30,000. So about 74 are paid at any load that keeps it in rounds, which is 300 µs a round.

At the lower load, 54% of the samples followed an access to data, and under 2% a call or a jump. The code is on huge pages already. The addresses in the samples' registers were spread over 2,000 lines on 600 pages, in twenty packages and Go's runtime, and hardly a line had 0.2%.

Such a node takes these frames each second:

| `Sync` | `Append` | `Progress` | `Subscribe` | cut and reach | pings and probes |
| --- | --- | --- | --- | --- | --- |
| 1,490 | 555 | 406 | 184 | 82 | 33 |

They come in 620 batches, and 4.4 MB. All four shards are written in every 12 ms, so none is idle. On sixty machines a node sends 5,900 batches and 7 MB; the rest are calls, to a hundred peers. A machine sent 4,250 packets a second, against the bare cluster's 3,640.

A copy costs about 2.8 µs: 1.15 to settle, 0.75 to take in, 0.6 to journal, and 0.3 to send and to drop.

## The processor drops prefetches

This loop fetched some cold lines, and then read them in a chain. Figures are ns for each line.

| lines fetched at once | 8 | 16 | 32 | 64 | 256 |
| --- | --- | --- | --- | --- | --- |
| by prefetch instructions | 21 | 19 | 30 | 66 | 104 |
| by loads | 33 | 26 | 24 | 23 | 21 |

With no fetch it was 155. So about 24 prefetches can be under way, and later ones are lost. But in a real node most fetches also wait for a page table, and that paces them. Loads in place of all prefetches made a node 7.6% dearer.

## What was kept

| change | its own gain, of a node's CPU |
| --- | --- |
| [Chores between rounds](../decisions/speed/chores-between-rounds.md) | 3.8% |
| On waking, load the busy peers' state in the outbox, the gateway and the links: about 12 lines each. | 2.0, 1.8 and 2.3% with 36 nodes. By prefetches it was 0.6%. |
| Keep some idle pieces of huge pages. Returning one breaks its page for good, and left up to two thirds of a loaded store on small pages. | 1.4% in a run where that had happened; 0.0% in one where it had not |
| A link keeps a batch in the buffer that it was written in. | 0.0 to 0.5% |
| Chunks are not zeroed; size classes lie side by side; the sweep of links fetches ahead. | 1.3% together; -0.4% with 36 nodes |
| An avoided replica is timed by an echo, between pings. | Not timed. Pings were 2.8% on sixty machines, and one machine avoids no replica. |
| A relay asks the system less often about a connection that is idle, or keeps bringing records. A one-way stall is noticed up to 24 ms later. | Not timed. The looks were 9% of the relay on sixty machines. |

All but the echo were then taken out of a later main, and run against it. These are the changes in a node's CPU with them, in each run:

| shape | a quiet machine | a shared one |
| --- | --- | --- |
| six regions of three | -8.0, -6.2, -8.6% | -4.6, -3.6, -5.0, -5.2% |
| one region of 36 | | -1.7, -0.5, -1.4%; beside a heavy load on its cores, +0.9 and +3.6% |
| one region of 102, with ten relays | -1.1, -2.2, -2.0, -1.9% | |

The last was offered 600,000 operations a second, and did 496,000 to 555,000. Loading the peers' state gave only +0.2 and -1.5% there by itself. A node of the main job has both the copies of the first shape and the peers of the last. None of this has been timed by itself on sixty machines.

## After six minutes

Carts live for five minutes, so shorter runs free nothing. In the seventh minute of two regions, expiry and purging took 4.7% of a node, and checkpoints 7%.

- A calendar now notes [which eighths of a bucket](../decisions/storage/what-an-expiry-costs.md) have a time. `BenchmarkCopies` went from 656, 617 and 664 ns to 526, 485 and 500. The passes are chores too.
- A checkpoint fetches each value three records ahead. Scanning and encoding went from 438, 520 and 463 ns a record to 203, 245 and 294.

## What failed

| idea | result |
| --- | --- |
| On waking, prefetch the node, the gateway and the replicas whole: 190 KB. | 0.0%. By loads it cost 5.4 ms a second, and saved 3.1. |
| Load only their busy parts, 800 lines. | 0.8%, for a list in five packages that every new field would outdate. Left out. |
| Settle in one pipeline, each entry a step ahead of the last, in place of in phases. | Settling rose from 13.6 to 15.2 ms a second. A prefetch that needs a page table holds up all behind it, and only neighbouring ones overlap. |
| Loads for long runs of the ring and of a batch, and fewer prefetches before a run is taken. | 0.0% |
| All of the store on huge pages, from its first byte. | No better than not breaking them. |

## Not built

- **One message for a replica set, in place of one for each shard.** Two clusters of four regions ran side by side, with one shard and with four. A node took 69, 77 and 94 ms a second with one, against 78, 86 and 102. With six regions on a quiet machine it was 99, 97 and 98, against 106 each time. But by their profiles, encoding and decoding are about a seventh of that difference. The rest is each replica's own state, cold in its reads, reports and ticks, which one message would not spare. Fewer shards would, at the price of a cluster's room to grow.
- **Direct writes of the journal.** Writing to the page cache, syncing and dropping it take 4.4% of a node on sixty machines, of which about 3.5 would go. A stalled disk must not stall the node, so the tail would have to be several files that grow. Blocks must be whole, so the last would be written twice. That is new ground for every proof that a journal is whole, for about 1% of a machine.
- **New keys in settling's first pass.** The second pass is 1.6% of a node, and its second search 0.2%.

## What stands in the way

Waits for memory, each of them small. A copy needs three cold pages whatever the design: its slot, the old record and the new block. A round meets some hundreds of cold lines in the runtime, the sockets, TLS and the kernel, which no list of ours can name. Fewer and longer rounds would spread that cost, but [lengthen every call](../decisions/speed/rounds-on-real-machines.md).
