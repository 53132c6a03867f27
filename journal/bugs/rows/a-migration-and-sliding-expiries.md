# A migration left out the sessions that were in use

- About: sessions in use that a migration left out
- State: replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md)
- Commit: bfb76231

**Found by** an independent test of [the fix for imports](imports-and-their-window.md), by a model.

**How it showed.** `EXPIRE` went to both caches, as the runbook says. Each session that was extended before its row arrived was skipped, and the import exited 0. A second import skipped them again.

**Cause.** During an import, an `EXPIRE` of an absent key left a dot, which counted as a write. Unlike a `SET`, it brought no value.

**Fix.** That touch now has its deadline. A bulk fill ends at the earlier of its row's deadline and that of the last touch which its probe saw. A touch that raced it cancels it only if the fill would outlive that deadline by over a second.

| option | verdict |
| --- | --- |
| read a skipped key from the source again | A key that is extended several times a second never has a quiet window. |
| take the deadline, and lose to any touch that races | The busiest keys would still be cancelled. |
| keep only the last touch | Whether an earlier, shorter one had cancelled the fill would depend on the order of joins. |
| keep the last 16, and a dot for each log's earlier ones | Chosen. |

**A wrong guess.** A touch is a tombstone, and so is dated like a delete. The probe took that for the end of a value, and the rows were still skipped.

**What is left.** A racing touch leaves a miss if the row had no TTL or a longer one, or if 16 later touches have pushed it out. That takes a few milliseconds' overlap, or the delay between regions.

**Tests.** `TestABulkFillEndsByTheLastDeadlineOfItsAbsentKey` and `TestTouchesJoinInAnyOrderAndKeepEveryRival`.

**Cost.** Two new items in stored histories, and a field of a probe; old data opens unchanged. By arithmetic, about 6 bytes more for a bulk-filled key with a TTL, and up to 14 for each touch that is kept.
