# Django's `get_or_set` erased a stored value

**Found by** an independent model testing the Python client.

**How it showed.** Two regions called `get_or_set` with different constants at about the same time. The key ended with no value, and the first caller's next call stored a third.

**Cause.** A constant was stored by a fill, and racing fills that differ cancel each other.

**Fix.** A constant is stored by `add`, as in Django's own back ends, and the call returns whichever value was first. If the key's home is out of reach or full, it is still offered as a fill, so that a cut-off region can cache it.

**Cost.** A miss takes a trip to the key's home, and the value is never evicted.

**What is left.** A callable's result is still a fill, since it may be a row that is deleted while it is read. Racing results that differ leave a miss. `test_racing_callables_leave_one_of_their_results` shows it, and is expected to fail.

**Test.** `test_racing_constants_leave_the_first_in_both_regions`.
