# A region that was cut off while it lagged held every writer

- About: writers that waited for a silent region
- State: fixed, unless the cut is one-way
- Commit: de70ec30
- Test: `TestARegionThatIsCutOffWhileItLagsHoldsNoWriterBack`, `TestARegionThatStopsHearingWhileItLagsHoldsNoWriterBack`

**Found by** reading, when [back-pressure](../../decisions/repair/back-pressure.md) was built. It had no test.

**How it showed.** Writers outran a region, and that region was then cut off. For 2 s, writes in the other regions waited 500 ms and got `BUSY`.

**Cause.** A region that lags by over 500 ms moves in fits, so it may stand still for 2 s before it is left out. Any other gets 300 ms. Nothing asked whether it was still sending.

**Fix.** A region that has also fallen silent gets the 300 ms. The backlog of that time is excused, as in any partition.

**Cost.** A region that is so overloaded that it sends nothing for 300 ms is excused what gathers meanwhile, and so lags more. We did not measure how often that happens.

**Tests.** `TestARegionThatIsCutOffWhileItLagsHoldsNoWriterBack` fails without the fix. A region that stops hearing, but goes on sending, looks just like one that is overloaded. `TestARegionThatStopsHearingWhileItLagsHoldsNoWriterBack` is expected to fail.
