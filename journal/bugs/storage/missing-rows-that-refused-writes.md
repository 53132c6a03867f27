# Lookups of missing rows had every write refused

- About: absences that counted as short-lived keys
- State: fixed
- Commit: 3863dcfe
- Test: `TestAMissingRowDoesNotCountAsARecentTombstone`

**Found by** an independent test of read-through calls, by a model.

**How it showed.** After 104,000 lookups of distinct rows that do not exist, with keys of 500 B, an empty cache of 64 MiB gave `OOM` to every `SET`. The lookups went on.

**Cause.** Each leaves a tombstone with a fill's dot, which [the bound on tombstones](tombstones-and-the-disk.md) took for a short-lived key's. But it is admitted as a delete, so the refusals fell only on others.

**Fix.** It does not count there, and neither does a delete that follows it. The allowance for deletes of absent keys bounds both.

**Test.** `TestAMissingRowDoesNotCountAsARecentTombstone`.

**Cost.** Like deletes of absent keys, such lookups can take disk beyond three times the limit, up to their allowance.
