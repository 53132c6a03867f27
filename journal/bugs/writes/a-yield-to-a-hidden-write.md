# A write yielded to one that nobody could read

- About: what may end a wait after a stall
- State: fixed
- Commit: 1860cd6d
- Test: `TestOnlyAWriteThatIsShownEndsAYield`

**Found by** an independent test of [the longer wait](refused-in-a-short-stall.md), by a model.

**How it showed.** An abandoned `SET` or `DEL` waited in a stall, its client wrote 455 elsewhere, and a third client then wrote the key from another region. Reads gave 399 or a miss until that write became visible. If it was an atomic write that failed, 455 was lost for good. For `SET` this was as old as the wait.

**Cause.** Any higher version ended the wait, even that of a hidden entry or an uncommitted mark.

**Fix.** Only a write that this region has committed, and shows, ends it. The write that waited then depends on that one.

**A wrong guess.** Depending on a shown write of another region was not enough in the simulator: a plain read at another node still showed the abandoned one.

**Test.** `TestOnlyAWriteThatIsShownEndsAYield`.

**Cost.** Another region's write no longer saves a write from being refused. Nor does one that settles between two looks.

**What may be left,** from reading. If the write that ends the wait has a past in other regions, a node whose floor lags may show the abandoned one until it catches up.
