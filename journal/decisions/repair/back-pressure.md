# Slowing writers to the pace of other regions

- About: holding writers to the pace of other regions
- State: open
- Commit: 1204c46a

## The problem

Two replicas acknowledge a write, and sixteen more must apply it. An unpaced load outran them: lag grew by a second each second, logs overflowed into state copies, and the load ended in `OOM` and `TRYAGAIN`. But lag is also what a partition leaves, and that must slow nobody.

## Method

Six regions of three nodes with one thread each. The flood keeps 512 writes of 300 B in flight at each node for 20 s, and sends again what is refused. In the second case one region's three nodes share one core with three busy loops. Single runs; lag is that of the worst regional cut.

| | cores for the nodes | written in 20 s | `OOM` | `TRYAGAIN` | lag, s |
| --- | --- | --- | --- | --- | --- |
| a rate, set once lag has shown | 8, and the slow region | 1,233,000 | 403,000 | 2,600 | up to 6.7, in a sawtooth |
| **a window** | 8, and the slow region | 1,210,000 | 0 | 0 | 0.9 to 3.8 |
| **a window** | 8 | 1,534,000 | 0 | 9,000 | 0.8 to 2.7 |

With neither, four preloads by `waypoint bench` on five cores and the slow region all failed within 25 s, at a lag of 20 s.

## Why a window

A rate reacts half a second late, and a flood ten times too fast puts five seconds of work in the queue meanwhile. A window is closed before the news comes. Each region grants 800 ms' worth of what it applies. That rate only rises until the region is strained, so a burst after a quiet time is not slowed.

## Telling overload from a partition

- The signal is the middle watermark of the far group, so one paused, dead or slow node does not show in it.
- A region whose watermark stands still for 300 ms is left out. What piles up meanwhile is excused, and a quarter of what the region then applies is set against that. So a healed region slows only writers who take over three quarters of what it can apply.
- That needed backlogs to vouch for their watermark as they go. The three logs are now sent merged, oldest first.

Writes wait at the seat, in order, for up to 500 ms, and then get `BUSY`. Turns handed to the entry server were rejected on paper: they add their own delay to the loop.

## What failed

- **Measuring each region's round trip** as its least lag. That was zero just after a start, so far regions always looked strained, and a cut held writers for 2 s: 964 refusals. A fixed 500 ms replaced it.
- **Giving a region longer to stand still only at seats that hold writes.** A closed loop piles up on a few seats. The others excused every fit of the overload, and lag ran to 19 s.
- **Compacting any long backlog.** One slow seat then kept a gap open, and the regional cut stood still for seconds. Only what was missed in an absence is compacted now.
- Most `OOM` replies came with memory nearly empty. A cut that stalled counted as a partition, which shares out the room that is left. A region now has to be silent too.

## What is left

A region that is cut off while it lags by over 500 ms held writers for up to 2 s, [until it was told by its silence](../../bugs/storage/a-lagging-region-that-was-cut-off.md). A flood still makes reads after a change of region wait or be refused, since the lag is near a second. And one slow replica is left to fall behind, until it has to copy.

## What writers see

- Writers are held to the pace at which two replicas in every connected region apply their writes. A write waits for up to 500 ms, and then gets `BUSY`; a delete is then made all the same. Other regions then lag by 1 to 3 s, so sessions that change region can be refused. A region that is cut off holds nobody, unless it already lagged by 500 ms: then for up to 2 s. After healing, writers are held only if they take over three quarters of what it can apply.
- A burst of megabytes on an idle link takes several round trips of TCP's slow start. Sessions that change region wait behind it, and can be refused meanwhile.
