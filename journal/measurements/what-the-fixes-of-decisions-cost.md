# What the fixes of decisions cost

- About: bookings and counters, against 2ca5181a
- State: current
- Commit: 79e39163

The fixes after 2ca5181a touch the hot path in three places. A plain read checks its group's announcement, a write is checked against its key's dates, and `WP.DO` waits for a fresh report. So 2ca5181a and fc1e6ba8 were timed in turn, three times each, on an otherwise idle machine of 32 AMD EPYC cores. Three nodes of one region had six cores, and the load sixteen others.

| measure | 2ca5181a | fc1e6ba8 |
| --- | --- | --- |
| Booking's p50 in ms, `waypoint bench --rate 300000 --duration 8s` | 18.9, 10.9, 13.2 | 13.7, 12.8, 15.4 |
| Its p99 | 50, 34, 36 | 34, 43, 52 |
| One caller's decision, p50 in ms, by `cmd/decisions` | 0.64, 0.43, 0.57 | 0.62, 0.59, 0.77 |
| Thousands of decisions a second on one counter, from 1,536 sessions | 245, 336, 291 | 238, 250, 235 |
| The same with `WP.SET` | 192, 293, 228 | 229, 239, 225 |

No run had a wrong answer or an aborted booking. The booking's medians lie within the older release's own range. A hot counter is about a fifth slower.

## At 7a8feb83

Later fixes look a key up for each result at every replica, check each read for a recent expiry, make room for replies, and have a crowd of busy connections take turns. They were timed in the same way, except that the nodes and the load shared all 32 cores.

| measure | 2ca5181a | 7a8feb83 |
| --- | --- | --- |
| Booking's p50 in ms | 25.6, 23.8, 21.5 | 29.1, 23.3, 23.0 |
| Its p99 | 60, 56, 49 | 101, 78, 62 |
| Thousands of decisions a second on one counter | 231, 227, 243 | 180, 193, 203 |
| The same with `WP.SET` | 205, 214, 237 | 206, 205, 219 |

The booking's p99 was worse in every turn, by a quarter to two thirds. We did not find which fix costs that. The hot counter is still about a fifth slower. Plain commands, the clients' fixes and several regions were not timed.

## Eight turns at 51010681

Three turns were too few to tell that from noise. The booking was timed again in the same way, eight times each.

| booking's p99 in ms | each turn | median |
| --- | --- | --- |
| 2ca5181a | 340, 78, 58, 55, 44, 49, 41, 55 | 55 |
| 51010681 | 92, 45, 50, 46, 40, 47, 43, 53 | 46 |

The host held the processors back in the first turn, most of all for the older release. The newer one was slower in one turn of eight, so no fix has been shown to slow a booking.

## At e6a9abc5

A session's first read in a new region now [waits for the floor](../bugs/recovery/sessions-that-a-cut-stranded.md), and crossings are journalled. The two were timed four times each, in the same way. The last rows are from `waypoint bench --rate 100000 --duration 10s` on three regions of three nodes. The host held the processors back in the newer one's last turn.

| measure | 2ca5181a | e6a9abc5 |
| --- | --- | --- |
| One region: booking's p99 in ms | 57, 37, 50, 45 | 49, 48, 66, 65 |
| Thousands of decisions a second on one counter | 246, 232, 269, 249 | 245, 237, 192, 207 |
| Three regions: booking's p50 in ms | 7.4, 7.5, 7.6, 7.7 | 7.8, 8.2, 7.7, 16.8 |
| Its p99 | 20, 21, 19, 20 | 33, 31, 31, 45 |
| The p99 of a call just after a change of region | 16, 16, 17, 16 | 40, 38, 38, 36 |

So the wait costs a booking about 11 ms at the 99th percentile, when one in twenty changes region. Each turn as a whole took about a tenth more processor time. No run had a wrong answer, a refusal or an aborted booking.

## At a5011460

This has all the fixes but two small ones. The two builds took four turns, in the same way.

| measure | 2ca5181a | a5011460 |
| --- | --- | --- |
| One region: booking's p50 in ms | 19.6, 20.7, 18.3, 22.3 | 19.8, 25.5, 20.6, 23.3 |
| Its p99 | 47, 46, 49, 57 | 40, 70, 45, 66 |
| Thousands of decisions a second on one counter | 243, 256, 256, 245 | 206, 163, 178, 200 |
| Three regions: booking's p50 in ms | 7.6, 8.0, 7.7, 7.8 | 7.9, 8.4, 8.2, 7.7 |
| Its p99 | 20, 22, 20, 19 | 33, 31, 33, 32 |
| Cores that the nine nodes used | 4.1, 4.3, 4.1, 4.0 | 4.9, 5.2, 5.0, 4.9 |

A hot counter is a quarter slower, and three regions take a fifth more processor time. We did not find which fixes cost that. No run had a wrong answer, a refusal or an aborted booking.

## Nodes with hundreds of replicas

[A gap's ends for each region](../bugs/recovery/a-gap-that-hid-a-third-region.md) make each replica's tick dearer. With 256 shards, a scope and four retired regions, an idle node took 0.56 of a core, against 0.41 at 51010681; each is one profile of 5 s. On that busy machine, 5 or 6 of 12 `KEYS` calls then got `TRYAGAIN`, against 0 or 1. About a fifth of the rise was in `holes`, which now first asks whether there is a gap. The one run since had 40% of its processors' time stolen, and refused all twelve, so we have not seen that help.

A later comparison, side by side, found the ticks only 5% dearer. The refusals had [another cause](../bugs/rows/a-listing-of-many-waits.md).
