# Setting up Valkey as the peer

- About: setting Valkey up fairly
- State: current
- Commit: ed49afee

A comparison is worth only as much as the effort spent on the other side. These are the settings tried, and why `bench/valkey.conf` and the driver are as they are.

All runs: Valkey 9.1.0, 3 primaries and 6 replicas, valkey-go 1.0.80, the booking workload, 4 s each, on a 32-core AMD EPYC virtual machine that was doing other work. Latencies of like runs differed up to twofold, and operations per CPU-second by about 5%.

## Writes

`WAIT` blocks its connection, and makes the primary ask its replicas for an acknowledgement. The driver has a few lanes to each primary. A lane sends every write that is waiting, then one `WAIT 1`.

At 300,000 operations a second, servers on 4 cores:

| writes go | operations per server CPU-second | booking p50 / p99, ms |
| --- | --- | --- |
| in 1 lane | 106,000 | 7.3 / 49 |
| in 2 lanes | 97,000 | 9.7 / 31 |
| in 4 lanes | 93,000 | 9.7 / 41 |
| in 16 lanes | 89,000 | 11.0 / 22 |
| in 2 lanes, on the connection that reads use | 105,000 | 14.7 / 94 |

At 400,000 on 3 cores, two runs each, 1 lane gave 148,000 and 150,000 (p99 63 and 80 ms), 2 lanes 144,000 and 146,000 (56 and 68 ms), and 16 lanes 134,000 and 136,000 (71 and 88 ms). Two lanes it is: 3% less efficient than one under load, and a write need not wait out the batch before it.

## Reads

`MaxFlushDelay` of 0, 20, 100 and 300 µs gave 100,000, 97,000, 102,000 and 107,000 operations per CPU-second, and a booking p50 of 9.3, 9.7, 11.6 and 12.2 ms. 20 µs is what the client's manual suggests, and it saved the generator 0.8 of 5.9 cores.

Offered 700,000 a second, the client's default ring of 1,024 calls did 500,000 and 641,000; a ring of 16,384 did 639,000 and 647,000. The driver uses the larger.

## The server

At 400,000 operations a second on 3 cores, two runs each:

| setting | operations per server CPU-second | booking p99, ms |
| --- | --- | --- |
| `appendfsync everysec` (kept, to match Waypoint's journal) | 144,000, 142,000 | 34, 44 |
| `appendonly no` | 154,000, 154,000 | 22, 18 |
| `io-threads 2` | 17,000, 21,000; did a seventh of the load | over 10,000 |

I/O threads spin, which nine processes on three cores cannot afford. Rewrites of the append-only file are off, so Valkey never pays for a fork, while Waypoint pays for its compaction.

## Failover

Booking p99 in the 5 s around the killing of a primary, at 100,000 operations a second:

| `cluster-node-timeout` | p99 |
| --- | --- |
| 2,000 ms | 3,900 ms |
| 500 ms (kept) | 1,560 ms |
| 200 ms | 900 ms |

Neither 500 nor 200 ms caused a false failover at 550,000 operations a second. But 200 ms is below the longest round trip between the test regions, and the default is 15 s, so 500 ms is already bold. The client reads the slot map every 200 ms.

## What surprised us

- **The generator runs out first.** Through valkey-go it took 13 to 19 µs of CPU for an operation, against the servers' 5 to 10. With 4 cores for the servers and 8 for the generator, the first "peak" was the generator's. The scripts now default to 3 and 13.
- **Efficiency depends on the rate.** Valkey did 77,000 operations per CPU-second at 200,000 a second, 143,000 at 400,000 and 190,000 at 550,000, as batches grew. A figure means nothing without its rate.
- **One hiccup misleads a search.** One search stopped at 267,000 a second, half of what held minutes later, because two of its 3 s runs met a stall. We did not find the stalls' cause; the disk was shared. The search now judges by the median second, and tries the rate above the peak a second time.
