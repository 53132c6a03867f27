# A fifth less CPU for an operation

- About: a fifth less CPU an operation, and why not half
- State: open
- Commit: f482f81b

## The problem

On sixty four-core virtual machines a node spent 29 µs on an operation, and the target load left room for half that. Three quarters was in user space, and no function had over 6%. A node that shares its cores wakes every few milliseconds to a handful of calls, and finds nothing in the processor's caches or page tables. So it pays for each line and each page that it touches, and hardly for instructions.

The aim was half. We reached 21%.

## Method

Cores and minutes differ by more than most of these changes. So two or three `waypoint dev --no-delay` clusters ran **at once on the same five cores**, each with its own `waypoint bench` under nearest routing, and in both orders. They had two or three regions of six single-threaded nodes, 100,000 keys, and 20,000 to 30,000 operations a second, and worked in rounds. The figure is the nodes' CPU time over 8 s. Differences under 3% prove little. Four clusters at once overloaded the cores, and then every build used the same share.

Profiles of such a cluster have the same shape as those from the sixty machines. None of the figures below is from those machines.

## What each change gains

| change | nodes' CPU, against the build before it |
| --- | --- |
| cheaper settling, forwarded reads and wait meter (below) | -12 and -15% |
| [a mapped tail for the journal](../storage/a-tail-for-the-journal.md) | -5 and -8% |
| code, constants and the early heap on huge pages | -4 and -10% |
| a longer wait for a third replica that is only busy | 0%; 41 unplanned syncs in 8 s became none |
| **all of those** | **-21 and -22%** |

The booking's p50 and p99 did not move, since rounds set them.

Two smaller changes rest on profiles alone. `getrusage`, forty times a second, took 1.2% of a node, so one thread under a quarter of a core is now looked at ten times. A sudden burst may then wait 125 ms for more threads, not 50. And a connection walked all its calls in flight after starting any, which took 0.8%.

### Settling

`BenchmarkBookingWrites` takes entries through decoding, the journal's buffer, settling and trimming. `one` is a node with a million keys, and `ten` is ten nodes on a core with runs of one entry. Together these took an entry to 0.65 and 0.68 of its user time.

| gain in percent | `one` | `ten` |
| --- | --- | --- |
| varints a word at a time | 3 | 1 |
| a queue for each log, in place of a heap | 2 | -1 |
| one lookup, and a prefetch of all that settling reads | 14 | 6 |
| a short path for a plain write over a plain record | 2 | 2 |
| a prefetch of the block that the value will really get | 3 | 3 |
| and of neighbouring slots | 0 | 1 |
| all addresses first, so that walks of the page tables overlap | 9 | 8 |
| a short chain in one block | 5 | -3 |
| backward links of holes put off | -3 | 4 |
| one batch for all regions | -1 | 2 |
| a prefetch for each message and each trim | 5 | 10 |
| small frames share allocations (in that total, but **not kept**) | 3 | 7 |

With shared allocations, one entry that waits for a cut-off region keeps dozens of others alive, uncounted. Giving each shard and region its own memory does not cure that. It needs a rule for when to stop sharing, which is too much for about 1.5% of a node.

### Forwarded reads

Nine nodes were each sent 256 keys every 24 ms. The figure is user µs for a key.

| change | before, after | kept |
| --- | --- | --- |
| a few reads or replies of a batch are decoded ahead, and prefetched for | 9.29, 8.81 | yes |
| a tick skips young calls, by a table of times | 8.81, 8.72 | no |
| a read of one key uses only the head of its `Op` | 8.72, 7.54 | yes |
| forwarded reads end no run of local ones; a repeated token is parsed once | 7.09, 6.76 | yes |
| overtaken commands are scanned only when one is ready | 6.76, 6.69 | yes |
| requests are prefetched a turn ahead | 6.69, 6.67 | no |

The first gave false misses in 3 of 68 simulated schedules. It kept a shallow copy of a request, and requests had gained a list whose memory the reader reuses. It now holds back no message with such a list.

### Huge pages for what came before the ballast

[The heap's garbage and the slabs](cold-caches.md) were on huge pages, but not the program, nor the 5 MB of heap that exist before the ballast. Half-used spans there go on taking small, hot objects. `MADV_COLLAPSE` moves both at the start.

| on huge pages | nodes' CPU |
| --- | --- |
| code alone | +1 and -2% |
| code and constants | -3, -3 and -5% |
| those, and the early heap | -4 to -10%, in four runs |
| those, and the slabs from their first byte | the same, with 12% more bytes a key at 50,000 keys |

A node's resident memory rises by about 15 MB, much of it shared among the nodes of a machine. So it is done only from a memory limit of 256 MiB. It needs Linux 6.1, and for the code a file system with large pages in its cache. Elsewhere the call fails, and nothing changes.

### The third replica

A write waited a heartbeat and 4 ms for its third replica, and then asked for a sync. On a loaded machine that replica is usually just queueing. A fixed 60 ms had taken a booking's median from 577 to 499 ms on 18 machines, together with other switches, but a paused replica would cost that much on an idle one. The wait now grows by twice the region's mean trip, up to 48 ms, and only on a node that is short of processors. What is promised does not depend on it.

## What failed

- **Holding reads and replies from one batch to the next**, until the round's flush. In a region of 100 nodes a batch has one or two, so little overlaps. Their share of the profile fell by one or two points, but the nodes' whole CPU moved by -2, +2 and +2%.
- **A new `default.pgo`**, taken under nearest routing: +2, +5, +3 and -1% against the old one. The two merged gave +3 and +1%, and no profile +3 and +2%. The old one stays.

## Wrong guesses

- That settling ran in batches too small to overlap. The horizon moves every 24 ms, so a shard already settles about twelve entries at once.
- That the code's own pages were most of the gain from huge ones. Constants and the early heap were.
- That extra syncs cost CPU. Here they were one in three seconds on a node.

## What is left

A profile of the sixty machines at 2.5 million operations a second, with the first of these changes and partly with the second:

| | share of a node |
| --- | --- |
| system calls | 18% |
| clients' commands and replies | 17% |
| settling | 10% |
| decoding, of which 3% is allocation for entries | 8% |
| serving reads and writes | 6% |
| the collector | 2% |

Go's monitor thread is in no such profile, and takes another 4 to 7%. It wakes and polls every 10 ms for as long as a napping node keeps its processor.

No one change that we know of is worth more than 2%. Half would need less work: fewer than eighteen copies of a write, or calls that are not forwarded.
