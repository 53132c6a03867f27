# Serving a session only once its past has arrived

- About: sessions that crossed as a cut began, and could go on nowhere
- State: current
- Commit: 5ab6247c

## The problem

A client whose region refuses it can take the call to a region that has its past. But a session that crossed as a cut began had no such region. It had a write in the east that never reached the west, and then a time of the west that never reached the east. Its booking aborted.

We knew of one way in: a write that was taken before the node [noticed the cut](refusing-at-once.md#telling-a-cut). Measuring showed a wider one. A token [lists its latest writes apart](../protocol/latest-writes-in-tokens.md), so a read of another key did not wait for them. It was served in the west, took on a time of the west, and stranded its session just the same.

## The options

These are from the simulator: two regions of 12 nodes, 35 ms apart, with the default intervals. A session writes in the east, and makes its next call in the west the moment that a token can be there. The window is how long a stretch of departures is stranded by one cut, as the mean of 12 cuts. The times are those of the first hop in the west with no fault, as median and p99.

| option | the hop writes: window | time, ms | it reads, then writes: window | time, ms |
| --- | --- | --- | --- | --- |
| Hold writes once a stream is overdue, as before | 41 ms | 1.1, 1.6 | 72 ms | 1.8, 14.9 |
| Writes wait until anybody in reach has their past | 2.3 ms | 9.1, 16.7 | 71 ms | 9.4, 16.9 |
| Writes wait for the regional cut | 0 | 32, 45 | 68 ms | 33, 45 |
| **The second, and reads wait for other regions' listed writes** | 2.3 ms | 9.1, 16.7 | 1.5 ms | 10.1, 17.2 |

No option is free. When a call is served, either the bytes of its past have arrived, or a cut may yet stop them. We had feared a wait of a one-way delay, but the token has to cross too. What is left is a stream's interval and a heartbeat. A session that reads its own latest write after a move paid that already, and one that takes 17 ms longer than the network pays nothing.

Bookings on real processes are such sessions. With six regions of six nodes at 60,000 operations a second, in alternate runs on a quiet machine:

| p99, ms | before | after |
| --- | --- | --- |
| all bookings | 22.7, 22.7, 22.0 | 23.4, 21.9, 23.3 |
| the 200 of each run that changed region | 30.3, 32.1, 29.6 | 33.0, 33.5, 30.5 |

The last 2 ms are between the streams of different shards. Only the regional cut closes them, at nearly three times the p99 for every session that moves.

Two more were weighed by reasoning.

| option | why not |
| --- | --- |
| The client reads in both regions, and takes the higher version | It costs a healthy hop nothing. But each of three clients would have to join versions, fills, marks and snapshots as a replica does. |
| The client makes the write again in the east, with its ID | The next service has the token, and not the value. It does nothing for reads. |

## The mechanism

The entry server folds other regions' listed writes into the token's times, so a read waits at its replica like any other. A write is held until the node's frontier has reached its past, or a replica has answered a read for it (`node/arrival.go`). A node with no replica has only the regional cut to go by, so a write that comes there first waits 20 to 40 ms.

It also closed [a hole after restores](../restarts/asking-before-hiding.md#which-restores-can-be-seen): over a link that lagged and was never silent, a write could depend on seconds that its region had not heard of.

## Since

Writes now [wait for the floor](../../bugs/recovery/failing-over-from-a-scopes-region.md), the third option above, since the last 2 ms could also lose an acknowledged write. Reads still go by their own shard, so a hop that begins with a read can be stranded, [until the cut is noticed](../../bugs/recovery/far-callers-that-could-write-nothing.md). Holding those for the cut would take up to half of a read's 100 ms on idle machines, and all of it on busy ones, so it would refuse reads with no partition. `openregions_test.go` shows that, and the refusal of writes that follow a region with a group down. Such a write could not be shown.

## An older view for visitors

A read strands its session by giving it a time of the west that the east lacks. So we tried a rule with no wait: a read whose past is beyond the floor looks only as far as the horizon, which is 48 to 72 ms older.

The simulator played the worst case, in which one shard's stream outlasts the other's, at 20 timings. The table counts the sessions that were then served nowhere. It holds for 10, 35 and 70 ms between the regions, except as noted.

| the read in the west | as it is | with the older view |
| --- | --- | --- |
| 30 ms into the cut, of a key that nobody has written | 20; 14 at 10 ms | the same |
| 30 or 80 ms into it, of a key that was just written | 20 | 20 |
| 30 ms into it, of two keys | 20 | 20; the rule does not reach snapshots |
| 300 ms into it, when the read is refused and the session can go back | 0 | 0 |

It saved none, and was not kept. We did not trace which time each token took on. But no margin can be sure: a replica keeps no version below its horizon, and moves that without knowing what the east has.

That leaves three choices for a replica that has a visitor's past while another shard may not. Until the cut is noticed, it sees the same with and without one.

| choice | cost |
| --- | --- |
| Answer, as now | A cut strands the sessions that left within about 2 ms of it. |
| Wait for every shard | Every moved session waits. For writes that took the p99 from 17 to 45 ms on idle machines. Reads have 100 ms in all, so busy machines would refuse them with no fault. |
| Answer from versions that the east is known to have | Every write stays unsettled for a further round trip, and regions must report to each other what they have. That is memory and lookups for all sessions. Not built. |

We kept the first. It is a trade-off, and no proof, so it stays among the known issues.
