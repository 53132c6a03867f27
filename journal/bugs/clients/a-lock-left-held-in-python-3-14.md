# A signal left a Python session locked

- About: a hang after a signal
- State: fixed
- Commit: f11cfbd8

**Found by** an independent model testing the Python client.

**How it showed.** On Python 3.14, a signal's handler raised in one thread, as Celery's soft time limit does. The other threads of its session then hung for good.

**Cause.** That interpreter may run a handler after a `with` statement has taken its lock, and before the block that would release it.

**Fix.** The client takes each lock inside a `try`, whose `finally` releases it if this thread has it.

**Cost.** Two more calls for each use of a lock. It was not timed.

**Test.** `test_session_is_not_left_locked_by_a_handler_that_runs_just_after_it_is_taken`, whose lock raises at that moment.
