# A late copy of a fill undid a change of TTL

- About: a resend that undid a change of TTL
- State: open: a bulk fill's extension
- Commit: ba4f6421
- Test: `TestALateCopyOfAFillUndoesNoChangeOfTTL`, `TestASecondCopyOfABulkFillUndoesNoExpiry`

**Found by** an independent test of the core, by a model.

**How it showed.** A fill waited in a paused node, and its client sent it to another. The key then got `PEXPIRE` or `PERSIST`. When the node resumed, 17 of 20 keys had the fill's TTL again, even those that had been read as expired.

**Cause.** A fill's floor came from its node's clock, and [decided the lowest bits](../../decisions/commands/safe-fill.md) of its version. So each copy had a version of its own, usually a higher one, and a change of TTL holds for one version. The simulator excused that on purpose.

**Fix.** The version leaves the floor out. Copies are joined with the lowest of their floors, so a rival of either spoils the fill in any order. The floor also moves in steps of 7.5 s from the miss, so nearly all copies are the same record.

**Test.** `TestALateCopyOfAFillUndoesNoChangeOfTTL`. The simulator's excuse is gone.

**Cost.** A fill has 22 to 30 s to get from its node to a replica, where it had 30. No format changes.

## Bulk fills

A bulk fill takes its miss and its deadline from its own probe, so each copy still has a version of its own. An independent test of the fix above, by a model, paused a node between a probe and its write, and expired keys came back.

**Fix.** A change of TTL that shortens a bulk fill's life is the rival of any other bulk fill in whose window it falls, as a touch is. A probe that had seen it would have refused that fill.

**Tests.** `TestASecondCopyOfABulkFillUndoesNoExpiry` and `TestABulkFillLosesToAShorteningInItsWindowInAnyOrder`. On real processes, with the pause aimed at that gap, 700 of 2,250 expired keys came back before, and none after.

**Cost.** A key that such a copy lands on is a miss at once, even if its new deadline is far off: 500 of 2,250 in that run. An independent test of this fix, by a model, got that with no fault from two regions' warms with a `GETEX` between them, for 122 of 200 keys; `two_warms_and_a_sliding_ttl.py` shows it. We kept the fix, since a miss does less harm than a key that comes back. A bulk fill's history has one more item, and another for a while after it is shortened.

**What is left.** A copy still undoes an extension or a `PERSIST`, so the value ends at the fill's own deadline. `copy_of_a_bulk_fill_undoes_an_extension.py` shows it, as an expected failure.

| option | verdict |
| --- | --- |
| A replica refuses the copy if it holds a later change of TTL | Built, and no better: 714 of 2,250 were undone, against 700. Probably the paused node's own replica logs the copy before it has caught up. |
| Make an extension a rival too | The value would end at once, which is sooner still. |
| Give all copies one version, from the row's time | A fill must lie above every purged tombstone and below every write that can still come. Only its probe knows such a time. |
