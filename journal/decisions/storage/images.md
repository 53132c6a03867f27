# Images

- About: checkpoints and copies as files of records, which a start loads on every core
- State: current
- Test: `TestImagesOfARebuildSurviveAFaultAtEveryStage`, `TestImagesOfACheckpointSurviveAFaultAtEveryStage`, `TestRebuildsThatAreInterruptedLeaveWholeImages`

## The problem

A node of the main job has 60 million keys, and none over 12 GB had been run. Three nodes of a58caa59, each with 8.6 GB in values of 1.5 KB, took 7,300 checked operations and 12,500 replicated writes a second on five shared cores. Each figure is one run.

| seconds | a58caa59 | Valkey 9 | the disk | a prototype |
| --- | --- | --- | --- | --- |
| crash | 38; 38 | 38 | 7 | 9.3, just after a rebuild |
| back after 60 s | 85 | | 8 | |
| empty disk | 85; over 200 | 47 | 8 | 13.4; 11.9 |
| the same, with no load | 52 | | 8 | 7.4 |
| drain | 90 | 47 | 8 | 13.7 |
| new region, at 3.3 GB | 125 | | 7 | |
| crash; empty disk, with 12 million values of 650 B | 33; 72 | | 7; 8 | 9.0; 14.8 |

A replay ran at 0.2 to 0.3 GB/s on two cores: 37% filled tables, 24% read and checked the file, and 17% got new pages. The journal was one to 2.3 times the data. A rebuild was half pacing, which [has its own entry](../repair/copies-in-bulk.md), and half one thread that looked each record up twice, encoded it and journalled it under the lock.

## The design

An **image** is a file of checksummed blocks, which hold records exactly as the table does. So a value has a fixed place, and could later stay there. The protocol only makes blocks. The host writes them without the lock and past the page cache, and says when an image is synced. The journal then names it, with the sum of its blocks' checksums.

- **A checkpoint** writes one for each shard, and **the copy of a replica that is not active** one for the records that it lacked. The first 256 KiB of either stay in the journal, so a small shard costs no file and no sync.
- **A copy ends only once its image is named.** Until then it asks for steps that bring only entries, so that the source keeps its logs.
- **A start replays the journal first, and loads the images afterwards,** an arena to a core. Records join in any order. By then it knows which images the sound part of the journal names, and an older value costs only a lookup.
- **A damaged image** gives its sound blocks. Its replica alone then counts as having a broken journal, and is copied again. It also goes back to the purge line from before the image, or a lost tombstone could bring a value back.
- **A checkpoint begins once the segments pass 40% of the state,** and 1 GiB. Before, a node that had only been loaded never compacted.

## Options

| option | verdict |
| --- | --- |
| Build a second table without the lock, and swap it in, as the prototype did | Not taken. It serves only an empty replica, so a copy of changes needs another way. It must also be taught the memory limit, eviction, spilling, archived tombstones and crossings, and needs an arena for each copy. |
| Lend the replica's table to another goroutine for each step | Not built. It serves changes too, but some twenty callers would have to know that the table is away. |
| **Join each step into the replica's own table, under the lock** | All of those work as they did. In a profile of an early build on busy cores, the lock's part was 29% of the copier's CPU, or under 0.2 ms for a step of 128 KiB. New huge pages took 34%, on other threads. |
| Load the images first, as named at a checkpoint's beginning | Not built. If the journal then ended before that checkpoint did, the store would have values without the mixed prefixes and losses that must precede them. |
| Skip the journal, and take from peers all that changed since the image | Unsound. They have purged the tombstones of that time. |
| Serve each shard as soon as its image is loaded | Not built at first, since the last shard would come no sooner. It [was later](../restarts/serving-while-images-load.md). |
| Ship raw slabs; keep the memory through a crash | Not built. The first saves at most 40% of the copier's CPU, and ties releases to one layout. The second needs a store that survives a torn write, and does nothing for a new pod. |

Two details carried much of the speed. Keys come in hash order, and so crowd the front of each growing segment: `Table.Reserve` gives one segment at a time its final size. And blocks reached huge pages before the kernel had made them, which took small ones that it then copied. That was 10% of the copier's CPU, under the lock, so `Arena.Fill` asks up to 16 MiB ahead. Neither was timed alone.

## Figures

Three nodes of 3.3 GB had four cores each and one disk, under the same load. The builds ran in turn, without PGO.

| after a crash | a58caa59 | images |
| --- | --- | --- |
| seconds until ready, just after a bulk load, with nearly all in the segments | 8.0; 4.3; 4.5 | 4.9; 4.5; 4.9 |
| just after a rebuild | 4.5; 3.9; 3.5 | 2.3; 1.6; 2.3 |
| booking p99 of the median second, in ms, for the latter | 38; 38; 32 | 67; 117; 112 |

Images loaded at 2.3 to 2.8 GB/s, and segments replayed at about 0.85. The quicker start takes more of the disk that its peers sync to, for a shorter time. With cores of its own, a58caa59 was far quicker than the first table led us to expect.

**Sixty million keys** of 16 B took 4.9 GB on each of three nodes, which shared five busy cores with 3,000 checked operations and 5,000 overwrites a second. Journals were in memory. In one run, a start took 51 s with a checkpoint under way, 19 s just after a rebuild, and 15 s after 70 s away. The rebuild took 129 s, held back by its pacing. A checkpoint took 160 s at about 35 million keys. Every key then had its last write. No profile showed a step that grows faster than the data. [A later run](../../measurements/sixty-million-keys.md) added an hour of overwrites and expiry.

## What it costs

- **A large node writes 3.5 bytes to its disk for each that it takes,** where it wrote about 1.6. At the main job's peak that is 70 MB/s. Compacting at 100% of the state would write 2, and have a start read 2.2 times the state.
- A stop during a checkpoint loses the image under way, which is one shard's. A planned restart during a large copy replays the journal.

## Wrong guesses

- **More frequent checkpoints looked free,** as they had become cheap. But with a node down every write waits for a sync, which an image's writes slow. In three runs of 3.3 GB on one shared disk, the booking's p99 of the median second was 367, 27 and 305 ms with a node down. With a checkpoint that rests four times as long as those syncs take, it was 48, 24 and 23.
- **The record of damage named the image a second time.** After the next checkpoint, that would have been its only name, and the file gone. It now only amends.
- **Loaders learned dictionaries at once,** which would have let one seed give two runs.

## Checks

Most of the simulator's schedules send a shard's first records to an image already. It loses unsynced ones, and damages others. Stories strike a rebuild with eight faults, and a checkpoint with three, at four stages each. `go run ./internal/lab/sim/cmd/mutants images` lays 14 flaws over the code. The first run caught 13, and a story was added for a missing dictionary.

## Huge pages

An arena's pool stopped at 8 GiB, to keep addresses free for large blocks. Huge pages covered 91% of a node of 8.6 GB, and 55% of an arena of 14 GB. They cut a random read from 583 to 349 ns, though turning them off on a node of 3.3 GB changed neither its CPU nor its replay beyond the noise. The pool now has no cap, and addresses that freed pieces hold lower the arena's capacity instead.
