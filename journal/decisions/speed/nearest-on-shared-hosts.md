# The nearest server, with many nodes on a host

- About: forwarding with many nodes on a machine
- State: replaced by [one-link-for-a-machine](one-link-for-a-machine.md)
- Commit: 691504f4

## The problem

With ten nodes on each machine, nearest routing collapsed at a third of the load that direct routing held. Forwarding stays within a region, so one region shows it: 100 nodes on ten four-core virtual machines, with TLS, a million keys and a generator on each. Larkspur's share for a region is 733,000 operations a second. Every figure is one run of 5 or 6 s, on one set of machines that drifted. Cells are booking p50 / p99 in ms.

| | 200,000 a second | 400,000 | 733,000 |
| --- | --- | --- | --- |
| direct | | 326 / 799 | 352 / 668 |
| nearest | 668 / 1,360, and 754 / 1,901 | 681 aborted already at 300,000 | 254,000 done |
| nearest, one node on each machine | | 200 / 3,801 | 672,000 done |

## Options, at 400,000 a second

| | booking | refusals | hedges | messages a node sends a second |
| --- | --- | --- | --- | --- |
| nodes relay through one gateway on their host | 139,000 done | 1,395,000 | 2,006,000 | 2,243 |
| through a gateway for each far host | 104,000 done | 1,310,000 | 1,948,000 | 2,186 |
| through a gateway at each end: one link between two hosts | 49,000 done | 1,849,000 | 2,303,000 | 2,178 |
| no hedge before 70 ms | 967 / 2,523 | 32,000 | 20,000 | 2,568 |
| that, and one gateway | 889 / 2,933 | 166,000 | 18,000 | 1,778 |
| that, two gateways, and rounds fixed at 4 ms | 651 / 1,573 | 12,000 | 4,400 | 1,751 |
| the same at 2 ms | 135,000 done | 1,236,000 | 199,000 | 1,566 |
| the client divides the replica sets among its host's nodes | 721 / 1,458 | 5,500 | 74,000 | 817 |
| that, and no hedge before 70 ms | 643 / 1,221 | 3,500 | 980 | 780 |
| that division, and a debt for hedges | 1,081 / 4,686 | 103,000 | 220,000 | 1,799 |
| **that division, and no hedge before three times the mean trip** | 590 / 1,475, and 926 / 4,456 | 2,900 and 64,000 | 9,900 and 50,000 | 925 and 1,639 |

A relay wrapped requests and replies in a frame with their path. Only a request's first copy was relayed, so a paused gateway could hold up nobody. It worked, and lost: each process on the way costs a round, and five rounds pass the time at which a request is hedged. At its best it only tied with a change of 40 lines in the client, and it needed rounds of just the right length. It was dropped.

## What was kept

- **The Go client treated the nearest machine as one server** ([no longer](../clients/go-client-silence.md)). A replica there takes its own keys, and the other replica sets are dealt out. No hop is added, and a machine has one flow for each far replica set. Snapshots are joined in the client, as with direct routing. Stock clients and the other two do not gain.
- **A node hedges only what is unusually slow.** When every trip takes 30 ms, a limit of 20 or 40 takes sound replicas for silent. Each copy goes over a link that was idle, in a packet of its own, and so slows the rest.

Together they held 300,000 a second in four runs of four with no abort, at 502 to 569 / 950 to 1,548 ms, two of those with a node paused. Each had 17 to 3,343 refusals, which retries cured. That is half as much load again, at a lower median. **It is far from 733,000**, and 400,000 held in only one run of two.

A second, slower set of machines gave less. [Scale](../../measurements/figures-on-sixty-machines.md#the-nearest-server) has those runs, in turn with 4eca8de.

## Wrong guesses

- That the number of flows was the whole cause. Hedges alone turned a slow cluster into one that did a third of its load.
- That a hop within a host is nearly free. At 400,000 a second the nodes spent 23 µs on an operation that came direct, 30 with one hop more, and 37 with three.

## What is left

Ten processes on four cores pay for every wake-up ten times. One node on each machine did 672,000 a second, and was then held by its one lock. A node that uses every core is the way on, and not more routing.
