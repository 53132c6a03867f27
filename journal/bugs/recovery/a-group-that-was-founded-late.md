# A group that was founded late counted as out

- About: a needless loss beside a new region
- State: fixed
- Commit: 156617ee
- Test: `TestARegionThatDiesAsAGroupIsFoundedCostsThatGroupNothing`

**Found by** the simulator, with seed 40204357 of `-decisions` at 059b89e3.

**How it showed.** One group of a new cluster took 1.3 s to be founded, and the other region was lost just then. That shard waited for `--accept-loss`, and dropped its values. See [the first account](../../decisions/checking/checks-put-back.md#a-region-that-died-as-a-group-was-founded).

**Cause.** The regional cut passes a group that is unreported for a second. A sound founding can take longer, since it gives other regions 700 ms to answer.

**Fix.** While a region is being founded for the first time, no group counts as out in an aggregator's first 5 s. Waiting without a limit was not built: a region that joins a large cluster copies for minutes, and its quicker groups could settle nothing meanwhile.

**Cost.** If a group of a new region does not start, the others show other regions' writes after about 5 s, where it was 1 s. A region that is lost later than that, beside a group that has still not started, is the usual loss during a second failure.

**Test.** `TestARegionThatDiesAsAGroupIsFoundedCostsThatGroupNothing`.
