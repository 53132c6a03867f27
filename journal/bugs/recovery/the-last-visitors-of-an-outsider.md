# Visitors that could write nowhere

- About: visitors that could write nowhere during a cut
- State: fixed
- Commit: cfce2781
- Test: `TestTheLastVisitorsOfAnOutsiderCanWriteSomewhere`, `TestAFarCallerReadsOnWhenItsRegionIsCutOff`

**Found by** an independent test of [the fix for an outsider's silence](an-outsiders-own-silence.md), by a model. That fix caused it.

**How it showed.** A scope was kept in us-west and eu-west, and us-east was cut off. Sessions that had written in eu-west in the 50 to 70 ms before could read in us-east, at any time in the cut. After that they could write in no region.

**The cause.** A read needs its past at one replica, and gives the session a time of that region. A write needs its past within the floor, which now stays a way round behind.

**The fix.** While a node hears none of the regions for which its floor is held, it refuses a visitor whose past is beyond that floor, unless the visitor has called here before, or has a late time of this region. Its client can take it back. A dead region's last sessions still read, since the scope's other region is heard.

**The test.** `TestTheLastVisitorsOfAnOutsiderCanWriteSomewhere`, which fails in every timing without the fix.

**A wrong turn.** At first a session that had only made a far call counted as a visitor, and lost its reads of local keys. Another independent test found that. `TestAFarCallerReadsOnWhenItsRegionIsCutOff` tells it.

**The cost.** Such a visitor that cannot go back gets `TRYAGAIN` for its reads too.

**What is left.** One that has called here before goes on reading, and can write nowhere until the cut heals. Turning it away too was [tried and undone](far-readers-taken-for-visitors.md).
