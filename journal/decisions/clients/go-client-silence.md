# Silence and slowness in the Go client

- About: when the Go client hedges, leaves a server and retries
- State: open
- Commit: b7f8ca06

It follows [the rules of the other clients](silence-by-connection.md), but must also keep them at tens of thousands of calls a second, on machines where every round trip takes 10 to 50 ms.

## The problem

The client asked a quiet server for a `PING` on a side connection, so one dead connection cost 4 to 5 s. It bounded false alarms by a budget, a stretch and a debt, which all act after the copies have been sent: on sixty machines it sent 600,000 in 8 s. It dialled twelve dead nodes 730 times a second, and never reached a listed server of another region.

## The rules

1. A connection that owes an answer, and has been quiet for its *usual* trip, gets a `PING`. It is silent after twice as long again. Each wait is 2 ms at the least. Usual is 1.5 mean trips, or the slowest `PING` of the last seconds.
2. One trip counts as three times the usual at most, and past stalls excuse 20 ms and three trips at most. So a machine that often stalls soon raises no alarm, and a quick connection is always left within 100 ms.
3. Only time that the watcher meant to sleep counts, so the client's own stall is no silence.
4. A copy goes only to a server that answers, and each waits twice as long as the last. If all are silent, none is sent.
5. A server that comes back rests for half its absence, or twice its last rest if it relapses, and gets `PING`s meanwhile. So one that stutters stays out of use. While calls queue for 10 ms, nobody rests for a brief silence or a `TRYAGAIN`.
6. If three `PING`s in a row take twice as long at the nearest server as at the next, and 10 ms more, a quarter of the groups move, and another at each further one. They come back in the same way. [Trials](../speed/the-right-witness.md) have since replaced this rule.
7. Dials, retries, going abroad and large reads are as in the other clients.

Unlike those, it asks after a server that is down in the background. A trial by real calls would put thousands of them on a paused node.

It no longer deals a machine's replica sets out among that machine's nodes. A nearest client has one nearest server.

## Results

A shared 32-core AMD EPYC, with a load average of 15 to 60. One run each, unless it says otherwise.

| | cd69611 | now |
| --- | --- | --- |
| one connection falls silent: slowest read | 4 to 5 s | 5.8 ms |
| each node behind one address is paused in turn: slowest read | | 11 ms |
| dials a second to twelve dead nodes | 730 | 16 |
| median small read beside 200 readers of 1 MiB; on a second client | 244; 7 ms | 5.7; 6.0 ms |
| reads that leave a direct client's zone, with `Zone` set | 45% | 0.1% |
| 32,000 reads behind a cut: refusals; local sessions refused; their p99 | 270,000; a fifth; 2.8 s | 213,000; none; 11 ms, from 3 |
| six nodes on one core, 70,000 a second: copies in 8 s | 13,830 | 0 |
| the same at 200,000, which is overload | 22,956 | 14,379 |

The last two rows, and the next table, have both clients against today's nodes. Three nodes and the generator shared four cores, at 20,000 operations a second. Each cell is the median of three runs in turn, with the range of the p99.

| booking p50 / p99, ms | cd69611 | now |
| --- | --- | --- |
| healthy | 7.7 / 21 (12 to 22) | 7.1 / 18 (17 to 27) |
| a node paused for 2 s | 11.6 / 28 (27 to 52) | 11.3 / 33 (30 to 48) |
| the generator's µs an operation, healthy | 43 | 39 |

The tails cannot be told apart in that noise.

## Wrong guesses

- **Resting a server is harmless.** With six nodes on one core, one late refusal in thousands moved a whole client to its neighbour for a second. That node then fell behind, and was left in turn. At 60,000 a second the second half of rule 5 took 8,535 copies, 2,324 retries and a p99 of 2.6 s to 513, none and 0.95 s.
- **A fallback's own trips say when it is silent.** They date from calmer times, so copies went on from fallback to fallback. Any server is now allowed four times the mean queueing of all calls.
- **A timer of 1 ms fires after 1 ms.** Counting only that, and a flat 50 ms for large values, made their silence take 92 ms. With 0.9 ms of slack, and a wait that follows the bytes outstanding, it takes 30 to 44.
- **Back-off alone ends a retry storm.** It allowed twelve attempts in 5 s, so 32,000 reads behind a cut drew 401,000 refusals, and the local p99 was 39 ms. A call that has been refused three times now pauses 1 ms for each such call, up to 2 s, with a last try just before its deadline.

## Rejected on paper

- **Comparing the nearest server's calls with the next one's `PING`s.** A forwarded call meets three rounds and a `PING` one, so the nearest would always lose.
- **Taking the zone from the first address.** Clients that share a list of addresses would all read from one zone.

## What is left

- Beside 20,000 stranded calls, a local session of eleven calls takes 0.9 to 1.4 times as long at the p99, in three runs on six cores. One of two calls takes 1.2 to 4 times: 4 to 8 ms, for 1 to 4. Its median rises by a third. The stranded callers' stacks set off collections of up to 58 ms in a process with a small heap, and a second client there suffers alike, and those take 1% of the time, which is just the p99. On three cores six runs took 1.0, 1.8, 1.9, 2.0, 2.2 and 4.0 times as long, and three with the collector off 1.3 to 1.5 times. Failing those calls early would abort bookings that a short cut spares.
- A sudden overload still draws copies in its first second, before the trips have been learned.
- The first read of a large value shares the main connection, since its size is not known.
