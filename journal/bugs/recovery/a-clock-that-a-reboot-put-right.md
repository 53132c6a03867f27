# After a reboot, one wrong clock still had expired values served

- About: expired values after a reboot, for one wrong clock
- State: fixed
- Commit: 2607e0df
- Test: `TestARestartedRegionMovesNoOthersTime`, `TestAClockThatARebootPutRightChangesNoOutage`, `TestATrustedClockGivesTheTimeBehindACut`

**Found by** an independent test of restarts, by a model, in what [an earlier fix](a-slow-clock-shortened-an-outage.md) had left.

**How it showed.** Cluster time began 20 s behind, and values were read that long after their deadlines, in two ways.

- One clock was 20 s fast. A reboot of every machine put it right, and two returned.
- A region rebooted behind a cut, with one clock 20 s slow. The operator started another with `trust-clock`.

**Cause.** Each node estimates the time as its wall clock less the error that it had journalled. Of two estimates the earlier won, and behind a cut the earliest of all, whichever clock was trusted.

**Fix.** In both cases the latest estimate counts, but no further than both wall clocks, or the trusted one, bear it out.

**A wrong guess:** to take the trusted wall clock as it is. `TestARestartedRegionMovesNoOthersTime` trusts one that every journal shows to be 8 hours fast.

**Tests.** `TestAClockThatARebootPutRightChangesNoOutage` and `TestATrustedClockGivesTheTimeBehindACut`.

**Cost.** Trust in a clock that has newly become fast now ends TTLs even if its peers are right, as the runbook already warned. No format changes.
