# Two bounds that keys on disk broke

- About: empty values, and a page of `SCAN` with no bound
- State: fixed
- Commit: 0e86c036
- Test: `TestNewKeysWithEmptyValuesNeedRoomToo`, `TestAListingReadsFewSpilledKeysAtOnce`

**Found by** an independent model testing storage. Both follow a restart with a limit below the data.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| 250 MB of keys with empty values took a node of 64 MiB to 300 MiB. | An entry waited on disk only if its value was longer than the old one. | A new key needs room too. | `TestNewKeysWithEmptyValuesNeedRoomToo` |
| One page of `SCAN` had 80,000 keys, and held other reads for over a second. | A page was sized by the keys in memory alone. | It also ends after the range of hashes that holds about 512 of those on disk. | `TestAListingReadsFewSpilledKeysAtOnce` |

**Cost.** Such a `SCAN` takes more pages. Keys that were crafted to share a hash can still make a long one.
