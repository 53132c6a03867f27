# A key that a change of scope left behind

- About: a key that a change of scope left behind
- State: fixed
- Commit: a157b687
- Test: `TestAKeyOfARegionThatIsRetiredMeanwhileKeepsItsScope`

**Found by** the simulator: seed 91204936 with scopes, at 30014b87.

**How it showed.** A region acknowledged a write just before it heard of the fence on that prefix, died, and was retired as gone. The write had reached the others and was kept. The change of scope went through all the same, and the writer then got a miss.

**The cause.** Each replica looks for the prefix once behind the fence. The others had looked before the write arrived. That is sound only as long as the write's own region must answer too.

**The fix.** A retirement makes every replica look again, once it has all that is left of that region's writes. A node says which regions it takes for live, and the command ignores a finding from one that has yet to hear of a retirement.

**The test.** `TestAKeyOfARegionThatIsRetiredMeanwhileKeepsItsScope`, which fails in every timing without the fix.

**The cost.** A change of scope waits until a retired region's history has ended. A node's report has one more field during a change. No stored format changes.
