# A far write that outran its past

- About: a token that came a quicker way than the stream
- State: fixed
- Commit: e47753bc
- Test: `TestAFarWriteWaitsForAPastThatTakesALongerWay`

**Found by** the simulator: 95009395 with `-promised -scopes`, at e35964b4.

**How it showed.** With no fault between regions, a write to a far scope got `TRYAGAIN`.

**The cause.** Its session had written in a region 99 ms from the scope's, and came by way of a third in 10 ms. A write whose past has not reached its replica [is refused after 88 ms](failing-over-from-a-scopes-region.md), which assumes that the token took as long as the stream.

**The fix.** A far write goes on waiting, for up to 500 ms, if the stream flows and is within 150 ms of its past.

**A wrong turn.** The same for every write made one across a cut take over 100 ms to be refused.

**The test.** `TestAFarWriteWaitsForAPastThatTakesALongerWay`.

**The cost.** As a cut begins, a far write may be refused a little later.
