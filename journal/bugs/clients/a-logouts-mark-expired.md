# A Django logout ended with its mark

- About: a Django session that outlived its logout
- State: replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md)
- Commit: b466336c

**Found by** an independent test of the clients, by a model.

**How it showed.** A session with a long `set_expiry` was logged out in one region while another saved it. After `SESSION_COOKIE_AGE` it was logged in again, in 3 of 3 runs.

**Cause.** The mark that hides such a save lived only that long.

**Fix.** It lives for the longer of that and the stored session's own age, and an hour more, since the save may come later behind a cut.

**What stays.** A save still outlives the mark if it lengthens the session's life, or comes over an hour into a cut. The logout knows of neither, so only a mark with no TTL would cover them, and each login that changes its key would leave one for good. A read could remove the value beside a mark, but no read need come.

**Test.** `test_logout_outlives_a_save_from_a_region_that_had_not_heard_of_it`, where the lengthened life is expected to fail.

**Cost.** Marks take their memory for longer.
