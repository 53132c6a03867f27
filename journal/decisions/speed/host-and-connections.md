# The shell around the state machine

- About: the shell around the state machine
- State: current
- Commit: 9e0842fb

## The problem

The protocol is one single-threaded state machine. What it costs on top is system calls and goroutine wake-ups, which at low batch sizes outweigh the protocol itself.

## What was built

- **No event loop.** A goroutine with input takes the lock, and the one that finds output pending yields once, flushes, and writes to the sockets itself. A loop goroutine would add two wake-ups to each request. It was not built for comparison.
- **One read per burst.** `net.Conn.Read` ends every burst with a read that fails. Staying inside one `RawConn.Read` lets a short read go straight to waiting. The catch is a FIN that arrives with the data: it raises no second event, so a deadline looks again after 250 ms.
- **TLS above the write queue**, so that many records leave in one write and encryption happens outside the lock.

## Cores

Three nodes on loopback, booking workload at 100,000 operations a second, 4 s runs, on a 32-core machine that other work kept at a load of 40 to 100. Only the trend can be trusted.

| `GOMAXPROCS` | operations per CPU-second, three runs | idle, % of a core |
| --- | --- | --- |
| 1 | 47k, 91k, 77k | 2.0 to 2.1 |
| 2 | 39k, 54k, 57k | 2.6 to 2.7 |
| 4 | 30k, 57k, 43k | 2.3 to 2.7 |
| 8 | 28k, 89k, 39k | 2.6 to 3.0 |
| 32 | 25k | 3.0 |

Fewer cores make larger batches and wake fewer threads. Offered 300,000 a second, one core a node served 182,000, two 255,000, four 291,000 and eight 292,000. So the default is at most four. The 89k run was starved of CPU, which also makes batches larger: efficiency means little without the latency beside it.

The live heap was about 10 MB, and was collected 10 to 13 times in a 5 s run. A 32 MB ballast spaces that out.

## Syncing always

Same setup, two runs each. Booking p99 was 241 and 107 ms with `--sync=always`, against 59 and 36 ms in the background. Reads wait behind syncs too, since nothing may leave before the journal. That is far over the 10% at which it would have been the default. TLS on every connection could not be told from the noise (60k and 40k operations per CPU-second, against 57k and 43k).

## A wrong guess: a fixed cap on calls in hand

The first cap was 16,384. `redis-benchmark -c 10000` then got `TRYAGAIN` from a healthy cluster: at 40,000 plain writes a second, 10,000 in hand is 250 ms each, and the deadline is 100 ms. A small fixed cap fails the other way, since reads that wait out a partition would fill it and hold up healthy ones. The cap is now what the node finished in the last 20 ms, and the rest queue before their deadline starts. 2,000 connections with 16 commands each then ran without an error.

What remains is the first burst. When 10,000 new connections all send at once, a peer's answer waits behind them in the poller and the run queue, and the first calls can still miss their deadline. On the loaded machine that happened in 6 of 10 runs.

## Pipelined plain SETs

A plain `SET` first asks two seats for the key's highest version, then writes. A connection is one causal session, so its writes run in turn. With `redis-benchmark -t set -r 100000 -P 16`, two runs each:

| | 1 connection | 50 connections |
| --- | --- | --- |
| each `SET` asks | 2.4k, 2.4k | 35k, 38k |
| one asking for the whole run | 4.1k, 4.2k | 41k, 42k |
| `WP.SET`, which overlaps (one run) | | 142k |

Overlapping the writes too would close the gap, but a write's dependency is the stamp of the one before, which is known only once that is acknowledged. With a guessed stamp, a late first write would let the second show without it.

## Refusing MULTI

Answering `MULTI` with an error is not enough: a client that has already sent `SET` and `EXEC` behind it would have its `SET` run alone. Refusing everything until `EXEC` would strand a client that saw the error and never sends one. The error is held back for 50 ms, and only what arrives before it is treated as the transaction.
