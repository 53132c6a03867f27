# The client's and generator's CPU goes on waking up

- About: where the client's CPU goes, and the echo as a floor
- State: open
- Commit: 3febdbdd

## The problem

On sixty four-core machines the Go client and the generator took 12 to 25 µs of CPU for an operation, from machines that had none to spare. The aim was half. It was not reached: a light load costs 27 to 31% less, and a heavy one about 2% less.

## Method

One generator with two threads, ten clients, TLS, 20 million fares and tokens of six regions, on four cores of a shared virtual AMD EPYC. Its servers were ten [echoes](#the-floor), altered for the purpose to answer in bursts 2 to 3 ms apart and to put off 70% of calls, as a node does those that it forwards. The client's rounds were fixed at 4 ms, since they otherwise absorb any gain.

Two builds ran at once on the same cores, for 3 s, four to eight times. Two copies of one build then agreed within 1%. On separate cores they differed by 6%. So read anything under 2% as no change.

## Where it goes

The generator took about 0.5 cores at 10,000 operations a second, and 0.8 at 50,000. So **an operation adds about 7 µs, and over 0.4 cores go on waking up** for timers, rounds and bursts of replies, with cold caches each time.

At 50,000 a second the kernel has a quarter of the samples. In user space no function has over 3.2%, and the busiest lines are first touches of memory and the atomic operations that wait for them. A later profile, of a generator among sixty machines at 3.5 million a second, was as flat: copying had 3.3%, and no function of the client over 2.5%. So nothing more was changed.

## What each change gains

| change | CPU at 50,000 a second | kept |
| --- | --- | --- |
| one thread, at 10,000 a second | -19 to -37% | yes, up to 30,000 |
| one thread | -12% | no; see below |
| code and early heap on huge pages | -3% | yes |
| overtaken calls in a window, in place of a map | -3% | yes |
| a key's route by binary search, in place of a 128 KB table | -0.5%, though the table had 2.8% of the samples | yes, for the memory |
| one pool of batches for all clients | -2% | no: a pooled channel then crosses `testing/synctest` bubbles, which panics, in users' tests too |
| a call's command and reply inside the call | 0% | no |
| a session's buffers in one piece | -1% | no |
| the ballast before the clients are made | +1% | no |
| sleeping sessions as data, resumed on the goroutine that ran last | +2.5% | no |
| the generator's profile added to `default.pgo`, which has only nodes' | -0.6% | no |
| rounds in phase across the process's clients | -2% | no |

| all that was kept | before, µs an operation | after |
| --- | --- | --- |
| 10,000 a second | 51.8 | 35.8 |
| 25,000 | 27.7 | 20.2 |
| 50,000 | 14.3 | 14.0 |

The small gains do not add up, so some of them are noise.

Apart from the benchmark, a read-through hit takes 4 allocations where it took 8: the first key's slot is part of the filler, and loaders are no longer wrapped in closures. The four are the filler, the value, the list of values and the new token.

## Ceilings

These builds left some work out altogether, to see whether making it cheaper could matter.

| left out | CPU at 50,000 a second | at 10,000 |
| --- | --- | --- |
| an allocation for each value | -1% | |
| finding a key's route | -1% | |
| merging the tokens of a call's replies | -2% | |
| the watchers, but for a look every 40 ms | -3% | -5% |
| the writer's yield | | -2% |
| half of the socket writes, by rounds of 8 ms | -3% | -9% |

A socket write and the replies that it brings cost 22 to 46 µs. On sixty machines at 2.5 million a second, a generator made one for every 6.8 commands, or about 5,500 a second. That is the largest part that can still be changed, and it is paid for in waiting.

## How many threads

With several, Go wakes another whenever a goroutine becomes ready. Ten real nodes and the generator shared two cores, with two runs of 4 s each:

| operations a second | µs each, two threads | one | booking p50 in ms, two threads | one |
| --- | --- | --- | --- | --- |
| 8,000 | 38, 41 | 28, 28 | 18, 73 | 18, 16 |
| 20,000 | 22, 24 | 18, 19 | 182, 211 | 160, 170 |
| 42,000 | 14, 13 | 13, 12 | 348, 311 | 385, 367 |
| 70,000 | 10, 11 | 9, 10 | 453, 573 | 463, 541 |

So a generator that shares its machine with nodes takes a thread for every 30,000 operations a second, within its `GOMAXPROCS`. It knows its rate in advance. The [nodes' rule](../speed/one-thread-until-busy.md) was not tried: it waits for one thread to fill a core, which a thread on a saturated machine is not allowed to do. A preload, a crowd, stock clients and a generator on its own keep every thread.

## Wrong guesses

- **That a profile's shares can be had.** Routing had 5% of the samples, and leaving it out entirely gave about 1.5%. Perhaps the next miss was already overlapping with it.
- **That allocation, tokens or timers for hops were the cost.** None is worth 3%.
- **That a goroutine which has just run is cheaper than one that slept 30 ms.** The extra hand-over costs what its stack saves.

## The floor

`waypoint bench --store echo` runs the same sessions through the same client, against servers that keep nothing and ask nobody. Each is a process of one thread at a node's address, with the cluster's TLS. It makes up a value of the usual sizes for each key, and moves the token on as a node would, so the bytes are alike and the replies to a call must still be merged. Checksums are checked. Staleness cannot be.

- A mode of `waypoint serve` would have needed readiness, status and a data directory. Echoes inside the generator would have been counted as its CPU.
- With nearest routing nothing leaves the machine, so that is the floor of the client alone. Direct routing spreads keys over the region's echoes, which adds one crossing of the network. Neither has forwarding or replication.

Three generators and six echoes on four shared cores, over loopback, at 60,000 operations a second, one run of 4 s each:

| routing | booking p50 / p99, ms | echoes' cores | generators' cores |
| --- | --- | --- | --- |
| nearest | 9.3 / 46 | 0.82 | 1.06 |
| direct | 8.8 / 28 | 1.01 | 1.17 |
