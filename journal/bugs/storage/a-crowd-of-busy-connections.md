# A crowd of busy connections kept a lone read waiting

- About: reads that waited seconds behind pipelines
- State: open: plain `SET`s, and scripts
- Commit: d81cdb6c
- Test: `TestInACrowdOnlyBusyConnectionsWaitInLine`

**Found by** an independent model testing the operator's tools; see [the first attempt](tokens-that-nobody-can-cover.md#connections-that-stream).

**How it showed.** Beside 600 connections that pipelined `COMMAND`, one `GET` took 7.9 s. Beside long `SMISMEMBER`s it took 9 s.

**Cause.** Go lets each goroutine run for 10 ms, and reads sockets only when none can run, or every 10 ms. A read needs several goroutines in turn, and each waits behind the whole crowd. The first attempt had connections queue only between inputs, and yield rather than wait for the poller.

**Fix.** A connection is busy if its input has 8 KiB, or has taken 250 µs. While sixteen are, each works for 250 µs at a time, and then waits in a line that gives way to all other input.

| 200 connections send | `WP.GET`, median and most, before | after | `GET`, before | after |
| --- | --- | --- | --- | --- |
| 1,000 `WP.SET`s | 19 and 173 ms | 2 and 13 | 35 and 110 | 5 and 47 |
| 20 `WP.MGET`s of 100 keys | 3 and 400 | 2 and 91 | 16 and 677 | 3 and 37 |
| 1,000 `GET`s | 5 and 144 | 4 and 25 | 21 and 195 | 8 and 44 |
| 1,000 `SET`s | 61 and 327 | 36 and 140 | 181 and 706 | 98 and 276 |
| scripts that use all their work | 293 and 2,119 | 174 and 275 | 864 and 1,129 | 284 and 501 |

Each is one run of 3 s, with three nodes and the load on four cores of a busy machine. The floods got no less done. The two cases above fell to 422 and 292 ms.

**Cost.** A look at the clock for each 8 KiB of commands. In a crowd, a client library's shared connection takes turns with the others.

**What is left.** Plain `SET`s do most of their work after they have waited for replicas, out of turn, and a script is never interrupted. `streams_of_writes_delay_a_read.py` still fails. Connections with little input each, as in `flood_of_uncoverable_tokens.py`, look like any other caller. That took 13 ms before and 46 after, in one run of each.

**Tried since.** A busy connection joined the line again each time that it had waited for replicas. Beside 200 pipelines of 1,000 `SET`s, the slowest `WP.GET` took 202 to 1,240 ms, against 249 to 1,185 without it, in three runs of each on a saturated machine. So it was not kept.

**Test.** `TestInACrowdOnlyBusyConnectionsWaitInLine`.
