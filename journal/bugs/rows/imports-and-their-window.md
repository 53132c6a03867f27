# An import undid expiries and evictions

- About: an import that undid expiries and evictions
- State: replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md)
- Commit: ef77ac1d

**Found by** an independent test of backups and migrations, by a model. [Bulk fills](bulk-fills-and-their-window.md) has the rule.

| how it showed | cause | fix |
| --- | --- | --- |
| A key that `EXPIRE` ended during an import came back with no TTL. | The probe saw only writes. | It tells of retimings too, and of when the last value ended. |
| An import evicted newer values, and put the backup's in their place. | An eviction left no time. | [Its tombstone](../storage/evictions-that-travelled.md) has one, and stays for a minute. |
| An `EXPIRE` that a migration sent to both caches was lost. | It found no value, and so wrote nothing. | While an import holds its lease, it leaves a dot and [its deadline](a-migration-and-sliding-expiries.md). |
| A backup turned a disputed value into a good row. | `WP.DUMP` read as `MGET` does. | [The export marks it](disputes-in-an-export.md). |

A value that merely expired counts from when the row was read, and not for the minute before that a standby may lag. Otherwise an hourly fill with a TTL of an hour would skip every key.

An `EXPIRE` of an absent key could have been made a delete, but that would beat a concurrent `SET` in another region. Leaving the dot always, and not only under the lease, would make a replicated write of every `GETEX` that misses. So one that comes *before* the import begins is still not recorded.

**Tests.** `TestABulkFillLosesToWhateverEndedAValueInItsWindow`, `TestABulkFillLosesToAnExpiryInAnotherRegion` and `TestAProbeTellsOfEvictionsAndLosses`.

**Cost.** During an import, an expiry of an absent key is a write, and counts against the allowance for deletes of absent keys.
