# Moving seats: a target, and steps toward it

- About: moving replicas step by step
- State: current
- Commit: f88ebe54

## The problem

Nodes sit in trios, so that each has two local peers however large the region is. Deaths, drains and new nodes should keep that shape, move as little as they can, and move one seat of a group at a time. Taking a shard to a new trio is then three moves, and between them the group belongs to no trio.

## Options

1. **Compute the ideal placement from the member list, and walk toward it.** Simple, but with six nodes and one dead the ideal is one trio and two spares: the two healthy partners of the dead node would give up everything. Rejected on paper.
2. **Apply local rules to the seats as they are.** A half-moved group looks like a broken trio, and the rule that mends trios would undo the move. Rejected on paper.
3. **Keep a target in the council's State.** Local rules edit the target, which is always in whole trios, and a second function steps the real seats toward it. Chosen. A new leader carries on from the same target.

The rules are three. A leaving node's seats go to a spare, or else by load. An idle node relieves nodes that sit in several trios, where that lowers the sum of squared loads most; taking over a whole trio's seat gains nothing by that measure, so healthy trios are never touched. Idle nodes in three zones form a trio and take whole shards from the busiest.

## What it moves

From the planner's tests, `go test ./internal/control/plan -v`:

| change | seats moved | least possible | afterwards |
| --- | --- | --- | --- |
| 6 to 12 nodes, 64 shards | 96 | 96 | 4 trios |
| back to 6, drained together | 96 | 96 | 2 trios |
| back to 6, drained one by one | 111 | 96 | 2 trios |
| 10 of 100 nodes die, 256 shards | 76 | 76 | 60 distinct trios; at most 10 seats on a node, against a mean of 8.5 |
| those 10 return | 68 | | 33 trios; at most 8 seats |

## Two exceptions

**Two moves in one group.** A newcomer needs both other seats active. If one of them dies for good meanwhile, the move waits for the dead seat, and by the rule of one move at a time the dead seat's repair waits for the move. Abandoning the move does not help, as that is a claim too. So a repair may begin beside a move that is stuck, provided that the two other seats are served.

**Memory.** The first rule was to give nothing to a node over 75% of its limit. A node at 50% would then have taken eight seats at once and passed 80%, where every region's writers get `OOM`: one lost copy would have become an outage. The planner now estimates a seat from its holders' memory, and leaves a group at two copies if no node has room.

## Former holders

We assumed that a move was over once the new holder served. Then a test of growth, on two busy cores with a slow disk and no fault at all, gave 26 stale reads. Each node wrote a map to disk before it acted on it, and some writes took 3 s. Our reading of the code is that all three seats of a group moved on meanwhile, and that the three former holders, fenced but still with the old map, found each other and refounded the group from old data.

Maps now reach the data path before the disk. And no further seat of a group moves while a living node reports a seat that the map has taken from it. The data path has a guard of its own: a group does not refound while a seat knows of a grant above its map's, nor before most of the region has [borne out that map](../checking/simulator.md#former-holders-that-all-lose-their-disks).

Grants first rose seat by seat. The simulator found that a node's late report on a seat that it had left could then pass for one on another seat of the same group, which it had not yet copied. They now rise across the group.

## Not stampeding

A lost machine, 10 nodes of 100, must be rebuilt, and a lost zone should not be. Both are a whole failure domain, so counting domains cannot tell them apart. We count nodes: when over two and over a fifth of the region are silent, rebuilding waits ten times as long. It is a wait and not a ban, because a region of four zones that has lost one for good is better off with three copies.

## Growth on few cores

On five cores, growing from 6 to 12 nodes at 15,000 operations a second took booking p99 from about 20 ms to 240 ms and more. We suspected the handover of seats, and a regression since e82326e, where one run had given 150 ms.

All runs are of `go test ./test/membership -v -run Grow -args -rate 15000 -keys 100000 -calm 5s` at 0b98a52, with throwaway patches. A figure is the worst window of one run. Up to four runs went on at once, on separate cores of one virtual machine, which may have added to the figures for 5 and 8 cores. The 16-core runs had the machine nearly to themselves, and one had `-calm 10s`.

| cores | variant | booking p99 in the story, ms |
| --- | --- | --- |
| 16 | as it is | 24, 27, 29 (before: 17, 14, 17) |
| 8 | as it is | 75 |
| 5 | as it is, two of them with added logging | 214, 221, 240, 253, 264, 268 (before: 18 to 33) |
| 5 | e82326e | 177, 240 |
| 5 | already grown, and nothing moves | 37, 96 |
| 5 + 5 | the six newcomers on cores of their own | 100, 124 |
| 5 | nodes keep no rounds | 178, 253 |
| 5 | nodes' rounds are at most 2 ms | 137 |
| 5 | the client keeps no rounds | 237, 320 |
| 5 | neither keeps rounds | 156 |
| 5 | no huge pages | 197, 222 |
| 5 | the client reads the map five times a second | 240 |
| 5 | the slowest rate of copies is a quarter | 208, and the moves take 16 and 31 s |

Only cores cure it. The same handovers cost about 10 ms on 16 cores, so fencing and dialling do not explain 200. No call is stuck: in the worst seconds the slowest read takes about 50 to 70 ms and a booking 300, as a sum of slow calls. Clients of the other region, where nothing moves, queue as long as those of the growing one, up to 12 ms a call. The profile is flat.

The worst seconds come about 3 s apart. We take those for the waves in which seats finish and the next copies begin, but did not match them to the moves.

Wrong guesses:

- **A regression.** e82326e is about as slow. Its moves took 3.3 and 1.4 s, against 12 and 9 to 17 s now, so fewer bookings met them: its median was 18 ms, against 36 to 73. It had no refusals.
- **A machine with idle time is not starved.** The five cores were 16 to 45% idle in the slow seconds, and nodes still waited long enough for rounds of up to 6 ms.
- **Huge pages.** First touches of the Go heap by copies do show in the profile, in bursts. Without huge pages the p99 is much the same.
- **Slower copies.** They prolong the harm, and hardly lessen it.

We changed nothing. Shorter rounds gave the best figure, but in one run, still eight times the p99 before, and rounds are tuned for far larger clusters. The refusals, 0 to 5 a run here, all came in windows that overlapped the shrinking. Runs that logged their text had none, so their cause is open.
