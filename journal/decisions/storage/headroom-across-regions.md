# Headroom across regions

- About: large writes that overfilled another region
- State: current
- Commit: 6f791ac9

## The problem

With `--evict` and a third of the limit in use, sliding the TTL of one 1 MiB value left 5,140 of 40,000 other keys. Each change repeats the value, and waits on the heap of every replica.

The first guess was that eviction should not count that backlog. The simulator showed more: nodes in the other region passed their limit, with or without eviction. [Flow control](headroom.md) took a write as landed once the local peers had it, so a coordinator could spend a far node's headroom many times before its next report came.

## Options

Two regions of three nodes with 48 MiB each, a third full, 16 changes in flight, and each node in turn paused for 200 ms. Values were of 256 KiB and of 1 MiB, with three seeds each.

| option | most evicted, as first seen | most memory, as first seen |
| --- | --- | --- |
| before | 6 or more keys | 69 MiB; 104 MiB without eviction |
| A node that evicts lends a backlog half of its free memory | 24 | 78 MiB |
| That, and eviction counts at most 22% for the backlog | none | 95 MiB |
| Writes are in flight until other regions have them | 14 | within the limit; 48.5 MiB without eviction |
| **That, and lending half** | none | within the limit |

A run stops at its first breach, so these are not peaks. On real processes, lending half was enough by itself to keep all 40,000 keys through 3,362 changes, and so was the longer flight through 3,255.

A flight now lasts a round trip between regions, so summing its entries on every tick would cost too much. A replica keeps a running total for each millisecond instead.

## A paused node's logs

With `-story-seeds 48`, a node of the other region that had been paused still counted up to 54 MiB of 48, in 6 timings of 256 KiB. It took 12 MiB of backlog at once and spilled two thirds. But those entries stayed in its logs, whose cap of about 5 MiB was applied only every 24 ms.

The first guess was the count: a replica that has spilled takes none of its other regions' unsettled entries to be in its logs too, and so counted 3.8 MiB twice. Counting each entry once would have given 46.5 MiB, within the limit by luck, and needs a mark on every entry that the logs and the store both keep up. Instead a crammed node caps its logs as each message comes. All 96 timings pass. The count is still high by whatever both hold.

## What is left

A node can coordinate a third of the least headroom in each such round trip, or in 250 ms if that is shorter. A write's own size is still not checked, which is the likely cause of the 48.5 MiB, seen with values of 2% of the limit.
