# Honest times that fell into an outage

- About: honest times that a restarted group refused
- State: open
- Commit: cfe8b462
- Test: `TestAFillThatBeginsInAnOutageIsTakenAfterIt`, `TestATimeThatAnotherRegionWasToldIsServedAfterARestart`, `TestReplayedUptimeReachesFromTheWatermarkToTheLastStamp`

A group that restarts refuses the times at which nobody is known to have served, since those may be of a history that its disks lack. Four times that honest sessions had were among them, and got `TRYAGAIN` and then `LOST`. No fix adds a time after the disks' end, so a restore is seen as soon as before.

## A fill that began during the outage

**Found by** the simulator: 9000994564 at 7bc46f7, and 889810 at 8f66cf5.

A miss gives its session the time at which the value expired, though nobody may have served then. A fill's request took that time into its cut, unless it lay between two stretches of uptime. While the outage lasts there is no second stretch. So a fill that began then, and was still being tried after the restart, named a refused time.

The fill now carries the time in its record unless somebody is known to have served at it. That adds a few bytes to such a fill.

**A wrong guess:** that the move in the first seed mattered, or the cut journal in the second.

The test is `TestAFillThatBeginsInAnOutageIsTakenAfterIt`.

## A watermark that only another region had

**Found by** the simulator: 9001118811 at 7bc46f7.

A node journalled its watermark every 24 ms, and streamed it more often. The last one that it streamed was 24 µs past its journal. The other region's sessions took that on. The audit asks that region's replicas what they had heard, but one had lost its disk, and one was down and then caught up from its peer.

A watermark is now journalled before a stream or tidings carry it. A node that streams so writes a few bytes to its journal for each stream interval, where it did for every other. We did not measure that on real processes.

By reading, a loss of power with `sync = "always"` can still take that frame, since the stream does not wait for its sync.

The test is `TestATimeThatAnotherRegionWasToldIsServedAfterARestart`, which failed in 2 of its 24 timings.

## A stamp that led the watermark

**Found by** reading. Replay took the uptime to the last watermark, and added the 48 ms before the last committed stamp. An earlier stamp could fall in between. Replay now joins the two by the rule of a running replica: if they are within 250 ms, with no outage between.

With slow links a story showed the gap, but no token in it. So the test is a unit test, `TestReplayedUptimeReachesFromTheWatermarkToTheLastStamp`.

## A replica that served for a moment, and lost its disk

**Found by** the simulator, as 313975021 at e02ca8a, and again by a story.

Two replicas resumed. One gave a session its floor and then lost its disk, and the other stopped before it had journalled a watermark. The margin for such a disk began at the time that the other had closed on resuming. But a floor trails the watermark by a heartbeat, so the session's time was 4 ms earlier. The margin now begins 48 ms before, as a running replica's uptime does.

The test is `TestATimeThatOnlyALostDiskShowedIsServed`.

## What stays

Each has a story in `sim/open_test.go`.

| case | why |
| --- | --- |
| Two directories are moved, and the third disk is lost. | The copies may be backups, and the time one of a history that they lack. A margin for them [shows replaced values](../../decisions/restarts/copied-journals.md). |
| After a restore, another region's cut rests in the outage of a group that has resumed. | Once a session has that time, it may have seen a dependent of a lost write. The cut could treat refused times as a gap. By reasoning, that would also hold it back in a plain restart of one group while another is down, so we did not build it. |
| The lost history leads the clocks. | The session gets `BADTOKEN` or `TRYAGAIN`, and not `LOST`, since no node can have spoken for a time that has yet to come. |
