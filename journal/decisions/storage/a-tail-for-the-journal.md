# A mapped tail for the journal

- About: appending with no system call
- State: current
- Commit: f482f81b
- Test: `TestDeathAtEveryByteOfADrain`, `TestLossOfPowerMixesTheTailsPages`

## The problem

Each flush that promised something made one `write` to the journal. [In a benchmark](journal-on-disk.md) that takes 1 to 5 µs. On sixty machines it took 7% of a node, which at one call a round is about 30 µs for a few kilobytes, because the file system's code and data are cold in each round.

## Options

A build that wrote only when 128 KiB had built up, and so was unsafe, set the ceiling: appends fell from 6.5% of the profile to 2.5%, at a higher load. What remains is paid by the byte.

| option | why not |
| --- | --- |
| Write less often, and let other regions' entries wait. | They wait already. By its rates, nine rounds in ten at that load have an entry of the node's own groups. |
| No write before local reads. | That is two fifths of the cost with six nodes in a region, and a tenth with a hundred. |
| `fallocate`, or segments of zeros | It saved 11 to 27% of a write before, and leaves the call. |
| Map the segment. | Each new page is a fault, and each sync makes the pages fault again. |
| A ring in shared memory | We had one, and lost it with containers. |
| **A small mapped file in the journal's directory** | |

The last has the ring's speed and the segments' lifetime. Its pages are used again and again and never synced, so they fault only after the kernel has written them out by itself.

## The design

`journal.tail` holds whole frames from its first byte on. It is written to the segment when it is full, and before each sync and rotation. A batch that is larger goes straight there.

It has no header. The ring had offsets and an identity, which had to agree with the segment after a death at any point, and which a loss of power could leave beside pages of another time. Here a frame counts only if it continues the chain of checksums. That one rule skips what an interrupted write had already put in the segment, stops at stale bytes, and is safe in a copy of the directory. The witness still says whether the journal is whole, so one that has lost its tail is not.

A full disk is now noticed up to a second later. The batches of that second are in the tail, and are replayed.

## The result

Two clusters of 18 nodes ran at once on five cores, in both orders. The nodes took 5 and 8% less CPU, and the booking's times did not change.

`TestDeathAtEveryByteOfADrain` and `TestLossOfPowerMixesTheTailsPages` cover the new cases. The fault tests of full and blocked disks, killed containers, lost power and spoiled journals pass unchanged.

## A wrong guess

The first version left its frames in place after writing them out, as harmless. The tests that damage a segment then found the journal whole, and rightly: the tail had mended it. The first frame is now erased, so that what a restart finds does not depend on such luck.

## A longer tail

The tail began at 128 KiB, and is now 1 MiB. A node of the main job journals 4 MB a second, and the kernel's work on that was 5% of the node. A loop wrote 100 MiB from a mapped file to ext4 on Linux 7.3, with cold caches and a sync after each 3.7 MB. These are single runs:

| each write | ns of CPU a byte | µs that it holds its caller |
| --- | --- | --- |
| 128,000 B | 1.01 | 90 |
| **1,040,000 B** | **0.59** | 408 |
| 256 KiB, aligned | 0.58 | 118 |
| 1 MiB, aligned | 0.38 | 362 |
| 256 KiB, direct | 0.36 | 586 |
| 1 MiB, direct | 0.12 | 769 |

The kernel takes a long write in large pages. [Whole nodes](entries-as-bytes.md#what-each-change-gains) gained about as the loop says.

**Aligned writes** need a ring, since a frame then straddles the end of each. They would save about 0.1 µs an operation more.

**Direct writes** would save about 0.3 µs more here, and perhaps twice that on the sixty machines, where a node takes over 20. A prototype at 6069996, with two halves of 1 MiB and a goroutine to write the full one, took the journal from 0.95 to 0.36 µs. We left it out for the sake of the p99. A direct write that extends a file holds that file's lock until the disk answers. Once the other half is full, which takes a quarter of a second, the node stands still. Today the page cache rides out such a stall. A safe form needs a tail that can grow, and a way round file systems that refuse direct writes.
