# Replay on every core

- About: restarting from a long journal
- State: open
- Commit: 50298cd9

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

## A second attempt: entries that are only lent

### The roofline

A GB of such writes is 2.8 million of them. In a profile, clearing the arenas' pages takes 0.6 CPU-seconds, reading and checking the file twice 0.5, copying the values 0.2, and the tables' slots 0.6. That is about 2, or 0.5 s on four cores. The rest of the 5 to 6 was spent on entries that live for milliseconds: allocating and collecting them, their chains and queues, and fetching each into three cores' caches in turn.

### The design

A decoded entry now points into its stretch, and is marked as `Lent`. If the foreseen horizon has passed it, it goes straight to the table, with no chain or queue. If its log has dropped it too by the end of the stretch, the decoder uses it again. Every other entry gets its own copy then, so nothing is lent for longer. The simulator wipes each stretch once it is replayed. The serial part also prefetches its frames, and logs are trimmed in the parallel part.

### Results

Seconds for 973 MB of 300 B values, and for 1,014 MB of 1.5 KB, on four cores of a quiet machine. A semicolon divides two sittings, in each of which the builds took turns.

| | 300 B | CPU-seconds | 1.5 KB |
| --- | --- | --- | --- |
| 6c62179 | 2.23, 2.11, 2.11; 1.95, 2.06, 1.79 | 5.0 to 6.5 | 1.13, 1.06, 1.16; 0.97, 1.09, 0.96 |
| **lent entries** | 1.71, 1.75, 1.71; 1.85, 1.64, 1.69 | 4.5 to 5.3 | not run; 1.11, 1.03, 0.99 |
| and each stretch decoded in three parts, beside the serial work | 1.67, 1.65, 1.70 | 5.1 to 5.2 | 1.00, 1.12, 1.06 |
| or the leading reader on its own goroutine, with one copy fewer | 1.73, 1.63, 1.70 | 4.5 to 5.0 | 1.10, 1.09, 1.10 |
| that, with stretches of 8 MiB | 1.69, 1.77, 1.68 | 4.7 to 5.1 | 1.06, 1.11, 1.04 |

Only the first was kept. It gains a tenth to a fifth with small values, and nothing clear with large ones. Its parts were not timed apart. On shared cores, stretches of 256 and 512 KiB were slower, and having the reader and the decoders yield to the arenas changed nothing.

With its peers running, as in `bench/cores.sh`, it took 1.83, 1.65 and 1.75 s against 1.88 and 1.89 at 300 B. At 1.5 KB it took 1.20, 1.13 and 1.10 against 2.51, 1.37 and 1.16. The old build's first turn was disturbed by the host, and did not finish.

So a GB takes 1.7 to 1.9 s at 300 B, and **the target is still missed**. At 1.5 KB it takes 1.0 to 1.2 s.

## What is left

Three cores of the four are busy. The serial part takes 0.55 s, and filling the arenas 1.1 s for about 2.2 CPU-seconds. We guessed that the reader or the decoders kept arenas waiting for a core, and the last three rows say otherwise. The cause is not known. Where the machine's host had to supply fresh pages, the system's time rose from 0.7 to 6 s, and the replay took twice as long.

Giving each core whole replicas would remove the barrier and two of the three fetches. It needs the node-wide times that a replica's replay raises to be gathered apart and merged.
