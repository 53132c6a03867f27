# A task that outlived its `with`

- About: the request's session in a task under asgiref
- State: fixed in part
- Commit: 6df116be

**Found by** an independent test of the Python client, by a model. It came with 1ec905e8, a fix to [what a generator starts](what-a-generator-starts.md).

**How it showed.** A streamed Django response under WSGI called `async_to_sync`. That coroutine started tasks in `with Session.from_token(t):`, and gathered them afterwards. Their `cache.aget` read in the request's session, and was stale in 20 of 20 requests.

**The cause.** asgiref runs such a call on the generator's thread, above its frames. The search for a running generator stops there if the context has a scope from an event loop. It passed over scopes that had ended, but a task keeps the one that it inherited.

**The fix.** Ended scopes count too. An independent test of that, by a model, found that the search then stopped too often: for a scope outside the generator's own, which lost that on Python 3.11 or as it closed. Only those inside it now count; see `test_call_that_asgiref_sends_back_has_the_session_of_a_generator_within_a_task`. Another found that asgiref can leave an ended generator's scope in a thread's context, for every later request. So those do not count; see `test_generator_that_ended_in_an_earlier_loop_hides_no_later_ones_session`.

**What remains.** A task that outlives a generator's `with` still lacks its session there, as a third test showed on 3.11 and 3.12. Counting those scopes cures that, and brings the last bug back. Passing over only a scope that another task or thread ended cured both in that test's copy, but came too late for a test of its own. `test_open_sessions.py` has the expected failure. The second test also had six generated programs that are worse than before on 3.11, which were not tried on a cluster.

**The test** is `test_call_that_asgiref_sends_back_has_the_session_that_its_task_has_outlived`.
