# The heartbeat, the stream and the margins

- About: the intervals between reports, and what each trades
- State: current
- Commit: ec058449

## The problem

Five intervals trade messages, waiting reads and the time until other sessions see a write. None affects safety, and all began as guesses. The targets at p99 are a wait of 1 ms, and visibility within 20 ms in a region and the one-way delay plus 50 ms across.

| interval | what it is | first value | switch in commit c2a6b9b, in µs |
| --- | --- | --- | --- |
| heartbeat | between reports to local peers | 4 ms | `WP_BEAT` |
| stream | between messages to other regions | 12 ms | `WP_STREAM` |
| `closed` margin | how far `closed` stays behind the clock | a quarter heartbeat, and a trail that follows late entries | `WP_CLOSE`, `WP_TRAIL` |
| floor margin | how far the local floor stays behind the watermark | a heartbeat | `WP_FLOOR` |
| cut margin | how long the cut waits for a group's third seat | none | `WP_CUT` |

The method is that of [hot-key-copies.md](hot-key-copies.md#method), with direct routing. Waits are from `waypoint_read_wait_seconds`, as a share of all reads. Lone figures are medians.

## One region

Nine nodes on three cores, at 150,000 operations a second. The first values were run twice, which shows the noise.

| | operations per CPU-second, thousands | booking p99, ms | reads that wait, % | over 1 ms, % | visible, p99, ms |
| --- | --- | --- | --- | --- | --- |
| first values | 59.4 | 46.1, 21.5, 17.7 | 0.03 | 0.00 | 9.5 |
| the same again | 61.1 | 50.7, 16.3, 16.8 | 0.02 | 0.00 | 9.2 |
| heartbeat 2 ms | 59.2 | 30.8, 23.3, 19.6 | 0.03 | 0.00 | 5.6 |
| heartbeat 8 ms | 62.4 | 26.8, 19.5, 16.4 | 0.02 | 0.00 | 17.3 |
| `closed` margin 0 | 61.1 | 17.2, 15.7, 16.1 | 0.02 | 0.00 | 7.8 |
| `closed` margin 3 ms | 60.3 | 45.8, 21.4, 23.7 | 0.03 | 0.00 | 11.8 |
| no trail | 59.8 | 21.4, 20.2, 16.0 | 0.02 | 0.00 | 9.0 |
| floor margin 0 | 57.8 | 25.7, 22.0, 18.7 | 5.8 | 0.10 | 4.1 |
| floor margin 2 ms | 60.9 | 73.2, 22.0, 17.8 | 0.45 | 0.01 | 7.1 |
| floor margin 8 ms | 60.6 | 25.2, 25.6, 17.0 | 0.00 | 0.00 | 14.1 |

The two that looked best were run again at 300,000:

| | operations per CPU-second, thousands | booking p99, ms | visible, p99, ms |
| --- | --- | --- | --- |
| first values | 111 | 52.7, 36.9, 43.3 | 12.9 |
| heartbeat 8 ms | 114 | 43.5, 33.5, 25.9 | 19.2 |
| `closed` margin 0 | 113 | 59.4, 42.2, 33.3 | 10.5 |

## Six regions

Three nodes each, on seven cores, at 30,000 operations a second. Visibility across is less the one-way delay.

| | operations per CPU-second, thousands | messages per 100 operations | booking p99, ms | reads that wait over 1 ms, % | read p99 after a change of region, ms | visible in region, ms | across, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first values | 12.0 | 61 | 16.0, 16.3, 15.0 | 0.53 | 14.8 | 11.1 | 35.6 |
| heartbeat 2 ms | 10.3 | 84 | 14.3, 14.7, 12.9 | 0.58 | 11.5 | 6.3 | 35.8 |
| heartbeat 8 ms | 13.0 | 56 | 21.9, 19.2, 16.8 | 1.1 | 16.3 | 23.4 | 34.6 |
| stream 8 ms | 11.3 | 74 | 12.8, 15.6, 14.1 | 0.76 | 10.7 | 11.5 | 24.6 |
| stream 24 ms | 12.0 | 50 | 19.2, 22.8, 24.1 | 0.48 | 23.7 | 12.1 | 72.2 |
| `closed` margin 0 | 11.3 | 62 | 14.1, 15.9, 15.4 | 0.84 | 12.0 | 10.0 | 36.4 |
| no trail | 11.4 | 61 | 15.6, 16.3, 17.0 | 0.77 | 14.3 | 10.9 | 37.4 |
| floor margin 0 | 12.4 | 64 | 13.9, 17.9, 15.7 | 0.59 | 13.1 | 6.6 | 36.9 |

No setting moved the long waits much, and they were close to the 1% that would miss the target. The clue came from [one-crossing.md](one-crossing.md), where they all but vanished. The cut is the *second* highest of a group's three watermarks, and three independent planes vouch for times a little apart. So the third seat is often behind a cut that sessions already carry, and its reads wait for its next message. The cut margin lets the cut wait for that seat, but only so long, so that a stopped seat costs a fixed delay.

| cut margin | reads that wait over 1 ms, % | booking p99, ms | visible across, ms | the same, with a different node paused each second |
| --- | --- | --- | --- | --- |
| none | 0.69, 0.91, 0.70 | 30.2, 15.9, 19.7 | 38.1, 34.8, 35.6 | 39.7, 41.0, 41.7 |
| 4 ms | 0.23, 0.33, 0.18 | 40.4, 14.1, 16.5 | 40.4, 37.9, 43.3 | 43.0, 45.6, 43.5 |
| 8 ms | 0.02, 0.02, 0.05 | 20.9, 14.5, 13.8 | 42.2, 43.5, 42.0 | 42.5, 46.8, 43.3 |
| 4 ms, and stream 8 ms | 0.28, 0.33, 0.30 | 16.5, 12.9, 14.9 | 27.6, 28.0, 27.5 | not run |

A margin of 4 ms was adopted on those figures, and then tried on six regions of nine nodes, at the same rate on 17 cores. That machine was shared, with a load average of 20 to 60, so only the difference counts.

| cut margin | reads that wait over 1 ms, % | booking p99, ms | visible across, ms |
| --- | --- | --- | --- |
| none | 0.16, 0.17, 0.19 | 66.0, 70.7, 63.2 | 47.1, 47.9, 48.9 |
| 4 ms | 0.03, 0.04, 0.04 | 30.5, 83.5, 72.2 | 51.7, 54.0, 51.2 |

The lowest of several groups is already a margin, so there were fewer waits to save, and the 4 ms took visibility past its target. It was taken out again.

## The choice

- **There is no cut margin.** It cuts long waits to a third or less, but they meet their target without it, and booking p99 gained nothing beyond the noise. Visibility across has no room for it in larger regions. Commit 356dbed has it, with a test.
- **The heartbeat stays 4 ms.** At 8 ms it saves 2 to 8% of the CPU and had the best tail near the peak, but misses visibility in a region. At 2 ms it costs up to 14%.
- **The stream stays 12 ms.** Visibility across is three streams, so 24 ms misses. At 8 ms every delay is better, for a fifth more messages and 9% more bytes between regions. That is the setting to take if packets are plentiful; we expect them to run out first in a large cluster.
- **The floor margin stays a heartbeat.** Without it 6% of reads wait, and each wait costs messages.
- **The `closed` margin and the trail stay.** Loopback has no delay for them to absorb, so these runs show only their price, about 1.5 ms of visibility.

No setting met the target of 10 ms for a read just after a change of region. Such a read waits for the next message of the stream, and its p99 followed that interval.

## Wrong guesses

- That the heartbeat sets how long reads wait. A read that is short asks for a report at once, so in one region the heartbeat sets only visibility, at about 2.3 beats.
- That no margin behind `closed` was a free gain. It beat the first values in all three rounds at 150,000, and lost in two of three at 300,000.
- That what helps regions of one group helps larger ones. The cut margin's gain shrinks with size, and its price does not.
