# An old export undid deletes

- About: an import that undid forgotten deletes
- State: replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md)
- Commit: e974f575

**Found by** reading, and listed as a limit. Independent tests of backups, by models, showed it on real processes.

**How it showed.** An import brought back keys that were deleted over 45 s before it, and groups that were invalidated. Where every region evicts, it put 399 in the place of an evicted 455, and the connection that wrote 455 read 399.

**Cause.** [Its rows](../../decisions/commands/export-and-import.md) claimed to be 45 s old, whatever their age. Servers forget a delete after a minute, so nothing can tell a key that was deleted since an older export from one that was lost.

**Fix.** An export's first line says when it began. If that is within the 45 s, the claim is true. Otherwise the import is refused before its first row, unless the cluster has no keys, or the operator gives `--undo-deletes`. `import --from` reads a live server, and needs neither.

| option | verdict |
| --- | --- |
| Date the rows by the export, and let replicas refuse them | A new cluster vouches for only a minute too, so no restore would work. |
| Have each replica keep the time of the last tombstone that it purged | Any cache in use has just purged one. It would spare only a cluster that has never deleted, for new state in journals and copies. |

**What is left.** A cluster with no keys is taken for one to restore, even if its clients deleted them all. Refusing that would protect nothing: each row is then of a key that is gone, so bringing those back is all that the operator can have asked for. An `EXPIRE` of an absent key before the import begins [leaves nothing](imports-and-their-window.md), so a row of another cluster's export keeps its own deadline. That `EXPIRE` was answered with 0, and to heed it a cache would have to keep every expiry of an absent key for ever.

**Test.** `TestAnOldExportLoadsOnlyIntoAnEmptyClusterOrOnRequest`.

**Cost.** Exports have one more line, and earlier ones count as old. The flag is needed to restore beside clients that have already written, after a partial loss, or to finish an import that broke off. Several files restore together through `cat`.
