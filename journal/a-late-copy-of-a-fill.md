# A late copy of a fill undid a change of TTL

**Found by** an independent test of the core, by a model.

**How it showed.** A fill waited in a paused node, and its client sent it to another. The key then got `PEXPIRE` or `PERSIST`. When the node resumed, 17 of 20 keys had the fill's TTL again, even those that had been read as expired.

**Cause.** A fill's floor came from its node's clock, and [decided the lowest bits](safe-fill.md) of its version. So each copy had a version of its own, usually a higher one, and a change of TTL holds for one version. The simulator excused that on purpose.

**Fix.** The version leaves the floor out. Copies are joined with the lowest of their floors, so a rival of either spoils the fill in any order. The floor also moves in steps of 7.5 s from the miss, so nearly all copies are the same record.

**Test.** `TestALateCopyOfAFillUndoesNoChangeOfTTL`. The simulator's excuse is gone.

**Cost.** A fill has 22 to 30 s to get from its node to a replica, where it had 30. No format changes.
