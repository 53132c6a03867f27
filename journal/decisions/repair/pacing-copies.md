# Copies that follow the load

- About: copies that follow the load
- State: current, but its credits are replaced by [a-share-for-repair](a-share-for-repair.md)
- Commit: 1bc360a3

## The problem

A copier asked for a flat 128 MiB a second. The peers of a wiped node sent 20 to 37 MB a second against 0.6 before, and a joining region tripled the p99 of bookings. With the race detector on two cores, the last of 5,000 reads on a wiped node took 113 to 149 ms (four runs, some beside other tests).

## The design

Only the source knows its load, and how many are copying from it. It holds each request until it has credit, for at most half a second, so the wire did not change. The rate falls with the cube of its idleness, from 128 MiB a second to half of its earlier traffic. A slow copy leaves a group a seat short for longer, so the slowest rate doubles every two minutes.

## What was tried

`waypoint bench --routing direct --fault 'at=6s wipe us-east-1' --crowd 'at=6s 1000 us-east-1'`, with all nodes and the load on four shared cores. One run each.

| pacing | regions × nodes, rate, data | the two peers' MB/s, before → during | copy took | booking p99, before → in the 5 s around | slowest crowd read |
| --- | --- | --- | --- | --- | --- |
| 60% of current traffic, at least 4 MiB/s | 3 × 3, 45,000, 220 MB | 1.3 → 12 and 5 | 30 s | 13 → 18 ms | 14 ms |
| 50% of earlier traffic, at least 2 MiB/s; one seat at a time; reads shared | 3 × 3, 90,000, 220 MB | 2.3 → 11 and 9 | 69 s | 18 → 46 ms | 28 ms |
| the same | 6 × 3, 60,000, 110 MB | 2.0 → 7 and 6.5, with bursts to 18 | 17 s | 32 → 45 ms | 24 ms |

- **We guessed that the copy was the traffic.** Once it is paced, forwarded reads are as much or more. They all went to one peer, and are now shared. They also raised the "ordinary" traffic that the pace was drawn from, so that is now frozen when copying begins.
- **Every copy under way carries its shard's new writes.** Eight at once carry all of the node's, which at the target load is more than the budget. So a joining seat waits for its turn with its source.
- **The bursts** we put down to a source near the line between busy and idle. That was 4,000 operations a second, and is now 2,000.
- **The peers' traffic still more than doubles at these loads**, where the floor alone equals it. For a peer that sends 5 MB a second, arithmetic gives 1.8 times. That was not measured.

The crowd test's last read now takes 19 to 55 ms (14 runs). [Reading links in a crowd](../speed/crowds-and-crafted-input.md) changed in between, too.

## A joining region

`go test ./test/membership -run Third -v -args -rate 15000 -keys 100000 -calm 8s`, on four cores whose calm p99 drifted between 11 and 24 ms.

| pacing | took | p99, calm → worst 8 s |
| --- | --- | --- |
| flat | 6.3 s | 24 → 90 ms |
| as for a neighbour | 75 s | 11 → 16 ms at first, and 60 ms at the end |
| **four times that** | 14.0, 12.6 and 15.2 s | 22 → 54, 20 → 21 and 18 → 27 ms |

## The speeds

| the source | gives, to all its copiers together |
| --- | --- |
| is idle | 128 MiB a second |
| serves 500 operations a second | about 54 MiB |
| serves 2,000 or more, or is short of CPU | half of what it sent its peers before, and at least 2 MiB; four times that to another region |
| has been giving for 2 minutes | twice as much as that, and so on every 2 minutes, up to 128 MiB |
