# Two of a scope's three regions, lost together

- About: a scope emptied when two of its regions went together
- State: fixed
- Commit: cfce2781
- Test: `TestTheFloorWaitsForEachOfAScopesRegionsThatIsNotOut`

**Found by** an independent test of the fixes to scopes, by a model.

**How it showed.** A scope was kept in two European regions and one in Asia, and both European ones were cut off at once. The survivor showed nothing new from an outside region, and lost the scope's values when the two were retired.

**The cause.** An outsider [held its floor](a-scopes-dead-region.md) for each region at what the best of the others had, since that one would pass it on. It was lost too.

**The fix.** The floor waits for each of the scope's regions that is not out.

**The test.** `TestTheFloorWaitsForEachOfAScopesRegionsThatIsNotOut`. The simulator has only three regions, and so no outsider for such a scope.

**The cost.** With a scope of three or more regions, outsiders show their writes after the longest way round, and not the shortest. When one of them falls silent, the floor for the rest stands still for 400 ms, and it does while one works through a backlog. Scopes of two regions had both costs already.
