# What became of each known bug of the clients

- About: what became of each known bug
- State: open
- Commit: 385455f5
- Test: `TestOnlySyncShowsTheWritesOfACalleeWhoseAnswerWasLost`, `TestAnOldTokenFitsWithAMarkAfterARestart`, `TestTokenStaysShortThoughACalleeDropsTheSender`

These were open at 2ca5181a, or were found in the fixes since. A proof is an argument in the journal, not a machine's. The finders' 25 scripts for the other bugs of the clients all passed on real processes at 1dd8f648.

| bug | outcome | where | test of what is open |
| --- | --- | --- | --- |
| A FastAPI dependency writes after a response with background tasks, or a `HEAD` of a stream. | Proof for the first, and an attempt that failed for the second | [tasks](../recovery/what-no-client-can-know.md), [`HEAD`](the-head-of-a-stream.md) | `test_dependency_comes_back_with_the_head_of_a_stream_only_if_it_ends_first` demands what holds |
| No token returns after a timeout or an error page. | Proof | [here](../recovery/what-no-client-can-know.md) | `TestOnlySyncShowsTheWritesOfACalleeWhoseAnswerWasLost` demands what holds |
| A queue's job has another session. | Proof | [here](../../decisions/clients/python-never-guesses.md#why-a-workers-jobs-must-bring-their-sessions) | `test_worker_has_its_starters_past_and_that_of_each_session_that_it_is_handed` demands what holds |
| A stock library carries no token. | Proof | [here](../recovery/what-no-client-can-know.md) | None |
| A token with a mark passes 171 characters. | Proof | [here](../recovery/what-no-client-can-know.md) | `TestAnOldTokenFitsWithAMarkAfterARestart` |
| A token grows if a callee drops `waypoint-sender`. | Proof | [here](../recovery/what-no-client-can-know.md) | `TestTokenStaysShortThoughACalleeDropsTheSender` |
| A merge across two restarts reaches 257 characters. | Proof | [here](a-gateways-token-grew.md#what-no-merge-can-do) | `TestAMergeWithAnOldTokenFitsWithSixRegions` |
| A gRPC caller is not told that its stream failed. | Fixed | [here](../recovery/outages-that-ended-other-streams.md) | |
| A reader's page of missing rows costs its hits. | Proof | [here](../recovery/what-no-client-can-know.md) | `test_missing_rows_cost_a_user_that_may_only_read_no_hits` |
| A key is loaded again and again. | An attempt that failed | [here](../../decisions/commands/fills-that-never-ended.md#loads-of-over-5-s) | `TestFillsOfASlowRegionAndAQuickOneSoonEnd` |
| A writer runs code in a Django site, or puts back an old value. | Fixed, and a proof for the second | [here](django-unpickled-what-a-writer-stored.md) | `test_writer_cannot_put_back_an_old_signed_value` |
| A Go stream has the wrong cluster's mark. | Proof | [here](../recovery/what-no-client-can-know.md) | `TestStreamThatOpensBeforeAnyCallHasTheMarkOfTheClusterThatItUses` |
| A Python stream gets `UNSUPPORTED` in HTTP/1.0. | Proof: such a body ends with its connection, so only a reset of that tells of a break | [here](a-python-server-mended-a-stream.md) | `test_wsgi_server_that_hides_its_socket_begins_no_stream_in_http_1_0` demands the refusal |
| redis-py fails once all its nodes are drained. | Fixed for a busy client, and proofs for the others | [here](../../decisions/clients/redis-py-and-drained-nodes.md#what-is-left) | `TestAnIdleRedisPyOutlivesEveryNodeThatItKnew` |
| A new Django process has no sessions after a drain. | An attempt that failed | [here](../../decisions/clients/own-region.md#open-a-first-server-that-was-drained) | `sessions_after_the_first_server_is_drained.py` |
| A browser with 150 overlapping writes gets 400. | Proof, and three attempts | [here](../../decisions/clients/cookies.md#no-design-is-both-bounded-and-exact) | Ordinary tests demand the refusal |
| The fakes accept a write that a cluster refuses. | Proof | [here](../recovery/what-no-client-can-know.md) | `TestMessageIsStaleOnceItsWorkerHasReadAnyKeySinceALaterWrite` |
| Stock clients make a pipeline's writes twice. | Fixed, but for redis-py with no name and its own races, which have proofs | [here](../recovery/what-stock-clients-send-again.md#what-no-node-can-mend) | `TestPipelinesOfRedisPyWithNoNameCountOnce` |
| A caller misses what Echo's error handler wrote. | Fixed, unless the handler had answered or the write went to another region | [here](../recovery/echos-error-handler.md) | `TestTokenCoversAnErrorHandlerBehindAnAnswer` |
| A broken stream looks whole under Daphne, or hangs under Granian. | Fixed, and a proof for the second | [here](../recovery/granian-and-daphne.md) | An ordinary test demands Granian's wait |
| Racing calls of `get_or_set` leave a miss. | An attempt that failed | [here](a-default-that-was-a-fill.md#callables) | `test_racing_callables_leave_one_of_their_results` |
| An `incr` after `get_or_set` raises `ValueError`. | An attempt that failed | [here](a-default-that-was-a-fill.md#callables) | `test_callables_result_is_stored_after_a_counter_has_ended` |
| An Express login ends at 30 days. | Fixed, unless its user makes no request by then | [here](an-express-login-that-ended-at-30-days.md) | In `logins.test.ts` |
| A Django logout loses to a fast clock. | Proof | [here](../recovery/what-no-client-can-know.md) | `test_unseen_logout_on_a_slow_clock_outlasts_a_long_session` |
| A Celery retry believes a decision that was undone. | Fixed, and an attempt that failed for a release after `retry` | [here](../recovery/stamps-of-retries-and-copies.md#a-retry-believed-a-decision-that-had-been-undone) | `test_retry_believes_no_hold_that_its_task_releases_after_sending_it` |
| A Go gateway keeps a browser's fallback for ever. | Fixed | [here](../recovery/a-fallback-with-the-same-text.md) | |
| A large response leaves a browser a mark. | An attempt that failed | [here](../recovery/a-large-response-that-marked-a-browser.md) | `TestResponseInManyPartsLeavesABrowserNoMark` |
| With `severalClusters`, a stream is aborted, or a write waits 5 s. | A proof, and fixed | [the first](../recovery/what-no-client-can-know.md), [the second](../recovery/writes-with-no-version-to-pass.md#three-more-ways-in-nodejs) | In `marks.test.ts` |

## Tests that had not been seen to fail

The tests of 1f1209ca, 556a6fda, 090cd00c, cc630404 and e25fedeb were each run at their commit, on the sources of the one before. Each commit had a test that failed. The comparison of every key with every other in Node.js was never committed, so it was written again, and "a write looks at no key of the other writes under way" failed.
