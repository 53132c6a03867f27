# An import after a recovery restored nothing

- About: an import that restored nothing
- State: fixed
- Commit: ef77ac1d

**Found by** an independent test of backups, by a model.

**How it showed.** An import straight after `waypoint recover` skipped every key of the recovered shards as outdated, and exited 0.

**Cause.** A miss's version is raised to the time of the shard's last loss, and the entry server took that for a write of the key.

**Fix.** A replica does not claim to remember anything from before a loss. So such a row gets `BADID`, which says to wait a minute, and the import fails. It cannot be made: the lost writes may have included a delete in its window.

**Test.** `TestAProbeTellsOfEvictionsAndLosses`.

**Cost.** For a minute after a loss, `Warm` fails for that shard where it used to skip its rows.
