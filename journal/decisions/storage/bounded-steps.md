# Bounding the first step of a copy and of a checkpoint

- About: copies and checkpoints in small steps
- State: current
- Commit: fa0698ab

## The problem

Both began with one message that held every unsettled entry. Those are few while the horizon moves, but during a long partition they are most of a node's memory. A batch over 1 GiB stops the journal, so with the limit lowered, healthy nodes exited. Reading the code found three more of the kind: the entries logged between two steps of a copy, the rewriting of a broken checkpoint at a start, and a batch itself, which had no size.

## Options

| | |
| --- | --- |
| a cursor into the unsettled entries | They lie in heaps and in a table with a secret hash order, which both change between steps. An ordered index would cost every write. |
| **a list of pointers, taken at the start** | 8 bytes beside an entry's 208 or more. An entry that settles before its turn is skipped, since the scan of settled records comes afterwards. |

A copy's source now keeps that list, so a copier that it has forgotten must start over. A step takes at most 8 MiB of newly logged entries, and cannot end the copy while it leaves some out. A broken checkpoint is disowned by one record. A batch is cut between frames at 16 MiB, but never before a `Meta`, which describes the frames before it.

## What failed

At first a step could be a single entry. With the simulator's smallest steps, 3 of 10,000 schedules then missed the second of convergence, since each entry took a round trip between regions. The list is now walked a few dozen entries at a time, as the table is scanned, and 20,000 schedules passed.
