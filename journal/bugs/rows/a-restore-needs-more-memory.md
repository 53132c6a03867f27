# A backup did not fit into an identical cluster

- About: a backup that does not fit where it came from
- State: fixed
- Commit: 6df116be
- Test: `TestARestoredValueLosesToAnyWriteAndKeepsNothingOfItsFill`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** 490,000 keys of 13 B with values of 32 B took 63% of the memory. Their import into an empty cluster of the same size got `OOM` after 373,000. The failure is loud, and the file stays whole.

**Cause.** Each row is a fill, whose record keeps its miss and its digest for good. 50,000 such keys took 88 B each when set, and 143 B when imported.

**Attempts.** Both were made on single records, with the store's own `join`.

| attempt | result |
| --- | --- |
| A sweep applies `history.forget` to old fills, as a later write would. | The history went from 51 B to 37 B. That backup would still not fit. |
| A sweep drops an old fill's whole history. | Replicas sweep at different times, and repair joins their records. The bare record, joined into a whole one whose miss had seen a delete, became a tombstone: an empty miss overlooks that delete. That loses a value. Joined the other way, the history came back. |

The second needs a mark in the record that says it has been judged, which is a new stored format. Importing by sets was not tried: a set beats the writes that an import must lose to.

**Fix.** A backup now [says which values were set](kinds-in-a-backup.md), and those come back as plain writes. The 50,000 keys then took 91 B each, against 84 B where they came from, since a dot lies further from its version. Loaded rows take what they took before. A file of an earlier release has no kinds, and still needs the extra room.

**Test.** `TestARestoredValueLosesToAnyWriteAndKeepsNothingOfItsFill`.
