# A chord's error handler had one branch's session

- About: a Celery handler in one branch's session
- State: replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md)
- Commit: b466336c

**Found by** an independent test of the clients, by a model.

**How it showed.** One branch wrote a hold, and another failed. The callback's error handler missed the hold, with no error, in 20 of 25 chords.

**Cause.** Celery calls a handler that takes the request and the exception directly, inside the task that finds the chord failed. So it ran in that task's session.

**Fix.** No signal marks that call, so `install` wraps the result back end's `chord_error_from_stack`, and hides the session there. The handler gets `NOSESSION`, as the callback does. A single task's handler keeps that task's session.

**Test.** `test_error_handler_has_its_tasks_session_but_none_of_a_chords_branch`.

**Cost.** Such a handler must start a session of its own to use the cache.
