# An import missed two kinds of expiry

- About: TTLs that had ended, or were given behind a cut
- State: fixed
- Commit: 5a68ecb6

**Found by** an independent test of the operator's tools, by a model.

| how it showed | cause | fix |
| --- | --- | --- |
| A key got a TTL of 500 ms during an import, and 2 s later one of an hour. Its row then came, and lived for the hour. | The probe looked only at the [last change of TTL](a-migration-and-sliding-expiries.md). | One that ended before the next was made has ended the key. When a key has had too many to keep, that time is kept. |
| A region that was cut off as the import began took `PEXPIRE k 500`. After the healing the row came, with no TTL. | Only a region that has the lease records an expiry of an absent key. | The import reads no row until every open region has been heard from after the lease, and fails if that takes 4 s. |
| By reading, a cut of over a minute in mid-import did the same. | The lease was judged by the clock. | It is judged by the time up to which every region has been heard. |

**What is left.** An expiry of an absent key in the moments before the lease reaches its region counts as one from before the import. `import --from` reads its source afterwards, and so has that TTL anyway.

**Tests.** `TestAProbeTellsOfATTLThatEndedBeforeTheNextWasGiven`, `TestAnImportDoesNotBeginWhileARegionIsCutOff` and `TestAnExpiryBehindALongCutStillCountsAgainstAnImport`.

**Cost.** With several regions an import starts about half a second later, and needs `--undo-deletes` while one is down. If a cut begins during an import, expiries of absent keys are writes until it heals. A stored change of TTL may have a negative deadline.
