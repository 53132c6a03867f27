# A copy that was broken off

- About: a new region that lacked older keys
- State: fixed
- Commit: fb659b67
- Test: `TestARefoundingWhoseSourceDiesInMidCopyKeepsItsValues`, `TestACopyIsAskedForTheOldValuesThatTheReplicaMayLack`

**Found by** an independent test of membership changes, by a model.

**How it showed.** A region was added while the old one was out of reach for 2.5 s. It had 42 of 1,500 keys for good, answered misses to their writer's token, and called itself healthy. If the source died instead, and was retired with `--gone`, every region lost every value.

## The cause

The first step of a copy brings the source's horizon and purge line, which its settled records need. Positions and watermarks come only at the end. A founder whose source fell silent started its group on the part that had come, and kept both claims:

- Its next copy asked only for values after the purge line, so the older ones never came.
- It reported the horizon as shown. That put the dead region's final time past every watermark, which counts as a loss.

## The fix

| rule | where |
| --- | --- |
| A founder with no epoch drops the part of a copy that it has, before it asks again or founds. | `dropBrokenCopy` |
| A founder whose source fell silent waits, as `awaits nodes`, until a region with data answers or the source's is retired. | `awaitsSource` |
| A copy leaves out only values from before the asker's own watermarks, and before its oldest mark of an atomic write. | `holdsValuesBefore` |

The second rule matters most after `recover`. A wiped region whose source was away for over 6 s started without it, and hid all older values in every region.

The mark in the third came from reading. An atomic write's value keeps its version however late it is applied, so a copy could skip it and leave the asker with the mark alone.

**Not chosen:** to clear every founder, whose disk may be the last copy after a loss of power; or to delay the horizon, without which settled records show too early.

**A wrong guess:** that resets of a link would leave the same hole. The founder still has a recent answer then, and asks again. The story for that passes without the fix, and stays as a guard.

## A founder with data of its own

It cannot drop a broken copy without its own records. So if its region had lost power, and the source's died for good in mid-copy, the shard still dropped its older values.

Such a founder now stores what it lacks as entries that depend on the source's horizon, as after a partition. It takes the horizon and the purge line only with the last step (`stepToStore`). If the source's region is retired first, those entries go with its other last writes. The copy waits until the restart is announced, or they would count as dependents of lost writes. `TestARefoundingWhoseSourceDiesInMidCopyKeepsItsValues` fails without that. Until the copy ends, the founder holds both the old and the new value of each changed key, in memory or on disk.

## What stays

A copy that a reset breaks begins again from its start.

## Tests

`internal/lab/sim/brokencopy_test.go`, and `TestACopyIsAskedForTheOldValuesThatTheReplicaMayLack`. Random schedules add regions to runs too short for a purge.

## Cost

A new or recovering region stays down while its only source is, where it used to start empty. No format changes.
