# Replay on every core

## The problem

A restart replayed the journal on one core, at 3 to 8 s a GB. The target was 1 s on four. A profile of 890 MB, with 2.5 million writes of 300 B, most in frames of their own:

| work | share of CPU |
| --- | --- |
| reading twice, and checksums | 7% |
| decoding, and allocating entries | 24% |
| logs, commits and chains | 13% |
| settling into the tables | 34% |
| the collector and page faults, on other threads already | 22% |

## Options

| option | serial part, of 78 | why not |
| --- | --- | --- |
| decode ahead | 47 | Settling is the larger part. |
| a lock on the arena | 13 and the lock | A write to one table moves other tables' blocks. |
| whole replicas on several goroutines | about 1 | A replica's replay changes the node's era, restarts and seals, in the journal's order. |
| **decode ahead, and fill several arenas at once** | 13, and a quarter of 34 | |

## The design

One goroutine reads the journal in stretches of 2 MiB, and another for each stretch decodes its entries and records. The node applies the frames in order, as before, but puts off settling and a checkpoint's records. At the end of the stretch, one goroutine for each arena does that work. It touches only stores, whose joins do not depend on order.

Nothing is put off when memory is nearly full, since values must then go to disk one by one, or for a store with tombstones on disk.

An arena wastes a few megabytes, and gets huge pages only from 48 MiB. So a node has one for each 192 MiB of the journal that it starts with and each 512 MiB of its limit, up to its threads. A new or small node has one, and replays as it always did. Nothing on disk has changed. The simulator gives two restarts in three several arenas, and stretches of 1 to 512 batches.

## Results

973 MB of such writes from the page cache, on four cores of a quiet virtual machine, b1abeda and 50298cd in turn:

| | seconds | CPU-seconds |
| --- | --- | --- |
| before | 4.2, 4.6, 4.6 | 4.7, 5.1, 5.1 |
| after | 1.7, 2.5, 1.8 | 5.1, 7.1, 5.0 |

That is 1.8 s a GB, and 2.5 at worst, so **the target is missed** at this size of value. Four cores could do no better than 1.3 with that much CPU. Decoding into the same messages again then took off a few percent: 2.77 and 3.08 s against 2.91 and 3.67, on a busy machine.

## What is left

Entries that a later point of the journal has settled still go through a log and a chain, at two allocations each. Putting them straight into the table would be the next large gain. Eight cores did no better than four in one run on the busy machine, where this journal earned only four arenas.
