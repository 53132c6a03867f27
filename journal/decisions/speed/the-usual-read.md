# A short path for the usual read

- About: reads go in frames of small items, past the machinery of other calls
- State: current
- Test: `TestUsualReadsLeaveASilentReplicaAsSoonAsOthersDo`

## The problem

At a58caa59 a forwarded `WP.GET` ran 350 functions in 142 files, and 44% of its statements were in the codec. Each key was a command with its own token, a 2,240-byte `Op`, a 664-byte request and a reply. Ten of every eleven operations are reads. On sixty machines, nodes and relays spent 2.7 times what the bare cluster does. There were three routes, each with its own checks: `ReadLocally`, the brief `Op` and the full one.

## The first prototype

It had frames, a ring of calls and `WP.EACH`. Five one-core machines of four nodes, fixed rounds of 12 ms, medians of three profiles, in µs a key:

| | before | frames | relays answer from the stores |
| --- | --- | --- | --- |
| parse command and token | 1.6 | 0.8 | 0.7 |
| start the call | 0.9 | 0.3 | 0.2 |
| links and codec | 1.4 | 0.5 | 0.6 |
| look the key up | 1.6 | 1.4 | 2.1 |
| take the answer | 0.8 | 0.5 | 0.4 |
| encode the reply | 1.1 | 0.5 | 0.4 |
| whole nodes | 10.3 | 7.5 | 5.6 |
| relay | 1.8 | 2.1 | 4.2 |

Its steps, with the real workload at 110,000 a second. Rows are cumulative, in µs of nodes for an operation:

| change | three runs |
| --- | --- |
| none (the first two met a slower machine) | 16.4, 16.8, 13.6 |
| one command for a `GetEach` | 15.0, 17.6, 16.8 |
| frames, on the links | 12.8, 12.0, 12.9 |
| frames past the links, answered together | 11.5, 11.3, 10.0 |
| prefetching calls and rings | 10.7, 10.9, 10.3 |
| relays answer | 11.0, 9.4, 10.8, and 2.7 more in the relay |

One command alone saved the nodes nothing, and 2 µs in the generator. Whole calls lengthened the client's rounds, and a booking by a sixth, until `+LATER` was sent early. Relays that answer saved a round and no CPU, and sent 70% more packets, so they were dropped.

## What was built, and why it differs

| question | the prototype | now | why |
| --- | --- | --- | --- |
| How do frames travel? | past the links, unnumbered | on the links, and still answered together | Dictionaries, mixed prefixes and scopes rely on a link's order. The prototype had to leave out packed values and scopes, and to carry a digest of the prefixes. |
| What if a call is overdue? | it begins again | it becomes an `Op` whose requests are already out | The prototype noticed silence after 16 ms and three rounds, had its own patience, and threw late answers away. |
| Which tokens? | each check of the gateway in turn | one test: the past lies within the floor | That implies no wait for arrival, no stranding and no retired region's loss. |
| Where do values go? | a second form of result | the same `Result` | Every command then takes the path, with no case in the server. |
| Local reads? | `ReadLocally` | `usual.Reader`, with the same summary | It takes a replica's standing once for a run, and not for each key. |

The two parts of the prototype's fourth step were never measured apart. So the cost of staying on the links is known only from a profile: on sixty machines `Links.Send` and the acknowledgements took about 3% of the nodes, replication's batches included.

**Plain reads.** A pipeline of `GET`s took two rounds: one to learn what the region had acknowledged, and a snapshot. Now the first brings the values, and each replica says what past its answer reflects. If all reflect every answer's past, they are a snapshot already. Runs of over 16 keys still take two rounds.

**Whether a key has a value** was decided in three places, and a listing's copy ignored the values that a loss hides. `readrule.Sight` now decides for all three. The search for a vacant prefix keeps its own test, since a hidden value still takes room.

## What it gained

The aims were 100 functions for a forwarded read, and a cost near the bare cluster's. **Both were missed.** By coverage, on six nodes, a pipelined, forwarded `WP.GET` runs:

| | a58caa59 | now |
| --- | --- | --- |
| functions | 349 | 289 |
| statements | 2,388 | 1,450 |
| of them, in `wire` | 1,020 | 36 |
| in `gateway`, `node` and `usual` | 407 | 434 |
| in `server` | 229 | 234 |
| in `table` and `mvcc`, with prefetching | 207 | 279 |

The saving is all in the codec. Most functions left are in `server` (58), `usual` (50), `mvcc` (35), `gateway` (29) and `table` (28).

These compare dd6ec207 with this change alone, without PGO, in alternating turns on a quiet machine. The first four rows are of five machines of ten nodes, at 365,000 operations a second, with no wrong answer:

| | before | after |
| --- | --- | --- |
| nodes, µs an operation | 21.3, 22.5, 22.2 | 18.6, 20.1, 19.9 |
| relay | 2.3 to 2.4 | 2.4 to 2.5 |
| generator | 11.3, 10.9, 10.8 | 9.4, 10.3, 10.1 |
| booking, p50/p99 in ms | 171/295, 170/279, 166/279 | 133/219, 145/239, 139/233 |
| `bench/cores.sh`, thousands of reads a second, one core | 377, 446, 440 | 423, 469, 365 |
| four cores | 1,530, 1,770, 1,620 | 1,660, 1,520, 1,720 |

So the nodes save about 11%, at most half of what the prototype did. One node still scales, and is no faster. On a noisy machine, a plain `GET` on six nodes went from 16.8, 14.9 and 12.9 µs to 12.7, 10.1 and 9.8 when 16 deep, and from 105, 94 and 87 to 98, 83 and 78 unpipelined. Gathering answers, shortening frames and an index of node names were within the noise: about 2% by profile, and 7% fewer bytes between machines.

Sessions whose token has crossed a restart, or has an old era or a bypass, take the long path, even for a local read.

## Checks

The simulator turns the path off in 15% of its rough schedules. It judges `WP.EACH` as parallel reads. `go run ./internal/lab/sim/cmd/mutants reads` lays 23 flaws over the path, and the simulator has caught 21. A property test catches `crowdNotJudged`. Three of the 21 survived until stories were written for them. `pastLeftOut` survived one run of 800 schedules, and was caught in another. The last, `anyEra`, survived the simulator, and only a unit test catches it.

**The prototype's seed 831** said that an `Expire` gave its deadline to a later fill. That was the oracle's mistake. A change of TTL holds for every fill whose miss did not see its target. To tell which those were, the oracle raised the miss's cut by the session's recent writes of other keys, which a read does not fold. It now uses the cut.

**Two stories passed only by their seeds.** Any change of timing made them fail, and so did other seeds at a58caa59:

- In at least one seed of ten, a plain read missed a decision that its region had just been told of. A node that had just started had no floor, and took that for one that had stalled, so it did not wait or announce. It now waits during its first two seconds.
- In 11 of 150, the story of a finished atomic write took a peer's repair for a second write. It now looks at each message's origin.
