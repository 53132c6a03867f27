# A bulk load gives way

- About: how a node tells a loader, and paces it by the delay of its neighbours' calls
- State: current
- Test: `TestALoadTakesWhatOtherCallsLeave`, `TestASteadyWriterKeepsItsRateThroughADelayOfAnotherCause`, `TestOnlyALongRunOfWritesToManyKeysIsALoad`

## The problem

Three regions of three nodes ran 20,000 operations a second of bookings on five cores. A loader then kept 512 writes in flight at each node of one region. It made about 80,000 a second, and every replica of every region had to apply those. At a58caa59 the booking's p99 rose 11 to 16 times.

A smaller window is no cure. With 64 in flight the loader still made 38,000 a second, and the p99 rose 16 times. Fixed rates showed where the harm begins, in runs of 5 s on a noisy machine:

| the loader's writes a second | none | 3,000 | 6,000 | 12,000 | 24,000 |
| --- | --- | --- | --- | --- | --- |
| booking p50 / p99, ms | 6 / 30 | 18 / 76 | 8 / 37 | 8 / 36 | 19 / 115 |

So a load needs a rate, and not a place in a queue. Most of what it costs is at other nodes.

## The design

**A connection is a load** once it has made 16,384 writes with no read among them. A write of the same key as the last does not count, since a hot key's writes are pooled. Such a connection rests between steps of 64 writes, for 32 ms at most.

**A node sets one rate for all its loads.** Each ping carries the sender's delay of calls, or zero if its clients hardly read. The node takes the mean over itself and those neighbours, in all regions, that have readers.

- With no readers there is no limit, so a preload or a benchmark of writes is not slowed.
- While the mean is 1.25 times its usual value and 0.25 ms more, the rate falls e-fold in 150 ms. That is the test by which [copies yield](../repair/copies-in-bulk.md).
- Otherwise it rises e-fold in 3 s.
- It never falls below 4,000 a second, or below the rate that has lately done no harm. A service that writes steadily looks like a loader, but cannot wait, and is not the cause when a crash slows calls.

## Figures

These are six runs of 10 s on seven cores of a machine whose host was steady in all but the first two. The loader's mean includes about 3 s before the bookings began.

| | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| the control's p99, ms | 33 | 28 | 30 | 27 | 27 | 29 |
| p99 beside the load | 92 | 47 | 50 | 38 | 61 | 51 |
| ratio | 2.8 | 1.7 | 1.7 | 1.4 | 2.2 | 1.8 |
| the loader's writes a second | 27,000 | 44,000 | 51,000 | 52,000 | 63,000 | 53,000 |

**The aim of 1.5 was met in one run of the six.** No booking was aborted or refused. On five cores that other work shared, ratios were 0.8 to 13, and in the worst run the load was at its least rate.

## Options

| option | verdict |
| --- | --- |
| Pace by the times of other calls at the same node. | Built as commit 9528ebf4. It sampled each call's time in the server, and held the third quartile. Ratios were 1.6 to 10 on noisy cores, and the loader made up to 71,000 a second. We take it that some nodes had no calls to judge by, since clients leave a slow one. |
| Have loaders say what they are. | Not built. `redis-cli --pipe` and users' own scripts would not. |
| Serve other calls first, in each queue. | Rejected on paper. A read may depend on a loader's write, and a stream has one order. |

## What is left

- The rate rises until calls are slow, and hears of that up to half a second later. Those spells set the p99.
- A deep pipeline takes up to 0.5 ms for each write while it gives way, so its client needs a timeout to match.
- A load is slowed by any delay that begins with it, whatever the cause, until that has become usual. That takes about 10 s.
- Loads that read as they go, such as fills, are not paced.
