# A late write beat a revision that had moved to disk

- About: a late write that beat an archived revision
- State: fixed
- Commit: adcda64e

**Found by** independent tests of the commands and of the Go client, by a model.

**How it showed.** `WP.DEL k REV 6`, enough other deletes to move tombstones to disk, and then `WP.SET k v REV 5`. Read-through gave revision 5 for 141 of 150 keys, until each was written again.

**Cause.** `Store.recall` fetched an archived tombstone for a set only if it might have a higher version. A dispute is judged by the records that *lost*, so the set began with an empty history.

**Fix.** A record with a revision fetches its key's tombstones from every run. Any other write fetches them from the runs that were told of a row or a revision after it began, which each run's `Bounds.Told` says. Both do so even if the key is in the table, since a plain delete in between leaves the older tombstone on disk.

**Not done.** Reading the archive in `Disputed` would race between shared reads, and the dispute would end at the purge. The runs' `Lapse` would do in place of `Told`, but a backlog of plain writes would then read the disk for each key.

**Test.** `TestTombstonesOnDiskDisputeWhatThoseInMemoryDo` runs one story against two stores, and archives one at random. It failed at its 184th step.

**Cost.** While the archive is not empty, a write with a revision reads one page's directory in each run, and every write decodes its history once more. Not timed. No format changes.
