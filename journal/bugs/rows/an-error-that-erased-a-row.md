# A loader's error erased a written value

- About: an absence that replaced a written value
- State: fixed
- Commit: eade5a31
- Test: `TestAbsenceErasesNoValueThatItsMissPassedOver`, `TestAnAbsenceErasesNoValueThatItsReplicaHasEvicted`

Found by an independent test of read-through with missing rows, by a model.

## How it showed

With the database down, two read-through calls around a `SetRow` left the key a miss for everyone, 5 times of 5. No release had this.

## The cause

A loader's error is sent as an absence. The first made the `SetRow` disputed, so the second call's miss passed over it, and its absence replaced it as a row would.

## The fix

A replica refuses an absence that would replace a written value, with `STALE`. The client then marks its token, as for any absence that the cache does not take.

## Tests

`TestAbsenceErasesNoValueThatItsMissPassedOver`.

## Cost

A disputed value whose row is really gone stays for plain reads until its delete comes.

## A value that had been evicted

Found by an independent test of eviction, by a model. A region that does not evict held 2,000 written values. One that does missed some, and answered each miss with an absence. About 400 were then gone in the first region too.

The refusal needs a live value at the replica that takes the absence. That one had an eviction's tombstone, or nothing once that is purged, and the absence lay just above either.

Such an absence now takes the lowest of all versions, unless it answers a delete, an expiry or a fill that its replica holds. It replaces nothing, and acts only by its dot. That cancels every fill which did not see it, and makes a written value disputed, so no read-through gives the row that is gone. Plain reads keep the value. A miss that finds such an absence counts as finding nothing, so the next row still replaces the value everywhere. The absence also ends its key's lease, which only a higher version did before.

| other option | why not |
| --- | --- |
| `STALE` wherever a value may have been evicted | In an evicting region that is every missing row, and the mark in the token [harms other keys](a-missing-row-that-hid-other-keys.md). |
| Spare the value in the join | Replicas would disagree on the highest version, and each way of finding it would need the exception. |
| The lowest version for every absence | A fill of the first release has no digest, and only a higher version cancels it. |

**Test.** `TestAnAbsenceErasesNoValueThatItsReplicaHasEvicted`: with the tombstone and without, settled or not, for sets and fills. The finder's script lost 355 values before, and none after.

**Cost.** The value stays a miss for read-through calls until its row is loaded, though the absence was only a loader's error. Such an absence is a few bytes longer. No format changes.
