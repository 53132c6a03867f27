# A window for a hot tag

- About: reads of one hash tag wait at their entry node, in a window that follows the replicas' speed
- State: current
- Test: `TestAHotTagsReadsWaitAtTheirEntryAndOthersPassThem`, `TestAHotTagsWindowGrowsWhileItsReplicasKeepUp`

## The problem

[Reads of one key share an ask](hot-reads.md), but 10,000 keys of one tag cannot. Their three replicas get them all, and every other key of those nodes queues behind them. A lane's 16 frames bound nothing here, since a full frame leaves at once.

## The rule

A node with over 64 calls in hand finds the slot that most of its reads use, by a running vote. That slot gets a window of 32 reads. While others wait for it, the window grows by half with each trip, for as long as trips take under 1.5 times the shortest and 2 ms. Otherwise it shrinks. A read that has waited for its whole time gets `BUSY`. Reads that share an ask do not count.

## Results

Eighteen nodes ran on three cores, with the tag's replicas on one of them beside busy loops. The tag was offered 300,000 calls a second, a tenth of them writes. Each cell is one run of 8 s, in turn, on a noisy machine. No booking was aborted.

| busy loops | | before | after |
| --- | --- | --- | --- |
| 8 | other bookings' p99, over the control's | 10.7; 9.5 | 2.3; 2.8 |
| | their p50, ms | 1,171; 1,204 | 578; 582 |
| | calls of the tag served, a second | 56,000; 53,000 | 66,000; 68,000 |
| | hedges | 156,000; 164,000 | 24,000; 28,000 |
| 2 | other bookings' p99, over the control's | 4.3 | 2.1 |
| | calls of the tag served, a second | 174,000 | 150,000 |

**The aim of 1.5 is missed.** The control has a third to two thirds of the load, so its entry nodes are less busy. Earlier single runs without the window gave 1.9 with two loops, and 3.2 with eight.

## Options

| option | result |
| --- | --- |
| A fixed window of 32 for each of 1,024 buckets of slots | A prototype, on a58caa59: 0.7 times the control's p99, but it served 83,000 and 36,000 a second, and every call paid for its counter. |
| Refusing at once what does not fit | A deep pipeline on one tag is no overload, and would be refused. On paper. |
| Taking the wait for the window out of a read's time | Reads then timed out at replicas that ran in bursts: 16,000 `TRYAGAIN`s, against 200 to 1,200. |

## What is left

Only a node's busiest slot has a window. Writes, plain reads, loads and reads that are not usual have none.

## A hot key's bystanders

[They had two to four times the control's p50.](hot-reads.md#results) With the same 400,000 reads a second in both, it was 1,036 ms against 163, and the p99 was the same. The hot key's replicas are not the cause: they use 4% of a core. The entry nodes were full in both, and a hot read took 43 ms. A node without a relay lengthens its rounds until each has 512 operations, and shared reads are not served at any replica, so it counts half as many. Three rounds of 15 ms would explain the figure, but the rounds were not measured. On sixty machines, where relays set the rounds, the p50 was 623 ms against 647.
