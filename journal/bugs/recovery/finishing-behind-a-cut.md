# A region that no client wrote in emptied its scope

- About: a finisher's entries that counted as lost writes
- State: fixed
- Commit: 9ba7e538
- Test: `TestARegionThatNoClientWroteInLeavesItsScopeWhole`, `TestAScopesOtherRegionFinishesNoWriteThatIsFinished`

**Found by** an independent test of membership and recovery, by a model.

**How it showed.** A scope was kept in us-east and eu-west, and took atomic writes in us-east alone. Their link failed, eu-west died, and its retirement emptied 3 to 5 of 12 shards.

## The cause

Any replica may finish an open write, and eu-west did so for two reasons. The cut came between some commit records and their retirement. And a scope's horizon rests for 384 ms, often between the two, so with no fault at all a finished write looked open for longer than the finisher waits. eu-west's logs grew, a third region [passed that on](tidings-of-a-scope.md), and us-east could not tell those entries from clients' writes that it had missed.

## The fix

A scope's replica finishes nothing while it lacks the last 500 ms of another live region of the scope. A record settles later than that, so the rule is in force by then. A settled record does not say where it was made, so this holds for the region's own too.

Nor does any replica finish a write whose retirement its floor shows. **A wrong guess:** that the first rule was enough. It passed its story, and real processes still lost two shards.

The tests are `TestARegionThatNoClientWroteInLeavesItsScopeWhole` and `TestAScopesOtherRegionFinishesNoWriteThatIsFinished`.

## Cost

While a scope's regions are parted, a write that its entry server left open stays so, until the healing or the retirement. Reads of its keys take another round meanwhile.
