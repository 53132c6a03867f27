# A store in shared memory

- About: readers in other processes, with no lock
- State: replaced
- Commit: 173bc5bd

The readers, their ring and their tests were deleted in 646856fe; see [a copy with no object](a-copy-with-no-object.md). The memory file stays.

The store can be read from another process. On Linux every node keeps its arenas there, so that they [outlast a planned restart](a-restart-that-keeps-memory.md). [The door](the-door.md) answered reads from them, but was slower under load, and was taken out.

## The problem

A booking waits 63 times for some node's round, and most of its calls are reads. A machine's relay could answer those itself, if it could read its nodes' stores while they are busy, paused or dead.

## The design

**One file.** An arena from `slab.NewShared` lies in a sparse memfd, and a block's address is its offset. The file has no name and mode 0400, and readers get a descriptor that cannot write. Each shard has a root at a fixed place.

**Settled records are read where they lie.** A lookup watches two counters: one of 256 for the records, and one of 16 for the slots. The writer moves one before it overwrites or frees what a lookup could reach. A reader that sees one move tries again, and after eight tries says that it is unsure. Its caller then asks a replica.

**Unsettled entries go round a ring.** They leave in nearly the order in which they came, so the writer only appends, and later sets one word to say that an entry is gone. A reader walks its bucket from the newest, and stops once the rest must lose.

**The rules are written once.** The reader builds a private chain of its copies, and runs the store's own lookup on that.

**Why no answer is wrong.** An entry enters the table before it leaves the ring, and a reader looks in the ring first. It then checks that its entries are still there, since their tombstone could otherwise have left too. It gives up if the horizon has passed its view, if the view reaches an entry that is spilled or found no room, or if the store was cleared since its standing was taken.

| other option | why not |
| --- | --- |
| A second table for readers, as in the prototype | It doubles the memory, and must follow every copy, eviction and purge. |
| Epochs or hazard pointers | Readers would write, and a dead one would hold memory for ever. |
| One counter for each shard | A burst of settling would starve its readers, and a pause in it would hide the whole shard. |
| A block for each unsettled version, sorted by version | A hot key's remote writes arrive hundreds of places down. Compaction would also have to mend the links. |
| Atomic stores for the counters | On amd64 each waits for the value's own stores. Plain ones are ordered there, and arm64 gets a barrier. |

These were judged by reasoning; only the chosen design was built.

## Evidence

- `TestAWriterThatIsBusyPausedOrKilledNeverBlocksOrMisleadsAReader` runs the writer as a second process, stops it 1,000 times, and kills it. One run checked 3.1 million answers. During the pauses, 99.8% of reads were still answered.
- `TestAReaderAgreesWithItsStore` compares the two over every kind of entry, with evictions, archiving and compaction.
- `TestSchedulesThatReadSharedStores` has the simulator's local reads use old standings and a reader.
- The first two and their neighbours caught each of eight deliberate flaws: a reader that ignores either counter of the table, the ring's, the horizon, unlisted entries, the generation, a fill's losers, or an entry's leaving.

**A wrong guess.** Rings at first grew as they needed. Four of 4,000 seeds then passed a memory limit of 512 KiB by a fifth, so each ring now has a budget. All 4,000 then passed.

`BenchmarkSharing` has a million keys of 300 B, and no prefetching. These are three runs on a busy virtual machine, in ns:

| | private store | shared store |
| --- | --- | --- |
| make, add and settle an entry | 1,037; 1,141; 1,116 | 1,542; 1,637; 1,757 |
| find and copy a cold value | 1,145; 1,077; 1,125 | 1,795; 2,088; 1,873 |

Neither side has been tuned. A profile shows mostly waits for memory.

## What is left

- An unsettled value is in memory twice: in the ring, and in the entry that the logs and the writer's chains share. One copy needs logs that hold positions in the ring.
- A ring has at most its budget, or 8 MiB. Entries that wait out a partition can fill it, and readers are then unsure of that shard. They should be left out, as spilled ones are.
- An unsettled value over 64 KiB makes readers unsure of its key.
- Reads from another process do not count towards eviction's ranks.
- A shared store takes two of its arena's 65,535 owners.
- The barriers for arm64 compile, but have not been run.
