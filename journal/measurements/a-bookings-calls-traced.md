# A booking's calls, traced on sixty machines

- About: every call and wait of typical and slow bookings at the peak, and why roaming made them slower
- State: current
- Commit: bebc17bb
- Test: `TestATraceHasEveryHopOfItsBookings`

## The questions

1. Does a booking make any crossing, or wait for anything, that it could do without?
2. Why did `--roam` slow our typical booking by 65%, and the bare cluster's by 5%? We suspected waits for tokens at replicas, hedges, and cold routes.

**All three guesses were wrong.** Waits for tokens are under 1% of a booking, with or without roaming, and one booking in a hundred has a call sent twice.

## Method

`waypoint bench --trace 16` records each call of one booking in 16, and `bench/fleet/calls.py` prints the tables. The sixty machines ran 4.4 million operations a second for 12 s: twice plain and twice roaming, in turn. The bare cluster then ran each once. Hosts took 0.16 to 0.19 cores of the mean machine, and 0.24 to 0.29 for the bare one. The tables have our second pair. The first had the same medians, and a roaming p99 of 6,488 ms against 5,145.

## Where a booking's time goes

Times are ms. A call *begins late* when its generator has no processor for it, or its handoff is slow, and that counts against the cache.

| the mean of | in all | reads | writes | began late | waits for tokens | calls resent | on its worst host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ours: all | 729 | 12.9 in 470 | 4.9 in 230 | 29 | 4 | 0.01 | 719 |
| ours: the middle tenth | 620 | 13.3 in 401 | 5.0 in 203 | 16 | 3 | 0.00 | 609 |
| ours: the slowest 1% | 3,390 | 13.8 in 2,161 | 5.4 in 874 | 356 | 6 | 0.02 | 3,381 |
| roaming: all | 1,203 | 12.9 in 654 | 4.9 in 298 | 252 | 4 | 0.01 | 556 |
| roaming: the middle tenth | 913 | 13.2 in 585 | 4.9 in 269 | 59 | 4 | 0.01 | 292 |
| roaming: the slowest 1% | 6,506 | 14.5 in 1,747 | 5.6 in 845 | 3,914 | 2 | 0.01 | 5,578 |
| bare: all | 502 | 12.9 in 315 | 4.9 in 180 | 7 | 0 | 0.00 | 495 |
| bare: the middle tenth | 455 | 13.3 in 286 | 4.9 in 166 | 3 | 0 | 0.00 | 449 |
| bare: the slowest 1% | 1,661 | 14.4 in 1,074 | 5.9 in 515 | 73 | 0 | 0.00 | 1,658 |
| bare, roaming: all | 646 | 12.9 in 399 | 4.9 in 215 | 32 | 0 | 0.00 | 223 |
| bare, roaming: the middle tenth | 572 | 13.4 in 355 | 5.0 in 196 | 20 | 0 | 0.00 | 176 |
| bare, roaming: the slowest 1% | 1,899 | 15.3 in 1,060 | 6.6 in 649 | 190 | 0 | 0.00 | 1,017 |

A read crosses between nodes twice, and a write three times. So a booking has 40 such crossings in a row, and 36 between its client and a node. A slow booking has hardly more than a typical one. **Each of its crossings is slow, because its own machine is.**

Here are three bookings, hop by hop. A sum is a late beginning and the call itself, and a wait for the token is in brackets.

| the median, on host 7 | 620 | the one at 99%, on host 46 | 2,594 | the one at 99% with `--roam` | 5,289 |
| --- | --- | --- | --- | --- | --- |
| 1. read of 4 | 1 + 28 | 1. read of 3 | 270 + 108 | 1. read of 3 on 57 | 31 |
| 1. write | 27 | 1. write | 129 | 1. write on 57 | 48 |
| 2. read of 4 | 2 + 28 | 2. read of 4 | 22 + 226 | 2. snapshot of 4 on 55 | 1847 + 225 (78) |
| 3. read of 4 | 1 + 29 | 2. write | 54 | 3. read of 5 on 56 | 5 + 61 |
| 3. write | 35 | 2. read of 1 | 159 | 4. read of 3 on 55 | 1303 + 189 |
| 3. read of 1 | 23 | 3. read of 7 | 15 + 37 | 4. write on 55 | 511 |
| 4. read of 6 | 51 | 4. read of 5 | 279 | 4. read of 1 on 55 | 416 |
| 5. read of 6 | 3 + 42 | 5. read of 4 | 20 + 216 | 5. read of 5 on 52 | 85 + 52 |
| 5. write | 31 | 6. read of 5 | 37 + 154 | 6. read of 5 on 50 | 3 + 37 |
| 6. snapshot of 3 | 38 | 7. read of 5 | 52 | 7. read of 4 on 52 | 6 + 45 |
| 7. read of 5 | 42 | 8. read of 4 | 3 + 92 | 8. snapshot of 5 on 51 | 24 + 96 |
| 8. snapshot of 5 | 26 | 9. snapshot of 6 | 9 + 97 | 9. snapshot of 4 on 52 | 39 |
| 9. read of 4 | 17 | 10. read of 4 | 39 + 114 | 10. read of 5 on 51 | 2 + 106 |
| 10. snapshot of 6 | 26 | 10. write | 195 | 11. read of 3 on 52 | 35 |
| 10. write | 21 | 11. read of 4 | 38 + 228 | 12. read of 4 on 58 | 34 |
| 11. read of 6 | 29 | | | 13. read of 4 on 54 | 31 |
| 12. read of 5 | 4 + 28 | | | 13. write on 54 | 22 |
| 13. read of 5 | 25 | | | 14. read of 5 on 58 | 2 + 33 |
| 13. write | 33 | | | | |
| 14. read of 6 | 3 + 28 | | | | |

## The waits that were suspected

| suspect | found |
| --- | --- |
| A read straight after the session's own write waits for another replica to learn of the commit. | Four of 14,874 such reads waited. |
| A wait for a token lasts until a tick. | 0.4% of reads and 3% of snapshots waited, for about 25 ms. In all that is 4 ms of a booking's 729. |
| A read waits for the slowest of its keys' replicas. | One key took 31 ms on average, three 36 and six 39. |
| A write's third crossing. | A write took 48 ms. [Two crossings](../decisions/speed/peers-vouch-for-a-write.md#what-one-round-trip-could-gain) would take at most 8% off a booking. |

Nodes' own timers split a read's mean between the node and its client. The latter has the client's round, the node's wait for its own, and every wait of the generator for a processor.

| machines, by their reads | a read: in the nodes | around them | with `--roam` |
| --- | --- | --- | --- |
| the quickest ten | 17 | 5 | 20 and 7 |
| the fourth ten | 23 | 9 | 28 and 14 |
| the slowest ten | 42 | 31 | 45 and 69 |

## Why roaming was slower

The typical booking went from 618 ms to 909 and 930, and the bare cluster's from 455 to 573. So it was 49% against 26%. The earlier 65% and 5% had compared runs in which hosts took different shares. For each million reads, nodes counted about as many hedges, waits and repairs in both.

1. **The generators' own handoffs filled the machines.** Each wrote to nine neighbours every 10 ms. That added 850 packets a second to 5,100, and 1 µs to an operation's 8.3, and left 0.62 idle cores of 0.73. This near the limit, that made every call a third slower. The bare cluster had twice the room.
2. **A booking that visits many machines gets their mean,** which was 729 ms where the median was 618.
3. **A starved machine cannot turn its guests away.** Alone, it refuses new sessions until it keeps up. But it gets a tenth of its region's hops whatever it does, and they are under way. One that lost 1.9 cores began them 819 ms late on average. The slowest 1% of bookings spent 86% of their time on one host.

The first is the benchmark's own waste, and is [mended](../decisions/checking/cheaper-handoffs.md). The third is what a balancer that knows nothing of load would do to real services.
