# An expiry of an evicted key was lost

- About: a TTL that other replicas never got
- State: replaced by [a-ttl-change-that-finds-nothing](../../decisions/storage/a-ttl-change-that-finds-nothing.md)
- Commit: 21654792
- Test: `TestAnExpiryThatFindsNothingIsWrittenIfTheValueMayBeElsewhere`

Found by an independent test of eviction, by a model.

## How it showed

Three nodes with `--evict` were over their limit. All 6,000 keys got `EXPIRE key 1` through one node. Four seconds later about 1,200 still had values at the other two, with no TTL. Their `EXPIRE` had answered 0. A region that does not evict kept such values too.

## The cause

Each replica evicts by itself. An expiry read one replica, and wrote nothing if that had no value.

## The fix

An expiry that finds nothing where the value may have been evicted writes a touch, as it does [during an import](../rows/a-migration-and-sliding-expiries.md). When that settles at a replica which has the value, that takes the touch's deadline, unless it has ended or its own is sooner. A fill that raced it becomes a miss, as before.

A touch says up to when its replica had had every region's writes, or the time of its ID if that is earlier. It changes only a value and a TTL from before then, since that replica must have evicted those.

Two earlier versions were wrong. The first went by when the touch was logged, so that an abandoned `EXPIRE` at a paused replica could end a later value. The second only shortened lives, and spared values whose version was under a second older. An independent test of that fix, by a model, broke both rules. A sliding expiry in an evicting region ended the value everywhere at its first deadline. And an `EXPIRE` that found nothing ended a later write with an old ID, or one from behind a cut. An independent test of the core found those too, and that a touch erased every imported or filled value, however old: `TestAnEvictedFillSlidesWhereItIsStillHeld`. It broke a third version, which let a touch prolong a life: a touch has no value, so a replica that was paused or restarted had freed that at its own deadline, and disagreed with the rest.

| other option | why not |
| --- | --- |
| Delete the key everywhere, as the reply of 0 suggests | A sliding expiry in an evicting region would erase the values of one that has room. |
| Ask the other replicas for the value | All of this region's may have evicted it, and another region's not. |

## Tests

`TestAnExpiryThatFindsNothingIsWrittenIfTheValueMayBeElsewhere` and `TestSuchExpiriesChangeOnlyAValueThatTheirReplicaHadHad`. The finder's script left 0 of 6,000.

The second finder's script then had 50 sliding keys absent early, which we did not trace before it was lost. In one written anew, 50 evicted keys each were slid for 8 s, extended, made to persist, ended and left alone. All three replicas of a region with room had the right TTL for all of them.

## Cost, and what is left

With `evict`, an expiry of a key that has no record is a write, and leaves one for a minute. Touches are a few bytes longer; none has been released. Other replicas learn the deadline only when the touch settles, so a very short one ends late there. Three more cases were [fixed later](expiries-that-evictions-hid.md).
