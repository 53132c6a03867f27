# Copies in bulk

- About: a rebuild at the disk's speed, paced by the delay of calls and of syncs
- State: open
- Test: `TestCopiesSpeedUpUntilTheyDelayCalls`, `TestACopyInBulkYieldsToTheSyncsThatCallsWaitFor`, `TestImagesOfASlowDiskHoldACopyBack`

## The problem

At a58caa59 a rebuild of 8.6 GB began at 24 MB/s and levelled off near 125, while a source spent 0.1 cores on it. It took 85 s. With every limit lifted it took 40, and one thread was always busy. [Images](../storage/images.md) removed that second bound.

A prototype sent the records on a connection of their own, with no pacing. Three nodes and their load shared five cores, and each row is one run.

| rebuild of 8.6 GB under load | seconds | booking p99 of the median second, ms | longest read, ms |
| --- | --- | --- | --- |
| healthy; one node down | | about 20; 37 | 23 |
| a58caa59 | 85 | 136 | 171 |
| a58caa59 with no limits | 40 | 110 | 159 |
| the prototype, capped at 300 MB/s | 28 | 114 | 120 |
| the prototype | 13.4; 11.9 | 453; 420 | 104; 134 |

## The design

A copy that has begun an image is **in bulk**. Its steps are 128 KiB in place of 32, and it asks for up to 4 MiB at once, or 32 MiB from another region. It waits while 64 MiB, or 2% of the memory limit, have yet to reach the disk.

Beside its old share, it gets a rate that the source **earns**. That starts after one second, since a crowd tends to come first. It rises e-fold in 300 ms, up to twice what copies use, and falls e-fold in 100 ms while any of these holds:

- The source's calls take 1.25 times as long as before the copy, and 0.25 ms more.
- Work at the copier queues for that long. Each request says so, since a new node has no "before" of its own.
- The syncs that calls wait for take 1.5 times as long as when the copy last had earned nothing, and 0.25 ms more.

## Each step's gain

Three nodes of 3.3 GB had four cores each and one disk, under 21,900 checked operations and 10,500 overwrites a second. The builds ran in turn, without PGO. The p99 is the booking's, of the median second.

| build | seconds | p99, ms | p99 with the node down, ms |
| --- | --- | --- | --- |
| images, with the old pacing | 20.1; 17.2; 17.2 | 32; 27; 33 | 32; 21; 24 |
| in bulk, by the delay of calls, and with more checkpoints | 6.1; 6.8; 10.7 | 79; 57; 444 | 25; 602; 545 |
| the same again, beside the next | 7.0; 6.6; 6.5 | 104; 144; 53 | 367; 27; 305 |
| by the delay of syncs too | 6.8; 18.4; 6.3 | 52; 59; 42 | 48; 24; 23 |
| the same again, beside a58caa59 | 17.8; 6.1; 13.3 | 64; 45; 75 | 27; 25; 48 |
| a58caa59 | 19.4; 18.6; 18.4 | 68; 75; 80 | 32; 21; 22 |
| by the delay of syncs too, beside the next | 23.7; 7.0; 25.5 | 74; 57; 80 | 49; 26; 48 |
| **learning anew what syncs take at the least rate** | 6.6; 7.0; 10.1 | 46; 48; 71 | 44; 28; 42 |

With more checkpoints, the sources were compacting their journals meanwhile. A trace of the slow runs showed syncs of 1.2 to 35 ms, against a usual 1.1, while the copy crawled at 15 MB/s a source. So it was not the cause, and calls gained nothing by its yielding. The last row's trial had a slip that turned the rule for calls off; their delay stayed at 0.1 to 0.3 ms, below its threshold. The host stole processors in the third turn of the last two rows.

## At 9 GB

One run of `bench/repair.sh --keys 5400000 --allow 0.25`, at 082dd313. Three nodes and the load shared 16 cores, and a disk that writes or reads a node's data in 4.9 s. With a node down the p99 was 24 ms. The run was stopped before its last check of every key.

| job | seconds | aim | p99, ms; the aim is 48 | slowest read, ms; the aim is 100 |
| --- | --- | --- | --- | --- |
| crash | 11.5 | 9.6, twice the disk's | 98 | 37 |
| back after 60 s | 16.7 | a rebuild's | 88 | 114 |
| empty disk | 25.7 | 9.8 | 44 | 27 |
| drain | 26.1 | 9.8 | 58 | 23 |

A start reads as fast as it can, which here slows its peers' syncs. The copies ran at 340 MB/s, and we did not trace this run; those of 3.3 GB were held by the rule for syncs. Nodes with a disk each have not been measured. Before the mend for founders below, a new region of 3.3 GB had five of its eight shards when its run was stopped, 100 s after loading began.

## Wrong guesses

- **The delay of calls was taken to cover a slow disk.** It counts only calls that go to other nodes, and three nodes hold every key themselves. With a replica away, each write waits for a sync, and nothing measured that.
- **Every source was taken to have a "before".** A new region's founder has copied since its start, so its usual delay was zero, and it earned nothing: its peers got 70 MB/s each. It now learns that delay while it is no source. Adding a region of 1.7 GB, with no delay between the two and four cores a node, took over 40, 32.4 and 32.2 s before, and 11.0, 18.4 and 13.8 s after. The booking's p99 stayed under 20 ms.
- **The copier first asked for bulk only while it had processors to spare.** A machine in rounds then never got it, which is every machine at peak.

## No connection of its own

The steps stay on the ordinary link, which lets at most 512 KiB of them stand ahead of a call. Two sources then fed about 780 MB/s, on a disk that writes about 1.1 GB/s. A second connection would need its own dictionaries, mixed prefixes and order against the link's messages, and between regions it would lose the trunk's warm connections. It was not built.

It may yet pay where a round trip is 1 ms or more, with TLS, or where a copy takes a link away from the relay. None of those has been measured.

## Absences, pauses and new regions

These are single runs of `bench/repair.sh` on five cores that the nodes, the load and other work shared. The p99 is the booking's, of the median second.

| job | GB | seconds | MB copied | p99, ms | slowest read, ms |
| --- | --- | --- | --- | --- | --- |
| a node is down | 2.6 | | | 32 | 29 |
| empty disk | 2.4 | 18.2 | 2,424 | 52 | 31 |
| back after ten minutes | 2.3 | 35.5 | 2,294 | 92 | 367 |
| woken after 30 s, at the ordinary pace | 1.2 | 36.4 | 2,313 | 350 | 96 |
| **woken, in bulk** | 1.2 | 22.0 | 1,873 | 151 | 59 |

**A long absence takes twice as long as a rebuild,** where it should take no longer. Each key had been written about five times, so the node loaded its images, and then copied everything. That run had 1,800 refusals in its twelve minutes, some of them beside other tests; we do not know when they came.

**An active replica that does not serve now copies in bulk** from a peer. Its records still go through the journal. It copied more than the node holds, which was not traced. The two builds differ in other ways too.

**A founder copies two shards at a time** from a source in another region, so that its peers can take those while it fetches the next. In the simulator, with eight shards and nodes that each take in 400 kB a second, the founder was full after 27 s and all three after 38. With all eight at once, that story had not ended after 120 s. It has not been timed on real processes. To have all three copy from afar would triple the bytes on the long link.

## Noise

A trace on a busy machine showed the rate at its floor most of the time, for two reasons.

- It fell three times as fast as it rose, so delays that passed the limit a quarter of the time stopped a copy. It now moves in proportion to the distance from the limit.
- The copier's word that it was busy stood until its next request, which a slowed copy sent seconds later. It now counts for 200 ms.

Neither was timed alone, and [together they gain nothing on a quiet machine](../../measurements/sixty-million-keys.md#large-values).

## What is left

- A copy's steps go into the table under the node's lock. That was under half of the copier's CPU, and the p99 is the limit first.
- A node that has been away for long loads its images even if nearly all their values are out of date. Each shard's copy does [overlap the loading of the next](../restarts/serving-while-images-load.md).
- A copy that is broken off begins its shard again.
- A new region has not been timed over a link of known speed. With no delay, 1.1 GB filled all three nodes in 7.5 s, and the booking's p99 was 26 ms. That is one run on five busy cores, at under half of the usual load.
