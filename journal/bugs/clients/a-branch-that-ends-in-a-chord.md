# A branch that ends in a chord

- About: Celery's error handlers in nested chords
- State: replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md)
- Commit: 6df116be

**Found by** an independent test of the clients, by a model.

**How it showed.** With Celery's `task_allow_error_cb_on_chord_header`, a chord's error handler kept the session of a failed branch that ended in a chord, and missed another branch's write, 6 times of 6.

**Cause.** Only a branch's last task names its chord, and [the check](a-chords-error-handler.md) did not look inside later steps.

**Fix.** It looks through chains, groups and chords' bodies. On a real worker, 50 random shapes each gave `NOSESSION` as a branch and as a branch's replacement, and kept their session alone.

**Test.** `test_error_handler_of_a_branch_that_ends_in_a_chord_has_no_session`.

**Cost.** Such a branch's own handlers get `NOSESSION` too, as other branches' do.
