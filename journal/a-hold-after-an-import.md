# A cluster that came from an export granted a hold again

**Found by** reading, by a model. It was a stated limit.

**How it showed.** A seat was held after an export. A new cluster imported that file, and at once gave the seat to somebody else.

**Cause.** An export is a loss of every later decision, but nothing told the new cluster so.

**Fix.** At a file's first line, `waypoint import` puts a halt on every rule of the table of homes. That is the halt that a change of scope already carries, so it follows its keys, shows in status, refuses older IDs, and ends with `home resume`. Only `PUT` and reads pass it, since the import needs those.

| option | verdict |
| --- | --- |
| Halt when the import ends | Clients may start once it has begun. |
| Halt only if the file has decided keys | The first hold may have come after the export. |
| A reserved key in each shard, like the lease | It would need no other region. But every path of a shard's own halt would have to let `PUT` through. Not built. |

A file with no first line halts nothing: it was written by hand, or by a release that made no decisions. Nor does `--overwrite`, which is for a cluster in use.

**Cost.** Every restore needs a `home resume`. A change of homes needs every region. If one is away, the rows are loaded after 10 s, and the command then waits for it; until then the home still decides. The table has one new flag.

**Test.** `TestARestoreHaltsDecisionsFromItsStartUntilTheyAreResumed`.

## A restore undid a delete that was on its way

**Found by** an independent model testing the operator's tools, on real processes.

**How it showed.** A session deleted 1,000 hashes in one region while their home restored them. 36 came back, and all did if that region was cut off.

**Cause.** A typed row is stored by a decision, whose result [overrules a delete](writes-that-cross-a-decision.md) that was logged before the value was created. But this value was created long before.

**Fix.** `PUT` with `NX` gives its result no date. So it loses to every write that it crosses, as a string's row does. A migration's first copy does the same.

**Test.** `TestARestoreUndoesNoDeleteThatIsOnItsWay`.

## A decision ahead of its row that left the same bytes

The same model sent `INCR` and `SET NX` ahead of rows whose value was 1, and the restore did not name those keys. It takes an equal value for its own, from a retry or an earlier run. The halt now keeps such commands out once the import says that clients may start. For earlier ones it compares deadlines too, which catches any hold with a TTL (`TestARestoreNamesTheRowsThatDecisionsCameAheadOf`). An equal value with an equal deadline, from before the import, still passes.
