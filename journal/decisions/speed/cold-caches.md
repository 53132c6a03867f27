# A node with cold caches waits for page tables

- About: nodes that wake seldom
- State: current
- Commit: 9b63279b
- Test: `TestShiftingSizesStayPacked`

## The problem

Sixty four-core virtual machines, with ten nodes and a generator each, were about 15% of CPU short of 4.4 million operations a second. A node there wakes every 12 ms, does a few hundred things and sleeps, so it finds nothing in the processor's caches. Profiles showed settling, page faults and `madvise` near the top.

## Method

`waypoint dev --regions 6 --nodes 3 --shards 4 --no-delay` with TLS, `GOMAXPROCS=1` and an 800 MB limit, under `waypoint bench --routing direct --rate 131000 --feed-rate 10` with two threads and 300,000 to 600,000 keys. That gives each node the rates of the large cluster. The figure is CPU time over 10 s at that fixed rate, on a virtual AMD EPYC with transparent huge pages set to `madvise`.

Two things had to be fixed before the figures meant anything:

- **Rounds absorb any gain**, because they shorten when the machine has room. The measured builds had the node's and the client's rounds fixed at 12 ms.
- **Cores differ by 15%**, and so do minutes. Three clusters therefore ran at once on the same twelve cores. Two copies of one build then agree within 1 or 2%.

When one cluster ends, it stalls the others for up to 0.5 s. That looked like a fault of the new build, which happened to end last, until the order was reversed.

## Options

Each row is one or two runs, against the build named.

| | change | against | nodes' CPU | generator's CPU | kept |
| --- | --- | --- | --- | --- | --- |
| A | lost writes listed, and indexed on demand; first try at leaving holes open | start | 0% | | yes |
| B | A, and prefetch instructions in settling, reads and the sweep | start | 0% | | yes |
| C | B, the Go heap on huge pages, and waste allowed to reach 1/64 | start | -4 to -7% (four runs) | -8 to -11% | but for 1/64 |
| D | C, and the client prefetches calls and replies | C | | 0% | no |
| E | C, every slab chunk on huge pages, and none returned | C | -15%, at 468 MB a node in place of 208 | | no |
| F | C, and blocks up to 2 KB in pieces of shared huge pages | C | -3% | | yes |
| G | F, up to 16 KB, which takes in the index | F | -4% | | sizes that fit a piece |
| H | G, from the arena's first byte | F | -6% | | no: small arenas would be mostly half-used pieces |
| | the result, with loads in place of the prefetches | result | 0, +2 and +3% | | no |

The result, with 400,000 keys, in hundredths of a CPU-second over 18 nodes:

| run | nodes, before | after | their page faults, before | after | generator, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 2,439 and 2,423 | 2,147 | 81,749 | 6,379 | 1,333 | 1,173 |
| 2 | 2,316 | 2,001 and 1,976 | 72,723 | 3,851 | 1,296 | 1,150 |
| 3 | 2,274 and 2,273 | 1,961 | 72,479 | 5,647 | 1,276 | 1,144 |

That is 12 to 14% less for nodes, and 11% less for the generator. Resident memory a node fell from about 262 to 248 MB. It was not measured on the large cluster here, and without transparent huge pages little of it will remain.

## What was chosen

**Pieces of huge pages.** A node has some 200 size classes of about 1 MB each, so a huge page for each doubles its memory (E). They share pages instead, in pieces of 64 KB. A freed piece goes to the next class that grows, with no system call. Another goroutine touches each page ahead of need, since that takes about 3.5 ms here.

| 100 B values, `BenchmarkGrowth` | peak bytes a key, before | after | slowest insert, before | after |
| --- | --- | --- | --- | --- |
| 1 million keys | 37.4 | 40.0 | 0.4 ms | 0.5 to 10 ms |
| 10 million | 36.9 | 38.0 | 4 ms | 11 ms |

About 2 MB of the cost is fixed: the page being carved. The slow insert is the pool's first page, or a loop that outruns the goroutine. Starting the pool at 32 MB let waste reach 1.21 times the target in `TestShiftingSizesStayPacked`, which allows 1.2. From 48 MB it reaches 1.12, against 1.07 before. Rounding segments up to sizes that fit a piece cost half a byte a key, which rebuilding them at 77% full in place of 74% gave back.

**Holes stay open while writes go on.** Compaction ran every 10 ms, and returned pages that the next writes faulted in again. It now waits for eight calls with no allocation, and `Tidy` bounds the waste as before. Waiting for just one did nothing, since entries settle in bursts.

**Lost writes are listed.** On an overloaded machine most writes count as late, and each went into a map of vectors: 6% of a node's time in that state, and little otherwise. A list costs 1 to 3%, and 16 bytes a write. The gain shows only in profiles of overload and in memory, not in the totals above.

## Wrong guesses

- Go's scavenger was the suspect for the page faults. Nearly all were the slab's: real growth, and its own compaction.
- Prefetching looked sure to pay, with a quarter of the time in cache misses. The time only moved into the prefetch instruction, presumably because each one first waits for a walk of the page tables.
- [The first look at huge pages](../storage/table-in-slabs.md) found a gain within the noise. That benchmark ran without a break, which keeps the page tables themselves in the cache.
- Allowing four times the waste did not lower the faults.

## Not tried

The settle queue is under 1% of a node's time and the collector less, so both stay. `sysmon` takes 3.5%, waking about once a round. The sweep took 2.6% before its reads overlapped, and still visits keys that cannot have expired. The generator's profile is flat: cold stacks, channels and the checksum of every value.
