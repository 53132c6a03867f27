# A lone call wakes fewer threads

- About: how one unpipelined call in the Go client came to cost what a bare socket does, and why the client's CPU under load was not halved
- State: open
- Test: `TestNoCommandPassesOneThatItsCallerIsWriting`, `TestALoneCallerLeavesWhenItsContextEnds`, `TestCallersThatAreOftenAloneGetTheirOwnAnswers`

## The problem

Most services make one call at a time. The aim was to halve that call's cost, and the client's CPU for an operation under load. **Both were missed,** though a lone call now costs what it does on a bare socket.

## One call

`go run ./internal/lab/bench/cmd/lone` times calls to a three-node cluster on loopback, beside the same `WP.GET` on a bare socket. Two things were changed:

- A caller that is alone writes its own command, if the server owes nothing and the command is under 4 KiB, so that the write cannot block. It used to wake the connection's writer.
- A call sets the watcher's timer, where it woke the watcher to do so. The watcher then idles as soon as nothing is owed. That is one wake-up for three.

The first version marked the writer as awake meanwhile. But a signal left from before can wake it, and it could then have written a later command ahead of the caller's, so that the two swapped answers. No run showed that; it was found by reading, and was never released. The writer now has a state in which it writes nothing.

These are µs of the caller's process for a call, in three runs in turn on a quiet virtual machine. The two changes were not timed apart there.

| | before | after | a bare socket |
| --- | --- | --- | --- |
| `Get`, 5 ms apart | 349, 394, 353 | 306, 273, 306 | 192 to 220 |
| `Set`, 5 ms apart | 348, 423, 407 | 302, 296, 344 | |
| times that a thread slept, for that `Get` | 12.4 to 12.7 | 10.3 to 10.5 | 6.6 to 7.6 |
| `Get`, back to back | 94, 110, 107 | 96, 101, 110 | 72 to 85 |
| its median time | 143, 148, 161 | 141, 148, 160 | 140 to 165 |

The figures for 5 ms include the sleep between calls. A spaced call's cost above the socket's fell by a third. A half of the whole is below the floor: waking an idle virtual core is most of it.

A third change came later. A call that follows a pause, and is answered within 1 ms, sets the watcher's timer back as it ends. In two runs in turn on a busy machine, a spaced `Get` went from 10.2 and 10.4 sleeps to 8.3 and 8.6, and from 468 and 414 µs to 451 and 359. Back to back it takes 71 to 78 µs, against a bare socket's 59 to 63.

### The caller reads its own reply

What was left was the hand-over from the reader to the caller. Go wakes another thread whenever a goroutine becomes ready, and that thread finds nothing and sleeps again. Those two steps had 27% of a `Get`'s samples.

So the reader stands aside once two lone calls come within 50 ms, and the next caller reads for itself. We had put that off for two reasons, and each has one rule:

- **Something else may end the call:** its context, its timeout, or a second copy's answer. The caller waits only for a reply's first bytes, and takes it only if all of it has come. So a deadline on the socket can recall it at any moment, and the reader goes on from there. Timeouts and copies all begin in `outstanding`, which does that.
- **Somebody must watch an idle socket.** Any other command brings the reader back, and so does the watcher's sweep after 50 ms. Until then, a server's end is found by the next call, which is retried at once.

These are two runs in turn on four shared cores, in µs. In the last, the host became quicker for `Get`s and the socket alike.

| | before | after | a bare socket, in the four runs |
| --- | --- | --- | --- |
| `Get`, back to back: CPU | 64, 61 | 45, 33 | 49, 46; 45, 31 |
| its median time | 92, 88 | 84, 56 | 80, 77; 76, 36 |
| times that a thread slept | 2.2, 2.1 | 1.0, 0.9 | 1.4 to 1.9 |
| `Set`, back to back: CPU | 77, 79 | 55, 56 | |
| `Get`, 5 ms apart: CPU | 286, 361 | 328, 371 | 319, 384; 326, 461 |
| times that a thread slept | 8.3, 8.5 | 7.4, 7.4 | 10.5 to 11.9 |

Back to back, a call costs 29% less. A spaced one shows no gain in CPU beyond the noise, and was at the socket's cost already.

## Under load

A generator with ten clients made 73,000 operations a second against the bare cluster, on four shared cores. Two builds ran at once, twice.

| | µs an operation |
| --- | --- |
| a58caa59 | 7.8, 8.3 |
| `GetEach` sends one `WP.EACH` | 6.9, 7.4 |

On sixty machines it went from 9.2 to 8.0, on different sets, and is 7.7 with all the changes below. Of that profile, the scheduler has 18%, writing to sockets 12%, reading from them 6%, matching and copying replies 13%, the callers' side of the client 19%, and the benchmark's own work most of the rest. No function has 4%, and the busiest lines are first touches of memory, as [before](../checking/client-and-generator-cpu.md).

### Prefetching does not halve it either

A call costs a generator about 27 µs, or some 150 cache misses in a row, since its goroutine sleeps for 30 ms on each side of it. In `chansend`, three loads have 89% of the samples: the channel, the waiter and its stack. So we tried to overlap them. Two generators of three threads ran at once beside ten nodes on four cores, at 70,000 a second each, with rounds fixed at 6 ms. Two copies of one build agreed within 1.5%.

| change | CPU for an operation | kept |
| --- | --- | --- |
| no slot for a nearest client's key (rounds not fixed) | -2%, -6% | yes |
| a token is checked by a table, with no branches | 0% | yes |
| a batch, its call and its buffers in one piece, which the reader and the caller prefetch, with the caller's stack | 0%, -2%, -4% | no |
| that, and the generator prefetches its session | -4%, -3% | no |
| the same with loads, since the processor drops prefetches beyond about 24 | +4%, -4%, -3%, -4% | no |

That is too little for so much `unsafe`. On sixty machines the generator took 8.1 µs before the first two rows, and 8.2 on slower hosts after. About a fifth of it is the scheduler and channels, an eighth system calls, and a third the benchmark's own work. To halve it, callers would need to do without a goroutine each.

Shorter rounds were tried again too, on two machines of four in one stand-in, with ten nodes each. At half or a third of their length, those machines' reads were quicker in some runs and slower in others, so rounds stayed as they are.

### What the cost is made of

Two generators ran at once beside a bare cluster with rounds of 12 ms, at 73,000 operations a second each. They then make 15 to 17 commands a write and cost 7.5 to 8.5 µs an operation, as on sixty machines.

| the same code | µs an operation |
| --- | --- |
| `BenchmarkGenerator`, at 400,000 a second on one core | 2.0 |
| one thread, at 160,000 a second; at 73,000; at 30,000 | 4.8; 6.0; 8.1 |
| two threads, at 73,000 | 6 to 7% less than three |
| one thread, in turn with three | 20 to 21% less |

So on one thread an operation adds 4.1 µs, and 0.13 cores go on waking up. Three threads double the latter. That is why prefetching gains so little: it can only help with the 2 µs between a warm operation and a cold one. Yet one thread [is not enough](../speed/rounds-on-real-machines.md) on a starved machine.

| change | CPU for an operation | kept |
| --- | --- | --- |
| a session's buffers in one piece, fetched as it wakes, and a fare drawn without `math.Pow` | -7%, -4% | yes |
| one allocation for all the values of a reply | -3%, -2% | no: a value that is kept would hold the others |
| that, and a batch's buffers in one piece | -3%, 0% | no |
| ten clients' watchers look at the same moments | -4% | no: a service has one client |
| the generator's timers fire together, every 6 ms | -7%; -13% with the watchers | no: a booking took 13% longer |

Calls with callbacks in place of goroutines would probably reach the goal. They were not built, since no service that makes one call at a time would gain, and the benchmark would stop measuring what such services pay.

### Resends

We also meant to make a client that is short of CPU send fewer retries, hedges and `PING`s. They were [not the cause](../speed/arrivals-wait-in-line.md) of its collapse. On sixty machines at the peak, hedges and retries together were 0.1 to 0.4% of commands, so none of those rules was changed.
