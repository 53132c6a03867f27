# Marks from many regions

- About: dividing a key's room for marks
- State: fixed
- Commit: 1ffb410f
- Test: `TestNoMarkIsDroppedWhenRegionsMeet`, `TestNoMarkIsDroppedWhenRegionsAreAddedBehindACut`, `TestABurstOfAtomicWritesToOneKeyGetsThrough`

Found by a reading of the code, by a model. It was shown in a unit test, and not on real processes.

## How it showed

A history has room for 2,304 marks, and drops the lowest beyond that. If that is the mark of a committed write whose value has yet to be applied, readers see its other keys without this one.

## The cause

Each region took up to 1,152 marks of a key, so the room sufficed for only two regions that did not hear of each other.

## The fix

The room is divided among the regions that hold the shard. A larger history would not do: its length has 16 bits in the table and the journal.

## Tests

`TestNoMarkIsDroppedWhenRegionsMeet`.

## Cost

A key with failed writes slows down sooner in a large cluster: from 510 open marks with two regions, 382 with three, and 218 with six.

## A region that is added behind a cut

Two regions that had not heard of a new one each took half of the room, and the new one took a third more. So the room is now divided as if there were one region more. That cost a third of the marks with two regions, and nothing with one. `TestNoMarkIsDroppedWhenRegionsAreAddedBehindACut` fails without it.

## Several regions that are added behind a cut

Two that were added behind the same cut could still pass the bound.

**Tried first:** dividing by the most regions that there can be. Hot keys then slowed down from 190 open marks in every cluster, and `TestABurstOfAtomicWritesToOneKeyGetsThrough` had its 65th write refused.

**Fix.** A replica takes only a twentieth of the room until every other region has reported having its region's writes. The regions for which that holds all know of each other, so k of them leave one share of k + 1. The others are at most 8 − k, and (k + 1)(8 − k) is at most 20. The same test now tries every number of old and new regions.

**Cost.** A replica that has started behind a cut, or while a counterpart is down, takes the small share too. A hot key there slows down from 75 open marks.
