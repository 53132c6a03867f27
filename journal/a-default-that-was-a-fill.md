# Django's `get_or_set` erased a stored value

**Found by** an independent model testing the Python client.

**How it showed.** Two regions called `get_or_set` with different constants at about the same time. The key ended with no value, and the first caller's next call stored a third.

**Cause.** A constant was stored by a fill, and racing fills that differ cancel each other.

**Fix.** A constant is stored by `add`, as in Django's own back ends, and the call returns whichever value was first. If the key's home is out of reach or full, it is still offered as a fill, so that a cut-off region can cache it.

**Cost.** A miss takes a trip to the key's home, and the value is never evicted.

## Callables

A callable's result must stay a fill, since it may be a row that is deleted while it is read. So racing results that differed still left a miss, and their callers kept different values.

| option | verdict |
| --- | --- |
| Store a placeholder by `add`, and replace it by compare-and-set | Safe, but no cached page could be evicted, and a region's callers would all run the callable. |
| Agree on a value in another key, which all then fill | A value from before a delete could be filled after it. |
| **Take turns to fill, by a hold at the key's home** | Chosen. The release follows the fill, so the next holder reads that fill, and returns it. |

A call that found a value just before it filled had also told the cache that there was no row, which cancelled that value if it was a fill. It no longer does.

**Cost.** A miss takes two trips to the home, and one more read. While the home is out of reach, each of those is given up after `fallback_after`, and the call fills as before. Then racing results still leave a miss, as do constants: the two sides of a cut cannot agree, and not to cache would be a miss too.

**Tests.** `test_racing_constants_leave_the_first_in_both_regions`, `test_racing_callables_leave_one_of_their_results` and `test_caller_that_cannot_see_an_earlier_result_is_given_it`.
