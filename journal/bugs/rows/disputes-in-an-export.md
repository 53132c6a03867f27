# A disputed value in an export

- About: an outdated row that a backup made good
- State: fixed
- Commit: 8c07c84c
- Test: `TestADisputedValueIsExportedAndImportedAsSuch`, `TestAnExportKeepsADisputeUnderItsChecksum`

**Found by** an independent test of backups, by a model. An independent test of the first fix, by a model, found that wrong too.

**How it showed.** A late `SetRow` was a miss for read-through calls. After an export and an import it was a hit, for the key's life.

**Cause.** The export did not say that the value was disputed, and an import makes fills, which never were.

**A wrong fix.** `WP.DUMP` left such values out. But `GET` gives them, and any `SET` that races a load is one. An export then lacked 10 to 20 of 20 acknowledged values, and exited 0.

**Fix.** An export reads with `WP.EXPORT`, which marks disputed values. Their rows have `"disputed": true`, under the checksum. The import passes that on in the ticket, and the fill keeps it in its history. It is then given to `GET`, and is a miss for read-through calls until one has loaded the key. `WP.DUMP` is unchanged, since released tools check its reply's length.

**Tests.** `TestADisputedValueIsExportedAndImportedAsSuch` and `TestAnExportKeepsADisputeUnderItsChecksum`.

**Cost.** A new command, a field in exports that older importers refuse, and a byte in such a fill's history.
