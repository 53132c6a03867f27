# An independent check of the promises

## The problem

The fault suite and the simulator were written with knowledge of the code, and some of their checks were changed after they failed. This check ran the suite once more, added a second checker that shares no code with it, and reread those changes.

It covers commit **b5265c7**. Runs 3 and 4 used f869f7d, whose server is the same. Everything ran on 16 shared cores of one AMD EPYC virtual machine, and no failure was run again.

**No answer was wrong and no acknowledged write was lost. The 100 ms limit was missed twice, by about 5 ms.**

## The fault suite

| command | cores | result | operations checked | calls timed | excused by a stall |
| --- | --- | --- | --- | --- | --- |
| `go test ./test/faults -long` | 14 | all 29 passed, in 814 s | 1,062,978 | 546,828 | 2 |
| `go test -race ./test/faults` | 2 | 27 passed, **1 failed**, in 356 s | 369,752 | 159,629 | 0 |

The failure was `TestCrowdMovesToARestartingNode`. Of 5,000 reads on a wiped node, 2,600 took between 100 and 104.4 ms, with no stall measured. None was refused or wrong. On 14 cores without the race detector, the slowest took 28 ms.

## The second checker

It was a throwaway program that spoke raw RESP, and is not in the repository. Each of 24 writers wrote its keys in a fixed order, so a vector of 24 steps gave any session's true past. Readers took over writers' tokens and hopped between nodes and regions. Tokens were opaque, except in joining `WP.VIEW` replies. With tokens dropped, it reported thousands of wrong answers in 3 s.

The cluster was `waypoint dev --regions 3 --nodes 6`, with `waypoint bench --verify` beside it. In each round, every region could have a node or a zone killed, restarted, wiped, paused or cut off, for 0.3 to 13 s. A third of rounds also cut regions apart, one way or both. Eight rounds killed all 18 nodes. The next round began once every node was ready and safe to stop.

| run | length | beside it, operations a second | also | calls | fault actions | wrong or lost | slowest read on an unharmed node |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 90 s | 3,000 | | 749,752 | 109 | 0 | 94.4 ms |
| 2 | 180 s | 3,000 | a disk frozen 9 times | 1,368,100 | 256 | 0 | 97.5 ms |
| 3 | 120 s | 6,000, routed directly | `--sync=always`, a disk frozen 6 times | 855,574 | 181 | 0 | **105.2 ms** |
| 4 | 120 s | 10,000, routed directly | | 946,463 | 163 | 0 | 98.9 ms |

The benchmark had no wrong answer and no aborted booking in any run. Of its visibility probes, 90 were not seen within 3 s. Cuts lasted longer than that, but the probes were not matched to them one by one.

## The promises

| promise | verdict | evidence |
| --- | --- | --- |
| 1. An acknowledged write survives a crash | held | the suite; after each run, every node had every acknowledged write or a later one |
| 2. A read reflects its token's past | held | the suite; 3.9 million calls |
| 3. A read is never stale, and never aborts | held | the same; the only errors were `TRYAGAIN` and broken or silent connections |
| 3. A read waits at most 100 ms | **failed narrowly** | the crowd above; 2 of 1.6 million reads on unharmed nodes, both `TRYAGAIN` across a cut at one instant |
| 3. A node's fault refuses only its own clients, and a cut never refuses sessions that stay put | held | no such refusal in either checker |
| 4. Replicas converge within 1 s | held | 20 to 295 ms in the suite, with cuts of up to 120 s; 84 to 248 ms after 35 cuts with 24 contested keys |
| `WP.MGET` and joined `WP.VIEW`s are snapshots | held | 335,154 joins |
| `WP.UNORDERED` pairs each reply with its command | held | 178,401 replies came late |
| A session reads its own write at once on any node | held | 272,114 times |
| Plain commands are fresh in their region, and pipelined `SET`s appear in order | held | 84,867 reads; 17,168 runs seen part-way |
| A fill loses to a write that its miss did not see | held | the suite; 7,146 fills |
| A late copy of a write undoes nothing | held | the suite; 71,885 copies |
| A token is at most 128 bytes | held | the suite, with six regions |
| Wrong clocks, full memory, eviction, expiry, spoiled journals, a full disk, destroyed groups, bad input | held | the suite |
| An ID's window, 1,024 joined tokens, the limits on keys, values and reads, seven refused commands | held | tried once each, the limits from both sides |
| What survives a loss of power, with either `sync` | **not checked** | no power could be cut, and no test cuts it |
| Any promise on separate machines | **not checked** | none could be had; network namespaces on one kernel came nearest |
| Packet loss together with wide-area delay | not checked | no test has both |
| The backlog bound of promise 4, the speed figures, sizing for 3 TB | not checked | benchmarks or arithmetic, which no test asserts |
| Growing, draining, regions joining, key rotation under load, stock clients, the Node.js client | not checked here | left to their own tests |

Two things were not in the manual:

- **A disk that blocks silences its node**, reads included, even when it syncs in the background. The node behaves as if paused, harms no other, and returns by itself. No test in the repository blocks a disk.
- **`DBSIZE` counts expired keys until they are swept.** Three regions gave 34,555, 34,807 and 34,764, which looked like divergence. `SCAN` found the same 32,934 keys in each, with the same values, and about 90 s later `DBSIZE` agreed.

## Tests that were changed after failing

| change | as strict? |
| --- | --- |
| Links: time stops in the test of whole batches | Yes. The assertions are the same, and a ping can no longer hide a lost wake-up. |
| Client: a waiting read blocks nobody | Stricter: 0 ms in place of 5, and no hedge in place of three. |
| TLS: a 2 MB value shrunk to 40 KB | No. It is 2 MB again, and passed 8 of 8 runs with the race detector on two cores. |
| Suite: the foreign token, three emptied replicas, the longer cut before a loss | Yes, as they stand. The earlier forms were never committed. |
| Suite: a failed dial is timed, and the crowd's parsing is not | Yes. Each read now counts as long as its connection's last. |
| Suite: a token 5 s ahead may get `TRYAGAIN` | No, but it matches the protocol: only the far future gets `BADTOKEN`. Sent again later, such a write lands. |
| Simulator: agreement and final reads are judged at the deadline | Yes. That is the promise, and each answer is still checked. |
| Simulator: the last fill is judged at the deadline | Nearly. A fill that is lost before then is forgiven if a new one lands. |
| Simulator: `BADID` for an old ticket; a claim names its seat | Yes. |
| Simulator: no `LOST` is owed once time has turned back | No. The promise was narrowed, and the manual says so. |
| Simulator: the other direction of a one-way cut ends within 300 ms, not 1 s | **No.** The fault became milder after three seeds failed. If that direction lives longer, moving sessions may be refused beyond the cut's first second. The suite's one-way cuts pass. |

The simulator's delay for a token that crosses a cut link was not reread.
