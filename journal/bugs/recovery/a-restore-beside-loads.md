# A restore beside clients lost values, and succeeded

- About: values that a restore lost, though it succeeded
- State: fixed
- Commit: ce74c696
- Test: `TestARestoreOutsideTheHomeDecidesNoKey`, `TestARestoredValueBeatsAFillThatMissedItHoweverFarThatReplicaHasPurged`, `TestARestoreNamesTheValuesWhoseLoadsFoundNoRow`

**Found by** an independent model testing backups. The third race was suspected from reading, and then shown.

| how it showed | cause | fix |
| --- | --- | --- |
| 359 of 20,000 restored `Set`s were misses, after sessions had read them. | A load missed the key in a region that the value had yet to reach. Its fill lay above the value, and the two cancelled each other. | A key that has never had a value fills from version zero. |
| A `Set` was skipped, and the import exited 0. | A load had found no row, which the import took for a delete. | `WP.EXPORT` says `sought` for such a key, and the import names it. |
| A counter of 1000 was 1, and the import exited 0. | It ran outside the key's home, and read the key back before an `INCR` from the home had arrived. | It first reads each such key in its home, with a token that covers the row. |

## Where a restored value lies

It must lose to every write and decision that the import did not see, and beat every fill. A miss of a key with no record took the purge line as its version, in case a higher tombstone had been purged. That line moves, and differs between replicas, so a later fill passed the value.

| option | verdict |
| --- | --- |
| Put the value seconds above the purge line. | It would undo a racing decision, and a long cut would still let fills pass it. |
| Cache no loads while a restore runs. | Every read would go to the database just when the cache is cold, and a region that is cut off would not hear of it. |
| Have the import wait for all regions, and write such keys again. | A ticket is good for a minute, so a fill can come after the import has ended. |
| **Use the purge line only once the replica has purged something.** | Chosen. A file is taken only by a cluster that has forgotten nothing, so that is just when it matters. Fills are then at time 0, restored values at time 2, and decisions above both. |

A replica in another region could purge its first tombstone just before the import's lease reaches it. Its fills would then lie above the value, as before. That takes a delete or an expiry almost exactly a minute before the restore, in a cluster that is meant to be new.

## A load that came first

Storing the value anyway would be wrong if it was the `Set` of a row that the database has since deleted. The import cannot tell, so it names the key and fails, as it does when the load found a row.

## An `EXPIRE` that came first

It answers 0, and the row later comes with its own deadline. The caller was told that no TTL was set, and the result is that of Redis when a `SET` follows. To do otherwise, the `EXPIRE` would have to leave a record that either drops the row or gives it a TTL that was refused. Nothing was changed.

## A mistake in the fix

A second model found that the read in the home was made for skipped rows too. A decision that finds a tombstone leaves its own, so a key that a client had deleted looked decided, and the restore failed. Only keys that had no history are now read there (`TestARestoreOutsideTheHomeDecidesNoKey`).

**Cost.** Outside the home, each batch of 512 rows takes a round trip there, and the restore fails if the home stays out of reach for a minute.

**Tests.** `TestARestoredValueBeatsAFillThatMissedItHoweverFarThatReplicaHasPurged`, `TestARestoreNamesTheValuesWhoseLoadsFoundNoRow` and `TestARestoreNamesARowThatADecisionInAnotherRegionMissed` each fail without their fix. The finder's script went from 45 misses of 60 to none. A test of the first race on real processes passed without the fix too, since the purge lines fell the other way, and was dropped.

Three tests in package `replica` stood for a replica that had purged a tombstone by giving it none. Their set-up now also sets `Forgot`, as a purge does. Their checks are unchanged.
