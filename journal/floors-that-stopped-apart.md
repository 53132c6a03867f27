# Floors that stopped at different times

**Found by** an independent test of the fixes to scopes, by a model. [Two](an-outsiders-own-silence.md) of [those](two-of-a-scopes-three-regions.md) caused it.

**How it showed.** Of five regions, two that had a scope were cut off together. For the whole cut, new sessions that read in one healthy region could not write in some of the others.

**The cause.** Each outsider's floor for a dead region stayed at the last word that it had from the other dead one. A read takes on its region's floor, and a write needs its past within the floor.

**The fix.** The regions outside a scope tell each other their holds, and take the highest. And a region of a scope is not waited for once it has been silent for 400 ms beside any of the others, so floors rise to what the survivor has.

**The test.** `TestTheFloorEndsLevelWithASurvivors`. The simulator has only three regions, which is too few.

**The cost.** The cut's message also goes between the regions outside a scope.

**What is left.** An independent test of this fix, by a model, parted one of a scope's regions and an outsider from the rest, and then killed the former. After the healing, that outsider's floor spread to all, and the scope's survivor stalled until the retirement. The scope then lost its older values, as it did before. The fix stays, since its bug took one fault and this takes two. To follow another outsider only while no region of the scope is heard has not been tried. `TestAnotherOutsiderTakesTheFloorNoFurtherThanTheSurvivor` is expected to fail.
