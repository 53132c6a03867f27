# Reads of a hot key share an ask

- About: reads of one key that meet in a frame share it, and a window bounds the frames
- State: current
- Test: `TestUsualReadsOfAHotKeyCostFewAsksHoweverSlowItsReplicas`

## The problem

At a58caa59, one key read 400,000 times a second raised other bookings' p99 tenfold, and aborted 268 of 860. Its three replicas shared a core with two busy loops. At 200,000 nothing was aborted. Beyond that they looked silent, nodes hedged over a million times, and only 22,000 hot reads a second succeeded. On 600 nodes, a key with half of the reads raised the aborts from 46 to 2,533.

## Options

| option | result |
| --- | --- |
| [Copies of hot keys](../../decisions/protocol/hot-key-copies.md) at entry nodes | Rejected earlier, for what it costs in visibility. |
| At most 32 calls of a slot under way | Bystanders were safe, but only 29,000 hot reads a second were served. |
| Convoys: from eight reads of a key under way, one request for all, four at once, for 100 ms. A latecomer may join one that left up to 4 ms ago. | 397,000 served, and 0.43 and 1.2 times the control's p99. On 600 nodes, 23 aborts. It had four constants, did not help snapshots, loads or pipelined `GET`s, and gave riders each other's times after a miss. |
| One ask of a key under way at a time | Not built. The busiest keys of an ordinary workload meet in every round, and would wait a second trip. |
| **Reads share what has not left, and a node has at most 16 frames under way to a replica** | Chosen. |

The last has no threshold of heat and no timer. A node that works in rounds sends a key at most twice in a frame. One that flushes at every input is held back by the window, by as much as the replica is slow. Plain reads need no case of their own, since nobody joins an ask that has left.

A shared ask must not pass one session's claims to another. So it asks at the node's floor, and is answered as for a new session. It carries the riders' earliest times, so that the replica can tell that it would refuse none of them.

## Results

The same case, at 400,000 hot reads a second, on a noisy machine. No booking was aborted, and no answer was wrong. Nodes hedged from 39 to 424 times. 96% of the reads shared an ask, and a replica used about 4% of a core.

| hot reads served a second | bystanders' p99, against the control | their p50 in ms, and the control's |
| --- | --- | --- |
| 399,000 | 1.39 times | 590, 172 |
| 361,000, with 20 refusals (the host took 19% of the CPU) | 1.33 | 881, 222 |
| 400,000 | 1.48 | 358, 169 |

So bystanders' median is still two to four times the control's. The cause was not found, though the control carries half the load. With plain `GET`s the ratio was 1.69 and nothing was aborted, but only 28,000 a second were served: each of 15 connections has one run of at most 128 under way.

## What went wrong on the way

A story with 20 ms of lag on every replica found three ways back to the flood. In each, 4,000 reads made from 2,000 to 11,000 asks.

1. **Silent replicas were left to the long path.** Once all three looked silent, nothing was shared. And a call that was hedged gave its place in the window back. Now only an answer does.
2. **Two keys pushed each other out** of the small table that finds repeats, for ever. Now most calls leave an occupied slot alone.
3. **No two snapshots had the same view,** on a node without replicas, whose floor follows its clock. Views now move in steps of 4 ms.

Riders were also going to be hedged one by one, which is the flood again. A crowd is hedged as one, and a rider whose time has run out asks nobody.

## Direct routing

A direct client sends a key's reads straight to its replicas, where no node can merge them. So the Go client sends a key to its nearest server while that has over 16 reads, and over a quarter of its calls, under way. A fixed count would have diverted the busiest keys of any deep pipeline. This has a unit test, and was not measured on a cluster. Stock cluster clients cannot be helped.

## What is left

- Many keys of one hash tag share frames, but not asks. They have [a window](a-window-for-a-hot-tag.md).
- Riders ask for themselves if the key has an open atomic write, or if they are loads and it is missing.
- A snapshot whose frame is held back until the horizon has passed its view is taken again alone.
- A node cannot tell that a caller has given up. It drops only the asks whose calls it has itself ended.
