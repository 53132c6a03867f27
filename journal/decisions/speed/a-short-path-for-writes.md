# A short path for writes

- About: the usual write from the client to its coordinator's log, and back
- State: current
- Test: `TestUsualWritesAreAsOnTheLongPath`

## The problem

A forwarded `WP.SET` became a command, a part and a request of 664 bytes. Each tick looked at it twice. At its replica it passed four layers of questions and three waiting lists, and its answer was a whole reply. Every booking makes about five such writes, all sets and deletes with an ID.

## The design

The short path only ever succeeds. Whatever might wait, be hedged or be refused is **spelt out**, into what the long path would have had by then. So no rule is written twice.

- **The entry node** takes a set or a delete whose token the reads' summary admits. It sends a `UsualWrite`, and keeps a row of 56 bytes for ticks to look at. Any reply but an `Ack`, a broken link, or a late replica spells the write out in flight. Its request keeps its ID, so the first copy's answer still counts, and no refusal says that nothing was written while that copy is out.
- **The coordinator** reads a few fields that promises rest on. It looks at its neighbours' room at most once a millisecond, since that is old news anyway. It looks the key up only for a delete, or if the store has had a fill or a result with as late a version.

## Options

| option | verdict |
| --- | --- |
| Items in the reads' frames | Among 600 nodes a frame would hold about one write. A write would also wait behind the lane's window, and be copied twice more. On paper. |
| Batches with prefetched lookups at the coordinator | For the same reason there is no batch. On paper. |
| Fields of fixed width | Six regions' times take 48 bytes that way, and about 25 as differences. The whole decoder is 0.3% of the nodes' time. |
| Start an unusual write again, as a client's retry would | Simpler, but the second try could answer `OOM` or `BUSY`, which say that nothing was written. |
| A summary that is renewed at each tick | A replica has fewer writes than ticks. |
| Peers acknowledge to the entry node | An earlier prototype took 8% off a write and nothing off a booking. It adds a message to each write, and messages are what a busy node pays for. It was [built later](peers-vouch-for-a-write.md). |

## Figures

Six nodes with a quiet core each, and 32 connections of 64 `WP.SET`s to one of them, by `internal/lab/bench/cmd/pipeline -writes 1`. Half of the writes are forwarded. Three turns, without profile-guided optimisation. The second build also has entries as bytes, the quicker settling and pooled hot keys, so **this path's own gain was not measured apart**.

| | a58caa59 | 1f254f3d |
| --- | --- | --- |
| thousands of writes a second | 137; 137; 122 | 191; 219; 196 |
| µs for each at the entry node | 7.3; 7.3; 8.3 | 5.2; 4.6; 5.1 |
| µs at all six | 21.5; 20.5; 22.1 | 13.8; 12.4; 13.3 |

In three regions of six nodes under the booking workload, 99.8% of writes began on the short path, and 0.4% of those left it. In a preload that overloaded those nodes, 30% left it.

On sixty machines at 1f254f3d, this half of a write was about 5% of the nodes' time: 2.2% at the coordinator, 1.0% to begin, 0.8% to parse, 0.5% for the `Ack` and 0.5% in ticks. Most of the last went to spelling out writes that had used half of their time and were never hedged. They now stay until two ticks before their deadline. The coordinator had 2.1% at a58caa59, so **its short path had gained next to nothing**: half of its time was one cold lookup. That lookup has since gone. Neither change has been measured there.

**The goal of 180 functions is missed.** By coverage, on six nodes with pipelined writes:

| functions that ran for about half of the writes or more | a58caa59 | now |
| --- | --- | --- |
| in all | 554 | 454 |
| `gateway` | 121 | 53 |
| `replica`, `wire`, `node` and `recovery` | 186 | 135 |
| `mvcc`, `table` and `slab`, on three replicas | 111 | 132 |
| `server`, `host` and `token` | 85 | 82 |
| statements for each write | 5,700 | 4,300 |

Many are now accessors that the compiler inlines, so the count says little of the time.

## Tokens

Parsing and encoding tokens took about 1% of the nodes' time on sixty machines. Parsing one of six regions takes 230 ns on a shared core, of which the standard base64 has 38% and varints 25%. Listing a new write without a sort went from 25 ns to 11. Parsing in place, and walking only the mask's bits, showed no gain. A decoder of our own could save about 0.3% of a node, and was not written.

## Checks

Two tests hold the short path to the long one: at the entry node for random tokens and IDs, and at the replica in each special state. With `-tags invariants`, every short write is also put to the long path's screen. Some of the simulator's schedules turn the path off.

`mutants writes` lays 18 flaws over it. The simulator's stories and 800 schedules **missed seven**: dependencies that leave out recent writes, an ID of any age, and five of the coordinator's conditions. Those two tests were written for them.

## What is left

- In a cluster that has restarted from its disks, or lost data, the replica asks its gate about each write from then on. At first such writes took the whole long path, as would those of every upgraded cluster.
- A write with `ID *` takes the short path unless it has waited on its machine. A plain write begins with a round of reading, and takes the long path; see [plain pipelines](../../measurements/what-limits-plain-pipelines.md).
