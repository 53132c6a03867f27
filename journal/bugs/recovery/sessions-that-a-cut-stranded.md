# Sessions that a cut left refused everywhere

- About: sessions that no region would serve
- State: fixed in part
- Commit: ff8edf25
- Test: `TestFarCallsHoldUpNoOtherSession`, `TestSessionsThatHopAsACutBeginsAreServedSomewhere`, `TestASessionThatReadsAsACutBeginsBesideAnIdleGroupIsServedSomewhere`

**Found by** an independent model that checked a record of requests, for `WP.SYNC`. [Visitors](../../decisions/speed/waiting-for-arrival.md) and [far readers](far-callers-that-could-write-nothing.md) were known.

**How it showed.** A call succeeded just before a cut, and gave its session a time that its region never received. The session also had a time of its own region which the other lacked, so neither served it until the healing.

**Cause.** Each of these answers could outrun the regional cut:

| answer | fix |
| --- | --- |
| A `WP.SYNC` of another region | It waits for the floor, for up to 88 ms. If the polled region's stream is overdue it waits on, and gets `TRYAGAIN` once that region is unheard. |
| A far read that shows a write of the scope's other region | It waited only for the region that had answered, and now waits for every floor that is held back. A floor that has stood still for a second does not count. |
| A session's first read in a region | It waits for the floor for up to 40 ms, which leaves it 48 ms at its replica. If a stream is overdue by then, it waits on, and is refused as it is. The session can then go back. |

Holding reads had been turned down, since busy machines would refuse them. With the limit, a floor that is merely slow refuses nothing. A node that is short of CPU holds none: its reads may outlast their deadline in queues, and in seed 58300327 with `-decisions` one took 123 ms, with a limit of 60.

## What it gains and costs

In the simulator, two regions of six nodes lay 35 ms apart, and a session moved each millisecond. The window is how long a stretch of departures one cut stranded, as the mean of 12. The times are those of the first read, with no fault.

| the first read waits | every group is written: window | median, p99 | one group is idle: window | median, p99 |
| --- | --- | --- | --- | --- |
| for its own shard, as before | 1.75 ms | 7, 13 ms | 26 ms | 7, 13 ms |
| **up to 40 ms for the floor** | 0 | 22, 29 ms | 24 ms | 41, 44 ms |
| up to 60 ms | 0 | 22, 29 ms | 12 ms | 61, 64 ms |

So the fix works on a cluster under load. An idle group reports only every 24 ms, and counts as overdue after twice that, which no wait within 100 ms covers. We had believed the window to be 2 ms there too.

A `WP.SYNC` of a region that has just been written takes about as much longer as that first read, and up to 88 ms. No format or message changes.

## What failed

Every far call was also made to wait for the floor, in a scope of one region too. That closed its window in the simulator. But on real processes, with a round trip of 65 ms, three in four far writes then took up to 97, 104 and 119 ms from three clients. `TestFarCallsHoldUpNoOtherSession` allows 97.5, so it was taken out. A limit of 40 ms was too short to close the window beside an idle group.

## Tests

`internal/lab/sim/cutbegins_test.go` has a story for each row, and each fails without its fix. `TestSessionsThatHopAsACutBeginsAreServedSomewhere` stranded a session in 21 of 40 timings before, and in none after. The finder's script for `WP.SYNC` passes. So did `far_read_just_before_a_cut.py`, in one run on each side of the fix, and a story has taken its place.

## What is left

- A visitor beside an idle group: `TestASessionThatReadsAsACutBeginsBesideAnIdleGroupIsServedSomewhere` is expected to fail. It was also seen once under load, with a limit of 60 ms, in a story of three cuts a second apart. Probably an earlier one had raised the stream's patience.
- A visitor at a node that is short of CPU.
- A session that has called in the region before: `TestASessionThatReturnsToAnOutsiderJustAfterACutCanGoBack`.
- A far call to a scope of one region: `TestASessionThatMadeAFarCallJustBeforeACutIsServedAtHome`.
