# Benchmarks that overlapped counted right answers as wrong

- About: right answers that were counted as wrong
- State: fixed
- Commit: 463ec06e
- Test: `TestRunsThatShareFaresMayOverlap`, `TestCheck`

**The problem.** Runs with `--preload 0` and one seed write the same fares. The checker took any other run's value for an older one, so a concurrent write that rightly won [counted as stale](../../decisions/repair/healing-on-sixty-machines.md).

| option | verdict |
| --- | --- |
| A run's ID in the fares' keys | Runs that preload do that. The others could then not use a shared preload. |
| Excuse every other run's value | A stale read of the preloaded value would pass, and that is the commonest kind. |
| A lease in the cache that refuses the second run | The benchmark would rely on the store that it tests, in partitions too. |
| **Each value says in which second it was written** | Chosen. Another run's value is excused only if it was written after this run began. |

**Cost.** A value's header has 22 bytes, not 18. Values are padded to their drawn size, so only those smaller than their header grow. Generators on different machines need clocks that agree, as `--start` already does.

**Tests.** `TestRunsThatShareFaresMayOverlap`. In `TestCheck`, an earlier run's value is still stale.
