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

**Cost.** A miss takes two trips to the home, and one more read. A constant's `add` had first been given the whole timeout, so each miss in a cut took 5 s, as an independent model found. Now any of these decisions is given up after `fallback_after`, and the process's misses then leave the home alone for 5 s, and fill as before. Then racing results still leave a miss, as do constants: the two sides of a cut cannot agree, and not to cache would be a miss too.

**What is left.** A callable's result is not stored for a minute after a decided value of its key has ended, since [such a key takes no fill](a-row-that-a-decision-touched.md). An `incr` that follows then raises `ValueError`. The client cannot tell that from a fill that lost to a delete, so it would have to run the callable again behind a placeholder. The value would then be a decided one, whose end would bar the next fill too. That was not built. `test_callables_result_is_stored_after_a_counter_has_ended` is expected to fail.

**Tests.** `test_misses_ask_a_home_that_is_out_of_reach_once_and_quickly`, `test_racing_constants_leave_the_first_in_both_regions`, `test_racing_callables_leave_one_of_their_results` and `test_caller_that_cannot_see_an_earlier_result_is_given_it`.
