# A quicker way round made a sound region look late

- About: a sound region that looked late
- State: fixed
- Commit: 9f5bd1b0
- Test: `TestAQuickerDetourMakesNoSoundRegionLookLate`

**Found by** the simulator, as seed 6000456901 at 166a127, and [left open](../../decisions/checking/a-million-schedules.md#the-million-at-166a127).

**How it showed.** With no fault, a session changed region and its write got `TRYAGAIN`, for a region "which this region does not hear from". Its past had arrived within the wait.

**Cause.** A region is late once the furthest that anybody holds its writes stands still. If a third region is a shorter way than the direct link, its reports set that time, and they come only every 100 ms. So the region was late for most of each interval, and a write did not get the few more milliseconds that the floor needed.

**Fix.** The region's own stream counts too: it is late only if both stand still. That decides only how long a call waits, and never what it is shown.

**Not chosen:** counting all that this region receives. After a cut, the last writes come late by the third region, and would end the silence.

**Test.** `TestAQuickerDetourMakesNoSoundRegionLookLate` failed in 20 of 20 timings without it, and in none with it. Its first draft let sessions outrun the direct link by more than a write may wait. Those refusals are right, and stay.

**Cost.** Where there is such a way round, a region that dies is noticed once its direct stream has run dry, as with two regions.
