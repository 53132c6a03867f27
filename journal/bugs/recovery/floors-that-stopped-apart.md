# Floors that stopped at different times

- About: sessions that could not move between healthy regions
- State: fixed
- Commit: d046d6c1
- Test: `TestTheFloorEndsLevelWithASurvivors`

**Found by** an independent test of the fixes to scopes, by a model. [Two](an-outsiders-own-silence.md) of [those](two-of-a-scopes-three-regions.md) caused it.

**How it showed.** Of five regions, two that had a scope were cut off together. For the whole cut, new sessions that read in one healthy region could not write in some of the others.

**The cause.** Each outsider's floor for a dead region stayed at the last word that it had from the other dead one. A read takes on its region's floor, and a write needs its past within the floor.

**The fix.** The regions outside a scope tell each other their holds, and take the highest. And a region of a scope is not waited for once it has been silent for 400 ms beside any of the others, so floors rise to what the survivor has.

**The test.** `TestTheFloorEndsLevelWithASurvivors`. The simulator has only three regions, which is too few.

**The cost.** The cut's message also goes between the regions outside a scope.

**Since.** That let [one outsider's floor spread](a-floor-that-spread.md) past a survivor.
