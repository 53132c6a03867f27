# A change of TTL beside a fill

- About: an `EXPIRE` that a fill undid, and one that cancelled a fill
- State: current
- Commit: a3be62af
- Test: `TestAKeyThatTwoRegionsWarmIsNoMissForATTLGivenInBetween`, `TestATwinStaysAMissOnceNoRecordHasItsRowAndIsThenLoadedAgain`, `TestAnUnsettledTombstoneThatHasMergedAChangeEndsAHigherValue`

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

## A row that nobody has

A replica may have freed the winning twin before an extension arrives. It then takes the row from the change. If the change has another row, or has lost its own to a third record, the key stays a miss there, though a replica that got the change in time shows the row. So in this one case the order of a join matters.

No design avoids that miss, if it frees the values that it cannot show while regions are cut off. Take two regions behind a cut:

1. Both find the same tombstone, and load the key. B's miss has also seen a third region's write that lost to that tombstone, and A's has not. B's fill has the higher version.
2. A extends the TTL of its fill.
3. That write reaches A, and cancels A's fill. A frees the row, and in time drops its log.
4. B's fill expires. B frees the row, and drops its log.
5. The cut heals.

Now no machine has the row, so every design gives a miss. Had the cut healed before step 4, B would have had the row and its extension. To make the two orders agree, a design must take one of these:

| option | verdict |
| --- | --- |
| Give a miss in both: an extension never reaches a twin, or cancels it | The rare miss becomes a certain one. That is the first bug above. |
| Keep cancelled or expired rows until every region has been heard | In a partition, neither a delete nor a TTL would free a row's memory. |
| Let a freed twin's tombstone beat the change | The tests of the join would pass, but each replica frees for itself. So they would still differ, and after every late extension. |

We took none. The replicas agree on the version and on all of the key's past, so the next load ends the difference. Until then the miss beats the row wherever a copy brings the two together, even if it began as an eviction.

At first the tests of the join excused any twin that had been freed, and then compared only versions. Now `rowMayBeGone` also requires that the change can have lost the row, and the pasts must be equal to the byte. It applies to 706 of 300,000 random stories. `TestATwinStaysAMissOnceNoRecordHasItsRowAndIsThenLoadedAgain` plays the steps above in each order.

Those 300,000 stories found a wrong answer too, in seven. A shortcut in lookups passed over a lone tombstone that had merged a change which found nothing. So the value that the change had ended was shown until that entry settled. `TestAnUnsettledTombstoneThatHasMergedAChangeEndsAHigherValue` fails without the fix. Four more stories fail since they give two writes one dot, which no log does.

## Tests

`TestAFillFromAnotherRegionDoesNotUndoAChangeOfTTL` and `TestAnExpireOfAnAbsentKeyCancelsNoFillWhereValuesWereEvicted` fail without the rule, alone and in an atomic write. The tests of the merge's law now draw both kinds of target.

The oracle at first took a twin's new deadline for a wrong one (seed 32001561 of `-scopes`). It then allowed that if the fill's miss came before the change had ended. But in seed 33015619 the miss was made 12 ms later, at a replica that lagged. Now a fill may take a change only if its miss's cut did not cover the changed fill's stamp. With a flaw that gives the change to every later fill, 11 of 775 schedules fail, under either oracle.
