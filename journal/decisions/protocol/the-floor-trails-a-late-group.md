# The floor trails a late group

- About: how snapshots are answered within 100 ms while a crash leaves a starved replica in every quorum
- State: current
- Test: `TestSnapshotsAreAnsweredInTimeWhileAGroupsReportsAreLate`, `TestOnlyALateGroupHoldsItsRegionsFloorBack`, `TestAReadThatNeedsAStarvedReplicasReportIsRefusedInTimeAndItsRetryAnswered`

## The problem

After [a kill beside a starved machine](../../bugs/recovery/a-kill-at-the-peak.md), a group's watermark is as late as the starved replica's reports. Its reads were refused at 88 ms, and bookings were aborted, though clients retry for 5 s.

The clients were not at fault. A read of one key needs only its token, which stays the same, so some retry is answered. But a snapshot's view is its entry node's floor, which follows the clock. Every retry was as far ahead of the late group as the first. Nor could the view be lowered, since the other shards had settled all but the last 70 ms.

Commits 0ad03db5 and 472b58c7 let such a read wait up to 1 s more, and capped the wait that it reported at 88 ms. That broke the third promise, and hid it from the simulator's rule. Both are undone.

## The rule

The floor is there so that no session takes on a time which some shard cannot cover yet. For other regions' writes it already follows the slowest group. Now it does so for the region's own.

- A replica whose live peers are all late, or [yield](../repair/a-starved-replica-yields.md), tells them how far its watermark has lately trailed, less 24 ms. Late reports alone missed a peer that runs in bursts, whose reports are fresh when they come. The group's lateness is the least of theirs. So one starved replica of three counts for nothing, and nor does a group that is down.
- From 24 ms, that group tells every node of the region, ten times a second, unless another has. The word lapses after 300 ms.
- Each node's floor stands still until it trails the clock by as much, up to 750 ms. Horizons follow floors, so every shard keeps that view.

A sound region sends nothing more than a byte in each `Progress`. The price is that sessions see each other's writes later, in the whole region, while it lasts. A session's own writes are as before, and a snapshot that includes one it has just made may be refused once.

## Options

| option | verdict |
| --- | --- |
| Waiting longer | It breaks the promise. |
| More patient clients | No retry of a snapshot could succeed. |
| A retry that resumes the refused snapshot | The node would keep its values, and the client would have to come back to that node. |
| An older view only for snapshots that touch the late group | Single reads would still raise tokens to the other shards' floors, and then wait and be refused there. |
| A time for the home region in the regional cut | It would always trail by the aggregators' delay, and a dead group would stop it. A region that is alone has no such reports. |

## Results

In the simulator, with reports 60, 130 and 400 ms late, a read and a snapshot after it together take under 100 ms, in 12,000 tries. Without the rule, the last two fail at once.

`bench/trouble.sh WAYPOINT DIR kill` aborted nothing with either build. These are single turns, on a shared computer.

| | the longer wait | the trail |
| --- | --- | --- |
| bystanders' p50 / p99 before the kill, ms | 188 / 336 | 181 / 326 |
| around it | 297 / 651 | 311 / 995 |

On sixty machines at 4.4 million operations a second, with no fault but what their hosts took, floors trailed for about a tenth of the time. A write was visible in its region after 27 ms typically, and 397 ms for the slowest thousandth.

## Found on the way

**A second way past the limit.** A replica says when it keeps a usual read waiting, and the read's 100 ms then run. That word was dropped if another of the call's keys had been held first. On a busy node such a read counted as queueing, for up to 1 s, long after its replica had dropped it.

## What is left

A plain read needs a fresh report. It is refused for as long as the starved replica's answers take over 88 ms, as it was in a58caa59.
