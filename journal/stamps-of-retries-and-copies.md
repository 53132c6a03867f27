# Stamps of retries and of copies

**Found by** independent models testing the clients.

## Celery's retry made a decision twice

A retry is a new message, so a decision whose reply was lost was made again under a new stamp.

To keep the stamp for every retry would break two things that work. A task that retries until a hold is free would get its first refusal each time. And Celery's default delay is three minutes, so every write with the ID would get `BADID`.

So a retry keeps the stamp only while one of its decisions is in doubt. The client notes that by stamp, in whatever session or thread the call is made. The header `waypoint-in-doubt` takes it to the retry, which may fail before it reaches the decision. A call that no server can have received leaves no doubt.

**Cost.** Such a retry gets `BADID` if it runs over 60 s after the first sending, as a redelivery does. A retry after an answered decision still makes a new one.

## A chord's callback took its parent's stamp

The parent's headers were put on the callback, and a branch sent that. Only the running task's own stamp was renewed, so five increments counted as one. Each task's message now names the task that its stamp was for, and a stamp that was another task's is renewed.

## A copied `none` voided a fresh stamp

This was a regression of [the fix for copied stamps](a-message-with-two-stamps.md). `none` now has a time, and voids only the stamps up to it. Go takes that from the copies that it sees. Python sees none, so it takes the cluster's time as the call began, plus half a second. For that, a client reads the time at least every ten minutes. One that has not still voids every stamp, since a wall clock could bring the lost writes back.

**Tests.** `test_retry_decides_anew_only_once_nothing_is_in_doubt`, `test_tasks_that_others_send_with_a_parents_headers_have_stamps_of_their_own`, the conformance story "a missing stamp voids no later one", `test_missing_stamp_voids_earlier_stamps_and_no_later_one` and `TestMessageThatLeavesUnstampedVoidsOnlyTheStampsThatItCopied`.
