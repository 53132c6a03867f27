# A preload keeps a fixed number of writes in flight

- About: why loading 20 million keys took 362 s, and takes 67
- State: current
- Test: `TestSlowWritesDoNotThrottleAPreload`

## The problem

Sixty machines took 362 s to load 20 million keys, where their links allow 19 s. The median machine took 109 s, and cores were a third idle. We put it down to slow machines, and to the cost of a copy.

It was the loader. Each generator steered its window between 32 and 1,024 writes, so that a write took 30 ms. All share one cluster, and a write's least time differs from machine to machine. So the quick ones widened their windows until their own writes took 30 ms, and every slower one fell to the floor.

## Options

These are of a58caa59 on one set of sixty machines, one run each. The first two were stopped after 20 s.

| window | held while a region lags by | writes in flight | keys a second, slowest to quickest machine | result |
| --- | --- | --- | --- | --- |
| aims at 30 ms | 0.6 s, for 12% of the time | 32 to 704 | 505 to over 15,000 | the slowest would take 11 minutes at that rate |
| aims at 250 ms, from 128 to 2,048 | 2 s, for 31% of the time | 281 to 1,633 | 837 to 13,500 | the same flaw, further out |
| **1,024, always** | 2 s | 1,024 | 5,000 to about 10,000 for the median | median machine 34 s, 90% 37 s, the last 67 s |

The bare cluster took 29, 34 and 38 s with the fixed window. The last machine of a58caa59 lost 1.9 of its cores to its host. The window and the lag were changed together, so the gain of the longer lag alone is not known.

The steering dated from when a queued write was hedged and timed out, which fed on itself. Clients now resend only on silence. So it is deleted, with the exception that it needed for Valkey.
