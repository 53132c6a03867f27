# An evicted value came back after a change of scope

- About: an evicted value that came back
- State: fixed
- Commit: 7fdec819
- Test: `TestAPrefixThatWasEvictedIsVacantOnlyOnceTheJournalHasNoneOfIt`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A prefix's keys had all been evicted, so `scope add` went ahead. A session set and deleted the keys, the nodes were restarted, and the scope was removed. The session's own token then read the first, evicted values.

**Cause.** Evictions are not journalled. The replay put those values back in the shards that the prefix had left, where no later write reached them.

**Fix.** A replica whose node has evicted anything is vacant only once a checkpoint that began after its search has replaced the older journal. Journalling "drop this prefix" would be quicker, but a replay would have to apply it to entries that are unsettled, spilled or put off as well.

**Test.** `TestAPrefixThatWasEvictedIsVacantOnlyOnceTheJournalHasNoneOfIt`.

**Cost.** With `--evict`, a change of scope compacts the journal of each node that holds the prefix's shards, and the prefix is refused until then.
