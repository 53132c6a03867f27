# A restart's storm of handshakes

- About: handshakes when a machine returns
- State: current
- Commit: 31a0b3ff
- Test: `TestALargeCrowdOnAWipedNodeIsAnsweredInTime`

## The problem

On 60 machines, wiping one and moving 10,000 sessions onto it took its region's p99 to nine times the usual. The crowd is only 90,000 key reads, a fifth of one second of that region's load, so something multiplied it. The first guess had been the copies of shards.

One region shows the same: ten machines of four cores, 100 nodes with TLS, 3.3 million keys. A profile of the wiped machine's first 3 s gave 63% to TLS handshakes and under 10% to copies. A handshake costs each end about 0.9 ms there.

- A link, once opened for one forwarded request, was redialled for ever, ten times a second.
- A node that was still starting finished each handshake, declined, and was called again 100 ms later. That kept it from starting: 1.5 to 1.9 s, against 0.4.

## Options

Single runs at 800,000 operations a second, which is close to the slowest machines' peak.

| | refusals outside the crowd | worst second's booking p99, s | what the profile showed |
| --- | --- | --- | --- |
| as it was | 70, about 750 | 7.6, 5.9 | handshakes at the wiped machine |
| redial only on demand; leave a starting node alone for 1 s | 30,527, 10,039, 18,753 | 20, 11, 17 | 31% of every other machine's nodes in handshakes |
| and a starting node calls its whole region, one node every 20 ms, before it takes clients | 648 | 8.8 | no handshakes elsewhere |
| and a node waits out both ends' rounds before it takes a peer for silent | 39 | 7.1 | a quarter of the wiped machine in the benchmark's own handshakes |
| and the benchmark's poller keeps its connection after a refusal | 325 | 8.0 | the slowest generator was behind before the fault |

The second row is the lesson. With direct clients a node has five links. The crowd's clients fell back on other nodes, each of which then opened 94 links at once, and so the whole region built its mesh in the second that it could least afford to. The slow start had been hiding that, by spreading the crowd out.

## What was kept

All of the last row. Old servers (4fe9c32) and new (963c81e) then each had three wipes at 560,000 a second, with the same new generator. The first of each began late, and is left out but for its refusals: 81,169 and 2,780.

| | old | new |
| --- | --- | --- |
| booking p99 before the wipe, s | 0.8 to 1.0 | 0.7 to 1.0 |
| worst second | 6.2, 5.2 | 3.3, 2.3 |
| the same, on the other nine machines | 2.8, 2.2 | 1.9, 2.3 |
| the crowd's slowest read, s | 1.8, 1.9 | 1.1, 0.9 |
| refusals outside the crowd | 450, 449 | 166, 0 |
| refusals in the crowd | 1,327, 900 | 1,435, 2,611 |

So the storm is about halved, and the targets of 100 ms and twice the p99 are still missed. What is left is packets: the crowd enters through nodes that must forward nearly everything, over 66 links each, so few requests share one.

## The price

A node has a link to every node of its region, where one with only direct clients had five. Any load with failures in it ended at the full mesh anyway. Idle links now ping every 10 s in place of 2, and only a link in use gets a standby connection. A node of a region of 100 takes clients 2 s after its journal is read; its seats serve other nodes meanwhile.

"On demand" at first meant until the link came up, so one ping to a dead node had it called ten times a second for ever. The fault suite showed that when a kill fell within a founding's canvass. A wish for a link now lapses after 3 s. `CLUSTER SLOTS` had judged a node by its link, and so showed a dead one as up wherever nobody was calling it. It now takes any node without a working link for down, and calls it: to be wrongly down for one answer costs a client less than to be wrongly up.

Cheaper handshakes were not tried. Dropping the post-quantum key exchange would save about a fifth, and a restarted node has no session to resume.

## On three cores

Three nodes and the test shared three cores of a busy machine. Sessions wrote while one node was down, and all read on it as soon as it was back, wiped, with 40 MB to copy. Each cell has two runs, and gives the time of the last answer.

| sessions | wiped, ms | with no fault, ms |
| --- | --- | --- |
| 5,000 | 34, 23 | |
| 10,000 | 49, 47 | 12, 20 |
| 40,000 | 157, 162 | 63, 60 |

Nothing was refused or wrong. The time grows with the crowd, by 4 to 5 µs a session, which fits the cost of forwarding and not a storm of repairs. No fix was tried: only more processors, or refusing the crowd, would bound it. `TestALargeCrowdOnAWipedNodeIsAnsweredInTime` is expected to fail, behind `-long`. The refusals on 60 machines were not reproduced.
