# An empty cache refused writes after its keys had expired

- About: an empty cache that refused writes
- State: open
- Commit: 0569fc75
- Test: `TestOnlyShortLivedKeysCountAsRecentTombstones`, `TestLongKeysThatLiveOverAMinuteKeepWithinTheDisk`

**Found by** an independent test of [the bound on tombstones](tombstones-and-the-disk.md), by a model.

**How it showed.** 330,000 keys of 500 B, with tiny values, ended at one deadline. Every write then got `OOM` for 55 s, with a third of the documented disk in use.

**Cause.** The bound is meant for short-lived keys, whose tombstones grow with the rate of writes. It counted every expiry.

**Fix.** A key that lived for over a minute does not count. The tombstones that such keys leave in a minute were all in memory together, so the memory limit bounds them.

**What is left.** Keys that fill much of the memory, and all end within a minute of their writes, still cause refusals. Charging only for the archive's real size would spare them, but would begin to refuse a steady stream too late. By arithmetic, a steady stream of long keys with tiny values that each live just over a minute can pass the documented disk, as in 7bc46f7.

**Test.** `TestOnlyShortLivedKeysCountAsRecentTombstones`.

**Cost.** None but the above.

**Keys that live just over a minute.** `TestLongKeysThatLiveOverAMinuteKeepWithinTheDisk` shows that case as an expected failure: its state would take 5.6 times the memory limit as a checkpoint ends. Counting their tombstones three times, in place of six, was rejected on paper. A cache of such keys would again refuse writes for a minute after they had expired together, now at about a third of its limit.
