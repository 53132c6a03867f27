# A kill at the peak, on sixty machines

- About: why a machine's death at 4.4 million operations a second aborts bookings, and where nodes spend their time
- State: fixed
- Commit: 1ffc78c8

## The questions

The stand-in has one region and steady cores, so these need all sixty machines.

1. Which groups stop answering when a machine dies at the peak, and what do their nodes do meanwhile?
2. Which nodes hedge, repair and turn sessions away in a healthy minute?
3. Function by function, what do our nodes spend that the bare ones do not?

## Method

It is that of [the short path's runs](the-short-path-on-sixty-machines.md#method), but each run was made once, for 20 or 30 s, with a profile of every machine. Every node's metrics were read before and after, and every 3 s around the kill.

| 4.4 million a second offered | millions done | booking p50 / p99, ms | turned away | aborted | µs of nodes; relay; generator |
| --- | --- | --- | --- | --- | --- |
| healthy | 4.06 | 799 / 3,326 | 8.0% | 0 | 20.9; 3.3; 8.1 |
| a machine is killed after 10 s | 3.93 | 934 / 5,112 | 10.7% | 2,400 | 22.1; 3.3; 8.3 |
| the bare cluster | 4.30 | 692 / 3,129 | 2.4% | 0 | 8.5; 3.3; 9.5 |

No answer of ours was wrong.

## The kill

**The crash itself is survived, and the collapse comes 9 s later.** In the five seconds around it, the p99 was 2,589 ms and nothing was aborted. Errors then rose gently, jumped tenfold, and stayed there until the load ended.

- The sampled errors named two groups. Each had lost a replica, and had another on the region's slowest machine, which lost half a core to its host.
- In one of them, the third replica was on a healthy machine. It then stood still for 0.8 s of each second, and both survivors at times reported that they were alone.
- Clients retried 478,000 calls, against 59,000 in the healthy run. That region's nodes hedged and waited ten times as often as before.
- Its writes then stopped showing elsewhere for over 5 s, which aborted a few bookings in other regions.
- The survivors' logs grew by 4.7 MB a second, and none spilled.

So retries seem to gather on the two survivors and keep them down. The profile was taken before the collapse, and does not show that. The stand-in then did: reads that waited for the starved replica were hedged to it. With that mended, [a kill aborts nothing](no-aborts-on-sixty-machines.md).

## The healthy run

Bookings were turned away on 19 machines, which were the slowest, and on no other. A node sent 5,900 messages and 7 MB a second, and hedged 23 times.

Our nodes and the bare ones spend about the same in the kernel, 6 and 7% of a machine. Outside it, ours spend 29% and the bare ones 8%. The profile is flat: `memmove` has 6.6% of the nodes' time and prefetching 6.2%, and no other function of ours has over 1.2%.

A machine of the bare cluster is 32% idle, and its typical read still takes 28 ms. So cheaper nodes can take at most a seventh off the typical booking. What they buy is room on the slow machines, which set the p99.
