# A Celery retry believed a decision that had been undone

- About: a Celery retry that believed a released hold
- State: fixed, but for scripts
- Commit: 9f0050e4

**Found by** independent models testing the Python client. [Two earlier fixes](stamps-of-retries-and-copies.md#a-retry-believed-a-decision-that-had-been-undone) had been taken out.

**How it showed.** A hold's reply was lost. The retry sent its ID again and got True, though the hold had been released, and a rival could have it too.

| who undid it | fix |
| --- | --- |
| The task, in `finally` or `on_retry`, after `retry` had sent the doubt on | A retry that has doubts is sent as its task ends, so those writes end them as earlier ones do. |
| The retry, by a script, `UNLINK` or `PEXPIRE` | Before each decision on a key with doubts, the retry asks whether the key exists. Once one of its decisions has removed it, a decision that stores is made anew. A pop is not, since its item is in the first reply alone. |
| The retry, by `HDEL`, `SREM` or `ZREM` | After the first reply has come again, the retry reads what the decision stored, and decides anew if that has gone. |
| A rival, or the hold's TTL | The same read follows every repeated `SET NX`, `SETNX` or `HSETNX`. |

Holding the message back had been ruled out, because a crash in between loses the retry. But a crash just before `retry` does that too, and with `acks_late` the task is delivered again in both cases. No check in the retry could replace it: the release may come after the check.

**Cost.** A trip or two to the key's home for each such decision. If the broker refuses a retry that was held back, the worker logs that, and the task gets no `Reject`. A write of the key in `finally` now ends the doubt even if it undid nothing, so the retry decides anew.

## Three regressions

An independent model testing the fix found these, and each has a test.

| how it showed | fix |
| --- | --- |
| A retry was refused its own hold, whose value was a time and so differed between runs. | The doubt carries a digest of the first value, and the key is compared with that. |
| A job was pushed twice: the retry had trimmed the list, and a consumer had emptied it. | Only a command that may have removed something starts the checks, by its name and its reply, and a missing key alone no longer counts. |
| A hard time limit ended the task in `finally`, and the held retry was lost, even with `acks_late`. | Such a task's retry is sent at once. |

## A second retry

An independent model testing these fixes found that a second retry believed an `SADD` which the first retry's `SREM` had undone. Its own `SREM` answered 0, which was taken to mean that nothing had been undone. Only a first retry may conclude that, so later ones check the key. It costs them a read. A push that an earlier retry's `LREM` undid is still believed, since a consumer may as well have taken it; no test shows that. `test_second_retry_believes_no_add_that_the_first_has_removed` fails without the fix.

## What is left

Nobody can tell what a script stored. Its first reply is believed unless the retry removed the whole key, by anything but the same script. `test_retry_believes_no_scripts_hold_that_it_has_released_in_part` is expected to fail. A retry that is given its own `producer` or `connection`, or whose task has a hard time limit, is not held back. The check then catches a released `set_if_absent`, unless the retry overtakes the release. A worker that dies in `finally` without `acks_late` loses a held retry. The first reply of a push is believed if the retry has only shortened the list, and that of any decision if the retry has popped or trimmed its effect away. A member that a consumer has taken is added again if the retry first ran a script or a removal on that key.

**Tests.** `test_retry_believes_no_hold_that_its_task_releases_after_sending_it`, `test_retry_repeats_no_reply_to_what_on_retry_has_undone`, `test_retry_believes_no_hold_that_a_rival_has_taken_over` and `test_retry_decides_anew_only_what_it_has_undone`.
