# Three planes between regions, or one crossing

- About: three streams between regions, or one
- State: current
- Commit: ec058449

## The problem

Each of a group's three seats streams its region's writes to the same seat of every other region. With six regions a write crosses a wide-area link 15 times where 5 would do, and those are the bytes that cost money. The measured 6.3 KB for each write of about 300 B would be 20 Gbit/s at 400,000 writes a second.

## What was built

`WP_CROSS=1` in commit ffbc4e8 (`standBy` in `internal/replica/feed.go`). For each pair of regions one seat leads, and only its plane carries entries. The other two subscribe to it, by the ordinary subscription for repair, and keep their own planes open but empty. If the leader or its plane is silent for 36 ms, they ask their counterparts for everything, and stand down when it is fed again. It took 40 lines, because entries are valid whoever delivers them, and passed 10,000 simulated schedules.

## Results

Six regions of three nodes on seven cores, at 30,000 operations a second, with direct routing and the method of [hot-key-copies.md](hot-key-copies.md#method). Every run ended with all regions agreeing. Visibility is less the one-way delay.

| | three planes | one crossing |
| --- | --- | --- |
| **healthy**, six runs | | |
| bytes between regions for each write | 6,300 to 6,380 | 2,230 to 2,300 |
| operations per server CPU-second, thousands | 11.4 (9.7–12.2) | 11.2 (10.5–13.1) |
| messages per 100 operations | 61 | 56 |
| booking p99, ms | 16.2 (15.0–30.2) | 16.1 (11.1–19.2) |
| reads that wait over 1 ms, % | 0.53 to 0.91 | 0.02 to 0.04 |
| visible across, p99, ms | 35.6 (31.6–38.1) | 39.2 (36.6–41.2) |
| **one node paused for 2 s** | | |
| booking p99, ms | 15.0, 16.8, 16.1 | 17.2, 19.7, 18.9 |
| visible across, p99, ms | 37.9, 36.9, 36.4 | 43.8, 49.9, 43.0 |
| **a different node paused each second, for 0.9 s** | | |
| bytes between regions for each write | 6,260 | 3,130 |
| booking p99, ms | 31.0, 16.1, 15.3 | 17.2, 17.0, 16.8 |
| read p99 just after a change of region, ms | 14.7, 14.8, 16.1 | 13.4, 48.1, 97.3 |
| visible across, p99, ms | 39.7, 41.0, 41.7 | 68.1, 150, 45.8 |
| visible across, worst, ms | 43.3, 43.0, 45.6 | 189, 189, 231 |
| refusals | 0, 0, 0 | 0, 0, 6 |

A run has about 350 probes across regions, so their p99 is the third or fourth worst.

## The choice

Three planes stay. With one crossing, a paused node costs the silence and then a wide-area round trip. The cut is a minimum over shards, so all of one region's writes stop appearing in the other for that long, and a booking that has just moved can wait out its 100 ms and be refused. That is the stall which this design exists to avoid, and with 600 servers some node is nearly always slow. With three planes a pause does not show.

The price is 2.8 times the bytes. Where that bill matters more than the tail, one crossing works. Two planes, with the third seat fed locally, should save a third and still ride out one pause; that was not built.

## Wrong guesses

- That one crossing would save CPU. Every seat still receives and stores every write once; only the sender changes.
- That the extra local hop would make more reads wait. Twenty times fewer did, because three seats fed from one source are level. That led to the trial of a cut margin in [heartbeat-and-margins.md](heartbeat-and-margins.md).
- That one pause would tell the designs apart. It touches a few pairs of regions for a fifth of a second, and hardly moves a p99. It took a pause every second.
