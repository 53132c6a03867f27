# A handler that was linked to a chord's branches

- About: a Celery error handler with one branch's session
- State: replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md)
- Commit: a47bf928

**Found by** an independent test of the clients, by a model.

**How it showed.** With Celery's `task_allow_error_cb_on_chord_header`, a chord's error handler ran twice, and one call silently missed another branch's write.

**Cause.** That setting links the handler to each branch, which calls it outside [what had been wrapped](a-chords-error-handler.md).

**Fix.** A worker with that setting calls a branch's handlers with no session.

**Test.** `test_error_handler_that_is_linked_to_a_chords_branches_has_no_session`.

**Cost.** With that setting, a branch's own handlers get `NOSESSION` too, since they look the same. Without it they keep their task's session, as do those that `group(...).on_error` gives each task.
