# A change of TTL that finds nothing is a delete

- About: an `EXPIRE` of an evicted key, and a late extension
- State: current
- Commit: 59fc07cb
- Test: `TestAChangeOfTTLThatFindsNothingDeletesWhatWasEvictedAndNoRacingSet`, `TestSuchAnExpiryDeletesOnlyWhatItsReplicaHadHad`, `TestAnExpireOfAnAbsentKeyCancelsNoFillUntilSomethingIsEvicted`

## The problem

Each replica evicts by itself, so an `EXPIRE` can find nothing where others still have the value. [Touches](../../bugs/storage/an-expiry-of-an-evicted-key.md) carried the deadline to those. After [four more fixes](../../bugs/storage/expiries-that-evictions-hid.md) they took 231 lines and three fields of a history. They still cancelled fills in a cluster that had evicted nothing, held ended values for 70 s, and missed what an earlier release had evicted.

## Options

| option | verdict |
| --- | --- |
| Mend touches again | Each fix had added a case. A touch has no value, so it can never do what a change of TTL does. |
| An ordinary delete, with the time of the `EXPIRE` | The simplest. But it erases an acknowledged `SET` that is still on its way from another region, and goes on doing so after `evict` is off. |
| Delete only what this replica has had | Chosen. |

## The rule

The read that finds nothing names a tombstone. If the eviction's own is still in memory or on disk, that is its version. Otherwise it is the purge line: every forgotten version lies below that, and no write below it can still arrive. The tombstone is logged as a change of TTL of that version, so it needs no new kind of record. The reply of 0 is then true everywhere.

A key with no record is deleted only if some replica of the shard has ever evicted. That bit is now set by the first eviction, and not by the setting. Earlier releases kept no such bit, so their data counts as having evicted.

Release 6069996's journals hold touches, and a replay brings the evicted values back. Skipping those items would have undone their expiries, so `mvcc/released.go` reads a touch as a delete of what it would have shortened.

## Costs

- A sliding expiry at a replica that has evicted the value now erases it at the others.
- Where the bit is set, which includes every upgraded cluster, the first `EXPIRE` or `GETEX` of an absent key in a minute is a write. It cancelled racing fills too, until it was [given a target](a-ttl-change-beside-a-fill.md).

## A late extension stays a limit

An extension is acknowledged in one region just before the deadline, and is still on its way when another region's reader finds the key expired. That region cannot tell this from a run with no extension. It can refuse every expired key until it has heard all regions, which fails reads throughout a partition. It can make its miss a delete, which destroys an acknowledged write and logs active users out. Or it can miss, and show the value once the extension arrives, exactly as for a `SET` from behind a partition. Only the last keeps the other promises.

## Tests

`TestAChangeOfTTLThatFindsNothingDeletesWhatWasEvictedAndNoRacingSet`, `TestSuchAnExpiryDeletesOnlyWhatItsReplicaHadHad`, `TestAnExpireOfAnAbsentKeyCancelsNoFillUntilSomethingIsEvicted`, `TestAReleasedTouchEndsWhatItsReplicaHadEvicted`, `TestAnIdentityOfAnEarlierReleaseMayHaveHoles` and `TestALateExtensionRevivesAnExpiredKeyButNoDeletedOne`.
