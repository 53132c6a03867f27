# A signal left a Python session current

- About: a signal as a Python session ends
- State: fixed
- Commit: dbc62880

**Found by** a reading of [the fix for interrupted calls](interrupted-python-calls.md). With real signals in a loop of `with Session()`, 942 of 20,000 left the inner session current.

**Cause.** The interpreter may run a handler as it enters `__exit__`, before any `try`.

**Fix.** A `with` statement looks up `__exit__` just before it calls `__enter__`, and drops that bound method as it ends, even by an exception. A weak reference to it then leaves the scope, if nothing else has. None of 20,000 stayed current.

An independent test of that fix, by a model, found stale reads on Python 3.14. It lets a bound method go before running it, so the scope was left twice, and an outer `with` of the same session ended too. The object that is watched is now a `partial`, which is kept for the call.

**Tests.** `test_inner_session_ends_though_its_exit_never_begins`, and `test_a_session_that_is_entered_again_stays_current`, which CI also runs on 3.14.

**Cost.** An empty `with session:` took 4.7 µs in place of 2.2, in one run on a busy machine. It relies on CPython's counting of references.
