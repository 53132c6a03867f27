# A restore of rows ended their readers' fallback

- About: `UNAVAILABLE` for an application of rows
- State: fixed
- Commit: 28017a3e
- Test: `TestARestoreEndsTheFallbackOnlyForThePrefixesOfValues`

**Found by** an independent model testing the operator's tools, on real processes.

**How it showed.** A backup had only loaded rows. After its import, read-through calls got `UNAVAILABLE` in an outage, in place of the database's row.

**Cause.** The import [mixed](../../decisions/commands/values-and-hints.md) their prefixes, in three ways.

| way | fix |
| --- | --- |
| Outside the home it checks each row with `WP.DO ... EXISTS`, and every decision counted as giving its key a value. | A decision that only reads mixes no prefix. Its own session still stops falling back. |
| `--overwrite` sets a group's key, and every `SET` counted as a value. | A group's key holds a generation, which is no value. Reads already took it so. |
| `--overwrite` deleted expired rows on a connection that had set values. A migration mended rows with such a token. | Those writes carry a token that orders them, and has no `Values`. |

**Cost.** None. A prefix that an earlier import has mixed stays so.

**Test.** `TestARestoreEndsTheFallbackOnlyForThePrefixesOfValues`. It does not cover the migration.
