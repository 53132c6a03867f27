# The journal on disk: write(2), chained checksums and a witness

- About: appending, and proving a journal whole
- State: current, but appends go to [a mapped tail](a-tail-for-the-journal.md)
- Commit: b8fd9f8d
- Test: `TestBlockedDisk`, `TestContainersKilled`, `TestReplayOfABacklogReadsLittleOfTheArchive`

Today each batch is one `write`, and the witness lies beside the segments: see [one path](#one-path). The sections before that one tell how we got there, by way of shared memory.

## The problem

A node appends a batch for every batch of network messages, so the cost of an
append is on the hot path. After a restart it must also know whether it still
has everything that it acknowledged. A copy that wrongly counts as whole can
found a group that has forgotten writes. Checksums cannot show that: a journal
that lost its tail, or was restored from last week, is perfectly well formed.

## How to append

One thread appended at a steady pace (every 20 µs, or every 320 µs for 64 KB)
while another called `fdatasync`, on ext4 in a shared AMD EPYC virtual machine.
There was one run of 2 s for each cell. Cells are mean / p99.9 / worst, in µs.

| | 300 B, sync every 100 ms | 300 B, syncing without pause | 4 KB, every 100 ms | 64 KB, every 100 ms |
| --- | --- | --- | --- | --- |
| **write** | 1.8 / 29 / 519 | 4.1 / 84 / 456 | 6.1 / 115 / 6,850 | 43 / 579 / 5,260 |
| write, after `fallocate` | 1.5 / 30 / 634 | 3.0 / 82 / 405 | 5.4 / 101 / 475 | 38 / 430 / 1,472 |
| write, over zeros | 1.6 / 19 / 136 | 2.4 / 78 / 214 | 3.4 / 79 / 4,549 | 22 / 116 / 171 |
| mmap, after `fallocate` | 0.4 / 52 / 4,070 | 3.9 / 319 / 5,229 | 16 / 345 / 45,200 | 226 / 32,764 / 40,465 |
| mmap, over zeros | 0.5 / 27 / 528 | 1.9 / 86 / 153 | 5.2 / 88 / 904 | 117 / 285 / 1,026 |

A mapping has a median of 50 ns for small batches, and was expected to win. It
saves 1.3 µs there and loses nearly everywhere else: each new page is a fault,
each sync makes the pages fault again, and some faults took 40 ms. Over zeros
its syncs took up to 350 ms. It would also report a disk error as `SIGBUS`.

`fallocate` saves 11 to 27% of the mean, which is at most about a microsecond
for a small batch, and is not portable. Writing over zeros is the best for the
append itself (the table leaves out the writing of the zeros), and cuts a
back-to-back sync from 350 to 150 µs, but it writes every byte twice. It is the
next thing to try if syncing before every acknowledgement has to be cheaper; the
reader already takes a tail of zeros for a torn one.

So an append was at first one plain `write`; [a ring](#appends-did-block) stood before it later. As built then, with checksums, a sync every 100 ms
and a compaction every 256 MB (`go test ./internal/disk -run '^$' -bench .`):

| | |
| --- | --- |
| append of 300 B, 4 KB, 64 KB, median | 1.4, 5.3, 37 µs |
| the same, p99.9 | 48, 103, 372 µs |
| the same, worst, writing flat out | 4.6, 1.6, 22 ms |
| append of 3 KB and sync | 0.54 ms |
| rotate | 0.11 ms, with no sync |
| replay from the page cache | 4.9 GB/s |

## How to know that it is whole

Each batch ends in a checksum of itself and of the checksum before it, seeded
with a random journal ID. That *chain* names a whole history in 8 bytes. After
each append it is stored in a mapped file in `/dev/shm`, a *witness*, which
lasts exactly as long as unsynced data does: past the process, not past the boot.

A journal is whole if it was closed, or always synced, or ends where its witness
says, and if nothing speaks against it. Each simpler design fails a case that
is now a test:

| design | what goes wrong |
| --- | --- |
| the witness holds a length | An old copy is restored and written to; then the newer copy comes back. It is long enough, and lacks those writes. |
| one witness, named for the ID | The directory is wiped and a new journal acknowledges writes; then the old one comes back, and its own witness agrees with it. So a second witness is named for the path. |
| witnesses go as soon as the directory does | A restore begins by deleting the directory. So they stay for an hour, and while locked. |
| the verdict is given once | Open cuts off the damage, the process dies, and the next Open finds a tidy journal. So a loss stands in the manifest until the next batch, in which the caller records it. |
| any bad last batch is a torn tail | With syncing always on, a flipped bit in the last acknowledged batch passes. So a tail is torn only if the file ends early or in zeros, lengths have a check of their own, and the manifest notes how much was synced. |
| no bad last batch is | A loss of power under load would often leave no whole copy. |

The manifest is one sector, overwritten in place rather than renamed, so that a
full disk can still record that the journal failed.

Replay stops at the first gap, although later batches may be readable. A batch
can vouch for those before it, so one past a gap could claim what is not there.

## What it cannot know

- After a reboot, or an hour after its directory vanished, an old copy that was
  closed or always synced looks whole. Only other nodes can tell.
- The same holds when a container gets a fresh `/dev/shm`. There, a killed node
  that syncs in the background is not whole.
- The count of synced batches reaches the disk with the kernel's next writeback,
  to spare a second wait in every sync. A disk that drops synced data from the
  end of a file during that time, in a loss of power, looks like a torn tail.

## Appends did block

The table above shows worst cases of milliseconds, which we took for the scheduler. Counting the appending thread's voluntary context switches showed that the kernel puts it to sleep. The node's lock is held then, and with one thread nothing else runs either.

Ten journals on one disk each took 4 KB every millisecond and synced every second, for 5 or 6 s a run, on ext4 without a journal of its own. The disk was shared with other work.

| | mean append | appends that slept | longest sleep |
| --- | --- | --- | --- |
| `write` (5 runs) | 13 to 20 µs | 7 to 16 | 6 to 26 ms |
| a ring in `/dev/shm`, drained in the background (2 runs) | 4.5 µs | 0 | |

The ring's runs had the collector off, as had two of the others. With it on, about three appends a run still slept, for up to 25 ms.

Writing outside the lock was the other option, and was not built: output must wait for the write, so the stall would only move, and each batch would pay a thread switch. The ring has the lifetime of the page cache, which the witnesses already rely on. The next Open finishes the file from it, if the file ends where the ring says; the chain checks the result like any other bytes. Each segment has its own ring, so a rotation waits for nothing.

The price is 2 MiB a node. At first a killed container with a fresh `/dev/shm` also lost up to 256 KiB or a second of batches, so the ring is now [used only where shared memory lasts](../checking/second-reading.md).

With a seat out, ten nodes syncing 5 ms apart made 1,300 to 1,400 syncs a second and used about 0.2 of a core more than at one a second. At 25 ms they make 360 and use about 0.07. The pause now also grows to four times the last sync's length. Checkpoints rest four times as long as each step took and sync every 4 MiB; their effect on the tail was not measured.

## Why two paths stayed for a time

A ring on hosts and a `write` elsewhere, chosen by detection, is one path too many. We looked for a single one that loses nothing when every container is killed.

Appends were timed as above, two runs each. Bookings ran for 8 s on six nodes that shared two cores of a busy machine: six runs each for the first two rows, and three for the others. Those cells are the median and the range.

| | mean append | longest sleep | booking p99 at 30,000 a second, ms | at 90,000 | thousand operations per CPU-second at 30,000 | at 90,000 | `TestBlockedDisk` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **the ring** | 2.5, 2.7 µs | none | 19 (13–29) | 46 (32–57) | 42 (39–46) | 84 (77–94) | passes |
| `write` | 17, 18 µs | 1.4, 3.1 ms | 18 (14–37) | 39 (16–42) | 40 (35–43) | 80 (77–83) | fails |
| `write`, after `fallocate` | 14, 16 µs | 0.1, 0.4 ms | 15 (15–22) | 38 (28–46) | 40 (40–48) | 78 (78–82) | not run |
| the segment mapped, with 2 MiB zeroed and touched ahead | 2.6, 2.8 µs | none, 4.5 ms | 14 (13–16) | 27 (22–36) | 44 (41–49) | 84 (78–86) | fails |
| another thread writes each batch at once, and nothing waits for it | | | 19 (15–43) | 56 (41–65) | 31 (31–35) | 64 (62–65) | not run |

The ring does nothing for the booking's p99 that these runs can show, although that is what it was built for. It saves a few percent of the CPU: in a profile `Append` is 4% with `write`, and 0.6% with the ring before its draining.

What it does buy is a node that goes on answering while its disk is blocked. `TestBlockedDisk` freezes a file system for a second and excuses nobody, so the node must acknowledge bytes that are in no file. `TestContainersKilled` keeps nothing but files. No way of appending can do both, and each test passes today on a different path.

- Plain writes alone are in the history as "Append to the journal with plain writes alone". That is 587 lines fewer, and passes the other tests of disks and restarts. About 30 reads were late in the freeze. We reverted it rather than ask less of a node.
- A mapping does not help, because a freeze protects its pages. It would also need a format that tells unused zeros from lost writes.
- The last row is the least that a writer thread would cost: a quarter of the work per CPU-second. To pass the test, a seat would also have to hold back acknowledgements while its reports go on, and they are one message.

If a blocked disk may ever count as a pause, take that commit.

## One path

Shared memory failed in two ways. Its sweep took the inode number of a mount namespace for an identity, Linux reused the number, and a stopped node's ring was deleted: 62 of 100 writes remained. And a container comes back with a new `/dev/shm`, so killing two gave old sessions `LOST` though every byte was there. Both come from keeping part of a journal somewhere else than its directory.

One thread appended every 100 µs on ext4, on a virtual machine that other work kept fully busy. Cells are median / mean / p99 in µs, each the median of three runs of 4,000 appends, without checksums.

| | 300 B, a sync every 250 ms | 300 B, syncing without pause | 4 KB, every 250 ms | 4 KB, without pause |
| --- | --- | --- | --- | --- |
| `write` | 1.3 / 2.1 / 12 | 3.5 / 6.5 / 57 | 4.8 / 5.5 / 17 | 6.0 / 9.1 / 72 |
| **`write`, and a mapped witness** | 1.3 / 2.1 / 11 | 3.1 / 5.0 / 57 | 4.6 / 5.9 / 19 | 5.7 / 9.3 / 71 |
| `write`, and `pwrite` of the witness | 2.3 / 3.4 / 24 | 4.3 / 6.1 / 52 | 5.3 / 6.1 / 19 | 7.0 / 10 / 76 |
| the segment mapped, after `fallocate` | under 0.1 / 0.9 / 13 | 0.1 / 4.1 / 63 | 3.8 / 5.1 / 22 | 5.0 / 11 / 92 |
| a copy into shared memory, never drained | under 0.1 / 0.1 / 0.3 | under 0.1 / 0.1 / 0.4 | 0.2 / 0.3 / 0.9 | 0.3 / 0.4 / 1.0 |

[A mapped tail](a-tail-for-the-journal.md) later replaced the call for each batch. A mapped segment saves about a microsecond on small batches and nothing on those of a busy node, and needs a format that tells unused zeros from lost writes. A mapped witness is free. A store to it that faults, as on a full copy-on-write disk, is caught and stops the journal like any other error.

The price is the one named above: a blocked disk counts as a pause at once, as it already did in containers. 29 reads on the frozen node timed out in `TestBlockedDisk`, which now excuses that node. A runtime that hands batches to a writer thread could win this back, since [the node can now wait for a position of its journal](waiting-for-the-disk.md).

That was looked at again, on paper:

| way to keep the frozen node's clients served | why not |
| --- | --- |
| A watchdog takes the lock over from a write that blocks. | The writer is the reader of some client or link, which then stays unread. |
| The replica goes on with its journal in memory. | It must first record that the journal is no longer whole, and the only place for that is the frozen disk. |
| A writer thread, and the node only forwards meanwhile. | This would work. But every local read that follows a peer's entry would wait for that thread, and would have to be made again elsewhere if it blocked. The thread alone cost a quarter of the work per CPU-second. |

### What the witness is good for

Our first idea was that the boot ID is proof enough: the page cache outlives a process. It does not outlive its file system. A volume that is torn away and mounted again loses its unsynced batches, and a witness on it goes back with them, so the two agree. The fault suite cuts the power in just that way. No file's contents can tell that from a kill, since the disk then holds what the cache held at some earlier time. The proof has to come from the kernel's memory.

| names the life of the cache | outcome |
| --- | --- |
| the boot ID alone | believes a volume that was mounted again |
| the device number | the same: it is reused |
| the mount's ID | differs in every container |
| a mark on the inode in memory (`F_SET_RW_HINT`) | sound on any file system, but memory pressure evicts it, and sessions then get `LOST` for nothing |
| **the inode number of the file system's directory in sysfs** | made at the first mount, the same in every container, and not reused. It covers ext4, XFS, F2FS, NFS and FUSE by our reading; only ext4 is tested. |

The witness also records its own inode and birth time, so a copy of a directory that was not closed is never whole: it may have been made while the node ran on. An old copy of a closed journal looks whole, as it always did after a reboot, and finding that out is left to other replicas.

A node of 4eca8de that was killed has its last bytes in a ring. `release.go` finishes the segment from it, believes the old witness once, and deletes both.

## A slow replay after a cut

The soak restarted a zone after a cut, and journals of 216 to 368 MB took 7 to 39 s to replay. The first guesses were the early settling, the passes that free expired values, and spilled entries going round. Profiles of journals from a shorter run of cuts and kills showed none of those at the top.

Over half of the time went to the [archive of tombstones](tombstones-on-disk.md). Copies and checkpoints bring hundreds of thousands of versions that are older than its runs. Each was looked up in every run, and each lookup read and decoded a whole page.

| option | verdict |
| --- | --- |
| Skip the lookup in a replay | A value could return from under its tombstone. |
| Keep each run's last page | Helps only what comes in hash order. Not built. |
| A Bloom filter for each run | Memory would again grow with tombstones. Not built. |
| Fingerprints at the head of each page | Built, and no quicker (9.7 s against 9.8 s): most of these lookups find their key. |
| **Fingerprints and offsets at the head of each page** | Chosen. A lookup reads the directory and one record. It costs 4 bytes of disk a tombstone, and no memory. |

A second fault came to light. Only a tick recounted the bytes on their way into the table, so in a replay the count never fell. After a limit's worth of journal the node took its memory for full, and spilled values that fitted. Replay now recounts as it reclaims.

The same journals, replayed with a limit of 128 MiB on a busy machine, one run each:

| journal | before | after | spilled before | spilled after |
| --- | --- | --- | --- | --- |
| 183 MiB | 9.8 s | 5.2 s | 21 MiB | none |
| 298 MiB | 21.4 s | 10.7 s | 27 MiB | none |
| 328 MiB | 10.5 s | 5.9 s | 20 MiB | none |

In the smallest, lookups still take two fifths of the time, mostly in system calls. `TestReplayOfABacklogReadsLittleOfTheArchive` counts the bytes that they read, and `TestReplaySpillsNothingThatFits` covers the count.

**Not explained:** the soak's slowest node had not logged `serving` 44 s after its replay. The last reclaiming, which lies between the two, took at most 0.1 s on any journal tried. With the stale count, a made-up journal that ended in a checkpoint left 253 MiB counted against the limit of 128 (79 MiB now). The collector may have thrashed on such a heap, but that was not observed. [A likelier cause](../repair/expired-keys-in-a-copy.md#the-node-that-never-served) was found later.

## Other journals

`Open` used to sweep the machine's witnesses and rings, which reads every other journal's manifest. With 30,000 left over, an empty journal took 4 to 21 s to open, and a neighbour's frozen disk could have held it for good. The sweep then ran in the background, until it went with the shared memory.

## Names

Key files, the cached map, `--dir` and its `control` directory were created or renamed with no sync of the directory above. The journal synced its own, but a lost `--dir` would have taken it along. All now go through `durable`. The files of `dev` and `fleet` do not, since no promise rests on them.

## Syncs and compaction

Nothing but a refusal leaves a node before the journal records it, so killing processes or containers loses nothing. The proof of that is in the node's directory too. It holds until the machine restarts, the volume is unmounted everywhere, or the directory is copied; after those, only a journal that was stopped cleanly or synced `always` counts as whole. On btrfs, ZFS, overlayfs and macOS, a node cannot tell that its volume was torn away and mounted again without a restart, so start it empty in that case.

`sync` decides what a loss of power can take.

| `sync` | a write is acknowledged once it is | a loss of power to two replicas at once | to all three |
| --- | --- | --- | --- |
| `background` | on all three replicas, or on two and the disk of one | takes nothing that was acknowledged, but older sessions may get `LOST` | may take the last second of writes, and [may need an operator](../../../docs/operate/recovery.md#after-a-loss-of-power) |
| `always` | on the disks of two replicas | takes nothing, and no session notices | the same |

With `background`, a node syncs every second, and at once when a write has waited about a heartbeat for its third replica, or [longer where work queues](../speed/cheaper-operations.md). With `always`, a write takes two syncs in turn, each shared with all others that wait. Reads wait only if their token is as recent as a write under way. A write gets up to 1 s for its disks, and then `TRYAGAIN`.

The journal is compacted at about three times the size of the node's data, without its logs, plus 64 MiB. Each node draws its own point within a fifth of that, so that neighbours on one disk do not start together. Allow five times `memory-limit` on disk, and up to twelve times to ride out a long outage of a group, in which [writes are spilled](../../../docs/operate/deploying.md#memory) and journalled too. A compaction that a crash cuts short starts again, and its first attempt takes room until it ends. What follows damage in a journal is kept in a `damaged-*` directory beside it, which you may delete. A node whose disk is full or failing stops with the cause in its last line, and its peers carry on.
