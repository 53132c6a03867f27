# An expiry of an evicted key was lost

Found by an independent test of eviction, by a model.

## How it showed

Three nodes with `--evict` were over their limit. All 6,000 keys got `EXPIRE key 1` through one node. Four seconds later about 1,200 still had values at the other two, with no TTL. Their `EXPIRE` had answered 0. A region that does not evict kept such values too.

## The cause

Each replica evicts by itself. An expiry read one replica, and wrote nothing if that had no value.

## The fix

An expiry that finds nothing where the value may have been evicted writes a touch, as it does [during an import](a-migration-and-sliding-expiries.md). When that settles at a replica which has a written value, the value ends by the touch's deadline. A touch never lengthens a life. A fill that did not see it becomes a miss, as before.

It spares a value or a TTL from the second before it was made, since that may be of a write which raced its read. Our first version went by when the touch was logged. A paused replica would then have let an abandoned `EXPIRE` end a later value, so a touch now keeps the time of its ID.

| other option | why not |
| --- | --- |
| Delete the key everywhere, as the reply of 0 suggests | A sliding expiry in an evicting region would erase the values of one that has room. |
| Ask the other replicas for the value | All of this region's may have evicted it, and another region's not. |

## Tests

`TestAnExpiryThatFindsNothingIsWrittenIfTheValueMayBeElsewhere` and `TestSuchAnExpiryEndsOnlyAnOlderValue`. The finder's script left 0 of 6,000.

## Cost, and what is left

With `evict`, an expiry of a key that has no record is a write, and leaves one for a minute. Touches are up to nine bytes longer; none has been released. Other replicas learn the deadline only when the touch settles, so a very short one ends late there. A value that is evicted within a second of its write still escapes.
