# Stamps of retries and of copies

- About: Celery's retries and callbacks, and a copied `none`
- State: fixed
- Commit: 76c9ab4e
- Test: `TestMessageThatLeavesUnstampedVoidsOnlyTheStampsThatItCopied`

**Found by** independent models testing the clients.

## Celery's retry made a decision twice

A retry is a new message, so a decision whose reply was lost was made again under a new stamp.

To keep the stamp for every retry would break two things that work. A task that retries until a hold is free would get its first refusal each time. And Celery's default delay is three minutes, so every write with the ID would get `BADID`.

So only a decision that is in doubt keeps its stamp. The client notes those in whatever session or thread the call is made. The header `waypoint-in-doubt` takes them to the retry, which may fail before it reaches them. A call that no server can have received leaves no doubt.

At first one doubt kept the stamp for the whole task. An independent model showed that a retry then got True for a hold that the task had since released. For the same reason, a later write of the key in the same session ends the doubt.

**Cost.** Such a decision gets `BADID` if it is retried over 60 s after the first sending, as in a redelivery. A retry still makes anew a decision that was answered, or whose key the task went on to write.

## A retry believed a decision that had been undone

Another independent model found two ways past that rule. A `finally` clause released a hold after `retry` had sent the doubt on, so the retry and a rival both had it. And a retry emptied a hash anew, but only replayed the `HSET` that had filled it.

| option | what decided |
| --- | --- |
| Replay all of that key's decisions | A retry would again get True for a hold whose release was in doubt. |
| Hold the retry's message back until the task ends | A crash in between would lose the retry. |
| Refuse a write of a key whose doubt has left | Built, and undone. An independent model showed that the refusal failed the task from `on_retry`, and that an outer handler answered it with a second retry, which booked twice. |
| Let any decision of the retry on that key end the doubt | Built, and undone. After an `HSETNX` that stored nothing, an `HINCRBY` counted twice. |
| **Let the retry end a doubt by replacing the whole value** | Chosen. The decision's effect is then surely gone. |

A read by `do` had also ended a doubt, and so had an atomic write with the key's name among its values. Neither does now.

That left a decision that its task undid after calling `retry`, and one that the retry undid by another command. [A later fix](a-retry-and-an-undone-decision.md) took both.

**Test.** `test_retry_repeats_a_decision_in_doubt_only_if_it_has_undone_it`.

## A chord's callback took its parent's stamp

The parent's headers were put on the callback, and a branch sent that. Only the running task's own stamp was renewed, so five increments counted as one. Each task's message now names the task that its stamp was for, and a stamp that was another task's is renewed.

## A copied `none` voided a fresh stamp

This was a regression of [the fix for copied stamps](../writes/a-message-with-two-stamps.md). `none` now has a time, and voids only the stamps up to it. Go takes that from the copies that it sees. Python sees none, so it takes the cluster's time as the call began, plus half a second. For that, a client reads the time at least every ten minutes. One that has not still voids every stamp, since a wall clock could bring the lost writes back.

**Tests.** `test_retry_decides_anew_only_once_nothing_is_in_doubt`, `test_retry_believes_no_hold_that_its_task_has_released`, `test_tasks_that_others_send_with_a_parents_headers_have_stamps_of_their_own`, the conformance story "a missing stamp voids no later one", `test_missing_stamp_voids_earlier_stamps_and_no_later_one` and `TestMessageThatLeavesUnstampedVoidsOnlyTheStampsThatItCopied`.
