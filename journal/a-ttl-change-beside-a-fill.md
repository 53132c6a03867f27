# A change of TTL beside a fill

## The problem

Two bugs had one cause. A fill of an absent key takes its version from its own replica's purge line, so that version says nothing of when it was loaded. Yet a change of TTL was judged by versions alone.

1. Two regions load a key at once, and one changes its TTL. If the other's fill has the higher version, it wins, and the acknowledged change is gone.
2. An `EXPIRE` that [finds nothing](a-ttl-change-that-finds-nothing.md) deleted all below the purge line. A racing fill has an earlier line, so it was deleted too.

## Options

These were weighed by reasoning. Only the last two were built.

| option | verdict |
| --- | --- |
| Give the changed fill a version above its twins | It would pass concurrent `SET`s too, and erase them. |
| Give the change a dot, as a write has | A sliding expiry in a far region would cancel every reload after a delete, for a round trip. So would a late copy of the change. |
| Keep evictions' tombstones for two minutes, and delete below that | It doubles their disk, and still cancels a fill of an old tombstone. |
| Call the second a limit | No proof exists: a fill says when its miss was made. |
| Record the change's target, and cancel that one's twins | The merge stays simple, but a key that two regions warm becomes a miss. `TestAKeyThatTwoRegionsWarmIsNoMissForATTLGivenInBetween` caught it. |
| Record the target, and give its twins the new deadline | Chosen. |

## The rule

A key's past keeps the targets of the last minute's changes, in `mvcc/aims.go`. They merge in any order, and the winner is judged by them.

- A change to a fill holds for any other fill whose miss had not found that one gone. Of several changes, the one whose fill saw the highest tombstone wins, and then the latest. Ordering them by ID alone would let a late extension of an old row push out a change to its successor.
- A change that finds nothing has version zero, and ends a value only if its version, its miss and its last change of TTL are all from before the purge line. Every value that the replica can have forgotten is such a one. A fill whose miss is that old is refused anyway.

An `EXPIRE` that must read again, and finds the twin of its target, changes the twin.

Stored changes have no target, and are judged as before. So replicas that replay an old journal agree with those that had settled it.

## Cost

A fill whose TTL was changed takes about 45 more bytes, until its key is next changed a minute or more later.

A replica may have freed the winning twin as expired before an extension arrives. It then takes the value from the change. If it has merged that change with a third fill first, the value is gone, and the key stays a miss there until it is loaded again. The tests of the merge allow that one difference.

## Tests

`TestAFillFromAnotherRegionDoesNotUndoAChangeOfTTL` and `TestAnExpireOfAnAbsentKeyCancelsNoFillWhereValuesWereEvicted` fail without the rule, alone and in an atomic write. The tests of the merge's law now draw both kinds of target.

The oracle at first took a twin's new deadline for a wrong one (seed 32001561 of `-scopes`). It now allows that if the fill's miss came before the change had ended. Seed 33015619 at 94eb96b2 still fails with "wrong deadline". Its fills are twins too. The second one's miss was made 12 ms after the `PERSIST` had ended, but at a cut of 786805, which is before the first fill's stamp of 794763. So the rule applies, and the oracle's test by real time is too narrow. It should compare those stamps.
