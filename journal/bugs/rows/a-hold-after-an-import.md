# A cluster that comes from an export grants a hold again

- About: a hold from after the export, and rows that undid deletes
- State: fixed
- Commit: 40578313
- Test: `TestNoDecisionComesBetweenARestoresFirstRowAndTheOperatorsWord`, `TestOnlyARestoreThatHasBegunHaltsDecisions`, `TestHaltsAndReceiptsFollowAKey`, `TestARestoreUndoesNoDeleteThatIsOnItsWay`, `TestARestoreNamesTheRowsThatDecisionsCameAheadOf`, `TestARestoreNamesARowThatAnIncrementHasEqualled`

**Found by** reading, by a model. It was a stated limit.

**How it showed.** A seat was held after an export. A new cluster imported that file, and at once gave the seat to somebody else.

**Cause.** An export is a loss of every later decision, but nothing tells the new cluster so.

**Attempt.** At a file's first line, `waypoint import` put a halt on every rule of the table of homes. That is the halt that a change of scope carries, so it followed its keys, showed in status, and ended with `home resume`. Only `PUT` and reads passed it. The hold was then refused, on real processes. It was taken out for these reasons:

- Export and import are promised to run beside clients, and a new cluster to take a backup with no further step. An unattended restore now ended with every counter and collection refused.
- A change of homes needs every region, so an import could not end during a cut.
- An independent tester's script, which uses counters during and after a restore, could no longer pass.

**No narrower halt will do.** Take two sources whose exports are the same, byte for byte. In one a hold is granted afterwards, and in the other none is. The new cluster gets the same file and the same request in both, so it refuses a decision in the second or grants the hold again in the first. The file cannot even say which keys to refuse, since the hold's key need not be in it. Only the operator knows, and can keep clients out for as long as a hold lasts.

**Fix.** So we now pay those three prices, since a refusal beats a seat that is sold twice. Before its first row, the import records its time in the table of homes, and every home refuses the decisions that change a key until `home resume`. `PUT`, reads and counted deletes pass. One time for the whole table replaces the halt on every rule, so a cluster of one region still has no rules. A file that fails before its first row halts nothing.

The halt begins at the first row and not at the last. So no `INCR` starts from nothing during an import, and no `SREM`, `HDEL`, `DELIFEQ` or `SET XX` misses its row.

| option | why not |
| --- | --- |
| Refuse every client until the import ends. | It would add only `EXPIRE`, and not one that came before the import. An import that dies would leave the whole cache down, and every call would have one more question to ask. |
| Halt only a cluster that has made no decision yet. | One early client would switch the rule off in silence. |
| Go on without the halt in a cut. | The far region's homes would grant holds again. |

**Cost.** A restore has one more step, needs the operator's password, and takes about 0.5 s longer. It waits while a region is cut off, so two tests now cut theirs after the import has begun. With the refusal taken out of the decider, the simulator's operator finds a hold that was granted after an import.

## A restore undid a delete that was on its way

**Found by** an independent model testing the operator's tools, on real processes.

**How it showed.** A session deleted 1,000 hashes in one region while their home restored them. 36 came back, and all did if that region was cut off.

**Cause.** A typed row is stored by a decision, whose result [overrules a delete](../decisions/writes-that-cross-a-decision.md) that was logged before the value was created. But this value was created long before.

**Fix.** `PUT` with `NX` gives its result no date. So it loses to every write that it crosses, as a string's row does. A migration's first copy does the same.

**Test.** `TestARestoreUndoesNoDeleteThatIsOnItsWay`.

## A decision ahead of its row that left the same bytes

The same model sent `INCR` and `SET NX` ahead of rows whose value was 1, and the restore did not name those keys. It takes an equal value for its own, from a retry or an earlier run. It now compares deadlines too, which catches any hold with a TTL (`TestARestoreNamesTheRowsThatDecisionsCameAheadOf`).

That left an equal value with an equal deadline, such as an `INCR` ahead of a row of 1. But a restore's own copy has no date, and every other change has one. The restore now asks for that with `WP.COPIED`, for just those keys, and names the dated ones. A new word in `WP.EXPORT` would have changed the reply for all its readers. `TestARestoreNamesARowThatAnIncrementHasEqualled` shows it, and that a second run passes its own copies.

**Cost.** One more read for a batch with such keys. An import into the cluster that the file came from now names its decided keys and fails, even if none has changed since.
