# `WATCH` compared two replicas' views

- About: two workers took one job, and retries never ended
- State: fixed
- Commit: 4aa3983a
- Test: `TestAWatchOfANewKeyHoldsInANewCluster`, `TestAWatchFailsIfAValueCameAndWentBeforeItArrived`, `TestAWatchFailsIfAValueCameAndWasForgotten`

**Found by** two independent models, testing decisions and the server's commands. The forgotten tombstone was a lead from reading.

**How it showed.**

- Outside the home, a queue was filled and emptied before a worker's region had seen either change. Its `EXEC` ran, so two workers took one job.
- So did an `EXEC` whose key had come and gone, once its tombstone was purged.
- With `evict`, `EXEC` failed for ever if only the watcher's replica had evicted the key.

**Cause.** An absence counted as the same if its tombstone was older than the watcher's clock, which says nothing of what the watcher had seen. And an evicted value counted as a change that no retry could catch up with.

**Fix.** A watch compares versions, and an evicted value keeps its version. Where one replica has forgotten a record, the watch carries how far the watcher's replica had settled each region's writes, and passes only if the last change lies within that. If such a watch fails, the decision writes a tombstone, which the retry reads.

Making `WATCH` a decision was the other option. Both looks would then be one replica's, but each `WATCH` would cross to the home, and a purged tombstone would still need a rule.

**A bug of the first fix**, found by a model testing restores. A replica of a new cluster serves before it has settled anything, so its first watches looked a minute old and failed. That test now applies only once the decider has purged some tombstone. `TestAWatchOfANewKeyHoldsInANewCluster` shows it. In an older cluster, a watch can still fail once in a new region's first moments.

**Cost.** A transaction on a key that has no record at all fails if its `WATCH` is over a minute old. The peer protocol changes.

**Tests.** `TestAWatchFailsIfAValueCameAndWentBeforeItArrived`, `TestAWatchFailsIfAValueCameAndWasForgotten` and `TestAWatchOfAKeyThatSomeReplicasEvictedHoldsByItsSecondTry`.
