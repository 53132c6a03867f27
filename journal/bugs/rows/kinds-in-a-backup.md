# A restore changed what its keys were

- About: a restore that made values of rows, and rows of values
- State: fixed
- Commit: a344773c
- Test: `TestEveryKindOfRecordOutlastsEveryCarrier`, `TestARestoreNamesTheRowsThatDecisionsCameAheadOf`

**Found by** an independent model testing backups, and by a model's review of the design.

| how it showed | cause |
| --- | --- |
| A load replaced a restored `Set`. | The file did not tell a write from a fill, and all rows became fills. |
| A row whose TTL a decision had changed became a value that no load or `Invalidate` dropped. | `WP.EXPORT` gave its type, and not that it was a hint. |
| Of two joined backups, the older one's value came back. | Decided rows went past the note of keys whose first row had expired. With `--overwrite`, an expired row was passed over. |
| A counter of 1000 was 1 after a restore beside clients, which exited 0. | An `INCR` came first, and the row was skipped as outdated. |

**Fix.** `appendKind` in `server/dump.go` is the one place that says what a key holds, and `transfer.Kind` carries that through the file. A restore reads its keys back, and fails if a decision has left something else, or a load has taken a value's place.

An independent model testing the operator's tools found three more:

- With `--overwrite` outside the home, a key's earlier row beat its last, decided one. The `PUT`'s token covered only plain commands; it now covers every write of its lane.
- `--overwrite` stopped at a node that was cut off, because `MASTERDOWN` counted as final.
- An import brought back a deleted key once its scope's only region was retired. Only that region knew that it had forgotten a key, so such a cluster now refuses files.

An expired row with a revision is now sent last, so a higher revision may follow it.

## How a `Set` comes back

It must be a value, and yet lose to every write that the import did not see.

| option | verdict |
| --- | --- |
| An ordinary `SET` | It undoes newer writes. |
| `PUT NX` under `WATCH` | It takes three trips for each key, and the value is never evicted. |
| A fill with a flag that says "written" | Each of seven tests of `Filled` would need it too, and the record keeps a fill's 55 B. |
| **Screen it as a fill, and log a plain write at the fill's version** | Chosen. That version lies below every write that can still arrive. The key has no history, so there is no rival to judge. |

An independent model testing this fix found two mistakes in it. The new tool took the 0 that nodes of 2ca5181a give for a `Set` to mean a loaded row, so fills now have a word too. And `--overwrite` sent loaded rows with a TTL, which a pause of 2 s made that much late, so `WP.SET` now takes a deadline.

**Cost.** A restore reads each row once more, and keeps 8 B for each loaded row. `WP.EXPORT` has three new words, which an earlier `waypoint export` refuses, and files have a new field. An earlier file lacks the kind, so its `Set`s still become rows. Its decided strings that begin with a group's generation become hints.

[Three races with clients](../recovery/a-restore-beside-loads.md) were left by this fix, and mended later.

**Tests.** `TestEveryKindOfRecordOutlastsEveryCarrier`, `TestARestoreNamesTheRowsThatDecisionsCameAheadOf` and the other tests in `restoreraces_test.go`.
