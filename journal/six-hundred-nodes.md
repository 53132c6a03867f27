# Six hundred nodes on forty-eight machines

The figures are in `docs/scale.md`. This is what they taught.

## What ran out first

The guess was bytes between regions. It was packets, and before any load: idle, the 600 nodes used 18 to 46% of their machines, and at 100,000 operations a second the machines were 99% busy. At 150,000 the servers took 51 cores, and at 750,000 only 64. Most of the cost is fixed: each node's heartbeats and streams, twelve to seventeen nodes to four cores, and a user-space network that charges for every packet again.

## Options tried

| change, at 500,000 operations a second | server cores | booking p50 / p99, ms |
| --- | --- | --- |
| 600 nodes | 62 | 397 / 2,640 |
| the same with a 12 ms heartbeat and 24 ms streams (11 nodes down) | 59 | 270 / 2,790 |
| two nodes on each machine, 94 in all, and a twentieth of the keys | 29 | 58 / 116 |

Slower heartbeats were the obvious cure and bought almost nothing, so they were not kept. Fewer nodes tripled the load that held. That points at the number of links more than at the rate of any one: with 33 trios, each generator's traffic is spread over 33 connections, and nearly every packet carries one operation. The same shows between 18 and 47 machines, where throughput per machine halved as trios per region went from 2 to about 5.

## Not tried

- One connection between each pair of machines, shared by their nodes.
- Clients that send everything to a node on their own machine, which forwards in large batches.
- Back-pressure from other regions. The first bulk load had about 49,000 writes in flight. Planes fell behind, looked silent, and were probably repaired from peers and relays as well, which adds traffic just when there is no room: 560,000 keys took 3.2 GiB in the smallest region. Refusing writes when a far region lags would also refuse them while a partition heals, so it needs a signal that tells the two apart.

## What held

Starting took 7 s where a minute was allowed, and 589 nodes restarted from their journals at once with no command beyond starting them. No answer was wrong in over 250 million operations, through overload, a power loss and a destroyed machine.
