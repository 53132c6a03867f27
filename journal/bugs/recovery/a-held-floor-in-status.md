# A held floor that status did not show

- About: a lag that status did not show
- State: fixed
- Commit: d046d6c1
- Test: `TestAPartedScopeServesAnOutsidersReads`, `TestVisibilityLagShowsAHeldFloor`, `TestAFloorThatIsHeldAtNothingHasALag`

**Found by** an independent test of the fixes to scopes, by a model.

**How it showed.** `waypoint status` had a region 69 ms behind another, when it had shown none of that one's new writes for 23 s.

**The cause.** The lag was that of the cut. Outside a scope, writes are shown only up to a [floor that may be held back](a-scopes-dead-region.md).

**The fix.** The command goes by the floor that nodes report.

**The tests.** The survey's case "a floor that is held back", and `TestAPartedScopeServesAnOutsidersReads`.

**The cost.** None.

A second such test found that the metric, its alert and `INFO` still went by the cut: `TestVisibilityLagShowsAHeldFloor`.

That made the series vanish while a floor was held at zero, as after a restart of a whole region behind a cut. The lag is then that of what has settled: `TestAFloorThatIsHeldAtNothingHasALag`.
