# A home whose clock lags

- About: an earlier delete that erased a hold just after a restart
- State: open; one attempt failed
- Commit: 92086231
- Test: `TestQueuesOnALinkDoNotMoveTheClock`, `TestAHoldOutlastsAnEarlierDeleteJustAfterItsHomeHasRestarted`

**Found by** an independent model testing the core, on real processes.

**How it showed.** Clients deleted a seat in one region, waited 5 ms, and took it in its home. Just after each `waypoint restart --together` the delete erased the hold: 413 of 7,588 and 625 of 8,421 in all. With no restart none was lost. One run of ours, whose clocks came within 3 ms, lost none either.

**Cause.** A result [overrules](../recovery/blind-writes-against-decisions.md#the-rule-for-a-write-that-has-crossed-a-result) a delete by comparing two regions' cluster times. A region that starts takes its time from another's word, and so is a trip behind until steering has closed that, in a second or more. The model measured up to 39 ms. A session's token would carry the delete's time, so it takes two sessions, or one with no token, and news that travels faster than the lag.

**Tried:** adding half of the round trip to a time that is taken from another region. That cured the story in all ten timings, and 1,500 random schedules passed. But a queue on the link then passes for distance, and `TestQueuesOnALinkDoNotMoveTheClock` had the clock 71 ms ahead. A clock that is ahead takes the whole cluster with it, and ends holds early. It was taken out.

**Not built,** for lack of time to run the fault suite:

- To add it only at a node's first agreement. That answer may have waited for a handshake, so it can overshoot in the same way.
- To decide nothing until a reading has steered the clock.

`TestAHoldOutlastsAnEarlierDeleteJustAfterItsHomeHasRestarted` is expected to fail.
