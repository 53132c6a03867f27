# A late copy of a fill undid a change of TTL

**Found by** an independent test of the core, by a model.

**How it showed.** A fill waited in a paused node, and its client sent it to another. The key then got `PEXPIRE` or `PERSIST`. When the node resumed, 17 of 20 keys had the fill's TTL again, even those that had been read as expired.

**Cause.** A fill's floor came from its node's clock, and [decided the lowest bits](safe-fill.md) of its version. So each copy had a version of its own, usually a higher one, and a change of TTL holds for one version. The simulator excused that on purpose.

**Fix.** The version leaves the floor out. Copies are joined with the lowest of their floors, so a rival of either spoils the fill in any order. The floor also moves in steps of 7.5 s from the miss, so nearly all copies are the same record.

**Test.** `TestALateCopyOfAFillUndoesNoChangeOfTTL`. The simulator's excuse is gone.

**Cost.** A fill has 22 to 30 s to get from its node to a replica, where it had 30. No format changes.

**What is left.** A bulk fill takes its miss and its deadline from its own probe, so each copy still has a version of its own. An independent test of this fix, by a model, paused a node between a probe and its write, and expired keys came back. `copy_of_a_bulk_fill_undoes_an_expiry.py` shows it, as an expected failure. No fix has been tried. A change of TTL that the probe did not see would have to be the fill's rival, as a touch is.
