# Routing and connections in the client

- About: routing, and sharing connections
- State: current
- Commit: 5be86805

The machine and the workload are those of [client-failover.md](client-failover.md).

## Nearest or direct

Five runs of each in turn, at 30,000 operations a second on six nodes, with one pause in each run.

| routing | server cores | booking p50 (ms) | booking p99 before the pause (ms) |
| --- | --- | --- | --- |
| nearest | 2.56–2.87 | 12.2–20.0 | 18.6–47.4 |
| direct | 1.69–1.81 | 7.6–8.9 | 11.9–16.4 |

Direct wins on every figure, though part of the gain is that the benchmark then needs one client instead of six. Nearest is still the default. It works wherever one address is reachable, and connects to three servers, whereas direct connects to two seats of every group: 66 servers in a region of 100. A client keeps to one seat of each group so that its commands share writes, and each client orders the seats by a seed of its own to spread the load.

## One waiting read holds up the rest

RESP answers in order, and many sessions share a connection. During a partition, a session that has crossed it waits 100 ms on every try, and so does everything behind it. This table is for reads that finished in the 5 s around the start of a cut (`--regions 3 --nodes 3`, 20,000 operations a second, `at=4s cut eu-west for 4s`).

| connections for reads | runs | p99 (ms) | p99.9 (ms) |
| --- | --- | --- | --- |
| one | 3 | 85–88 | 91 |
| one spare, which takes over the reads behind a blocked one | 10 | 2.4–35 | 34–79 |
| three spares, and one more for reads that already got `TRYAGAIN` | 4 | 1.2–1.6 | 4.1–4.4 |

We had guessed that one spare would do. It does not, because the retries of a refused read occupy it for the whole partition. The last variant (commit 695d739) worked, but took up to seven connections a server and resent up to 6% of commands on a busy machine. It gave way to `WP.UNORDERED`, which lets replies overtake and so removes the cause; resends in most runs since are around 0.1%. The Node.js package cannot use that, since its Redis library matches replies by order.

## Reads and writes apart

A write waits for a replica, so we expected it to delay the reads behind it. In the calm runs of one batch the read p99 was 1.3 to 1.5 ms on a shared connection and 1.2 to 2.1 ms on separate ones (variants that differed in something else): no difference that one machine could show. With replies out of order the two share a connection, for larger batches.

## The cost of a call

A call takes no timer and no goroutine. Its command, reply buffers and channel come from a pool, and return to it unless a hedge or a cancelled context may still point at them. `go test -bench . -cpu 1,4 ./client` runs 64 callers for each core against a canned server in the same process, whose time is included.

| call | 1 core | commands in each write | 4 cores | commands in each write |
| --- | --- | --- | --- | --- |
| `Get` | 1.3 µs | 31 | 2.0 µs | 6 |
| `GetEach` of 4 keys | 3.5 µs | 126 | 5.0 µs | 13 |
| `Set` | 1.4 µs | 31 | 1.7 µs | 7 |

One connection gets no faster with more cores: the writer runs sooner, batches shrink, and system calls take 37% of the profile. The writer yields once before each write. At 30,000 operations a second that makes almost no difference (2.7 commands in each write against 2.6), since callers are rarely ready at the same moment.

## When the client writes

Concurrent calls share one pipelined connection to each server. A second carries `PING`, and a third, opened when needed, carries large writes. The client sends [`WP.UNORDERED`](../../../docs/reference/commands.md#commands-with-a-token), so one session's wait delays no other.

Fewer and larger packets cost both ends less, so the client batches by how busy things are:

| while | a connection is written |
| --- | --- |
| its server has under four of its commands in hand | at once |
| it has more | every half round trip, from 0.15 to 2 ms |
| 16 or more calls are under way, and round trips exceed the quickest by 1 ms on average | once a round. A round is as long as that queueing, up to 24 ms, and all connections keep the same rounds. One with 48 commands waiting does not wait for its round. |

## Direct routing

- Of a key's three replicas, the client prefers `Addrs[0]`, and then one on the same host. Otherwise each client picks its own at random, and keeps to it.
- It leaves a replica whose queueing is over 1.5 times the region's mean plus 1 ms, for the replica with the least. That takes about a second, by chance, so that clients do not all move together. After 20 s it tries its first choice again.
- It goes through a server without the key only when all three replicas are broken, or silent for 250 ms. That server would only add to their load.
- It returns to a server that was away only once that answers `WP.READY` with `YES`, so a restarted node is left alone while it catches up.
- `MGet` takes its snapshot in one round trip, by `WP.VIEW`. If the groups' views disagree three times, it sends `WP.MGET`.
