# A watch that found nothing guarded an old value

- About: `EXEC` on a value that its `WATCH` had found missing
- State: fixed
- Commit: 0fb164e5
- Test: `TestAWatchThatFoundNoValueGuardsNoTransactionOnOneThatItsReplicaEvicted`

**Found by** an independent model testing the core, on real processes with `evict` and no fault.

**How it showed.** `WATCH k`, `EXISTS k` gave 0, and the transaction's `APPEND k x` gave 8001, in 214 of 1,194 tries.

**Cause.** The watcher's replica had evicted the value, and the decider's had not. The watch was let pass, since no retry would have found the value either. But the transaction ran on it.

**Fix.** Such a watch fails, and its decision writes a tombstone, as one does that finds its own copy evicted. So the retry finds no value anywhere, and holds. To run the transaction on no value would be wrong too, since another replica may have shown that value to a read after the `WATCH`.

**Cost.** One more try, and the other replicas' copies of that value.

**Test.** `TestAWatchThatFoundNoValueGuardsNoTransactionOnOneThatItsReplicaEvicted`.

**A further cost.** An independent model testing the fix saw that the refused transaction leaves a decided tombstone, so a row takes no fill for a minute. That was so for 966 of 966 evicted rows, against 646 of 985 at 2ca5181a. It gives misses, and no wrong answer, so the fix stays.
