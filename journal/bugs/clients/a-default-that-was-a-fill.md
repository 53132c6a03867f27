# Django's `get_or_set` erased a stored value

- About: a `get_or_set` that erased a value
- State: fixed for constants
- Commit: 47cd1d6b

**Found by** an independent model testing the Python client.

**How it showed.** Two regions called `get_or_set` with different constants at about the same time. The key ended with no value, and the first caller's next call stored a third.

**Cause.** A constant was stored by a fill, and racing fills that differ cancel each other.

**Fix.** A constant is stored by `add`, as in Django's own back ends, and the call returns whichever value was first. If the key's home is out of reach or full, it is still offered as a fill, so that a cut-off region can cache it.

**Cost.** A miss takes a trip to the key's home, and the value is never evicted.

## A home that is out of reach

`add` was first given the whole timeout, so each miss in a cut took 5 s, as an independent model found. It now gives up after `fallback_after`, or at the first refusals, and the constant is offered as a fill. The call waits for the home only if that fill did not store it. To leave the home alone for 5 s after a failure was tried and undone: it also turned away the keys of healthy homes.

## Callables

A callable's result must stay a fill, since it may be a row that is deleted while it is read. So racing results that differ leave a miss, and their callers keep different values.

| option | verdict |
| --- | --- |
| Store a placeholder by `add`, and replace it by compare-and-set | Safe, but no cached page could be evicted, and a region's callers would all run the callable. Not built. |
| Agree on a value in another key, which all then fill | A value from before a delete could be filled after it. Not built. |
| Take turns to fill, by a hold at the key's home | Built, and undone. It kept the first result, for two trips to the home at each miss. But the hold is a decided value, so one call ended the fallback to the database for a site that had only rows. An independent model found that. |

A call that found a value just before it filled had also told the cache that there was no row, which cancelled that value if it was a fill. It no longer does.

**What is left.** Racing callables still leave a miss, and so do constants while the home is out of reach: the two sides of a cut cannot agree. `test_racing_callables_leave_one_of_their_results` is expected to fail.

A callable's result is also not stored for a minute after a decided value of its key has ended, since [such a key takes no fill](../rows/a-row-that-a-decision-touched.md). An `incr` that follows then raises `ValueError`. The client cannot tell that from a fill that lost to a delete, so it would have to run the callable again behind a placeholder. The value would then be a decided one, whose end would bar the next fill too. We built it for `incr` alone, which ran the callable again and then added its delta. An independent model testing that found a count of 3 for 2 rows, on 10 of 10 keys: the caller had inserted its row in between. So it was taken out. `test_callables_result_is_stored_after_a_counter_has_ended` is expected to fail.

**Tests.** `test_racing_constants_leave_the_first_in_both_regions`, `test_constant_waits_for_its_home_only_if_no_fill_can_store_it` and `test_call_that_finds_a_result_as_it_is_about_to_fill_cancels_none`.
