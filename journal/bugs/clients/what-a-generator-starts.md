# What a Python generator starts

- About: the sessions of a Python generator's tasks
- State: replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md)
- Commit: 6df116be

**Found by** an independent test of the clients, by a model.

| how it showed | cause |
| --- | --- |
| Behind a keep-alive wrapper, a stream's thread missed that stream's write, 30 times of 30. | The context that resumed the generator lacked its scope. |
| A stream that used the cache only in a fork was broken off, 8 times of 8, if it called through `gather`, `to_thread` or Django's `aget`. 7bc46f7 did not check a stream's end. | A task may have been started by the generator or by its caller, so it moved both sessions. |
| Nested generators that several threads resumed got a wrong session, in 3 of 500 fuzzed programs. | Another thread's suspended scope passed for a plain function's. |

**Fix.** For the third, only a plain function's scope comes before a running generator's. For the others, the context now says when a generator runs, and what it starts then has its session alone. `sys.monitoring` tells of its yields and resumptions. Python 3.11 lacks that, so there only a `with` that holds no `yield` is known to be the generator's own.

Two other ways were rejected unbuilt. To note the scope at each cache call misses a task that is started before any. To join every open generator's session to its request's tasks would undo forks.

**Tests.** `test_started_by_generators.py`, and `test_nested_generators_that_several_threads_resume_keep_their_sessions`. They also ran on 3.11, 3.13 and 3.14. Of 4,000 fuzzed programs with tasks, 354 gave one a wrong session; on 3.12 and 3.14 none does now.

**Cost.** The first `with` in an application's generator takes monitoring ID 4, or else 3. Each yield, `await` and resumption of such a generator makes a call, which adds 3 to 6 µs to a yield. A generator's task no longer shares its caller's past.

**A caller's `with`.** A further such test found that one between two yields dropped the generator's scope from the context, and its tasks read stale, 20 times of 20. The fix covers that. Without monitoring, that `with` now puts the scope back as it ends: `test_callers_with_leaves_a_generators_tasks_its_session`. On 3.11, 52 more of 6,000 fuzzed programs then had a thread in both sessions, and none more a wrong one. A caller that starts a second generator, or leaves the `with` in which it started the first, still drops it there.

**Afterwards.** An independent test of this fix, by a model, found four new ways for such a task to read stale, 20 times of 20.

| when | cause | fix and test |
| --- | --- | --- |
| Another generator ran the event loop, as a WSGI stream may. | That one's scope came before what the task had inherited. | It does not, inside that loop. `test_task_has_its_generators_session_though_another_runs_the_loop` |
| Another generator closed the task's own. | A `close` begins no turn, so the task had the closer's session alone. | It is in both again, and their caller's, while a second generator's scope is on top. `test_task_of_a_generator_that_another_closes_has_its_past` |
| On 3.11, its generator had begun another in a `with` that holds no `yield`. | The other's tasks were cut off from the caller's session, even after that `with`. | Only that `with`'s own tasks are. `test_task_has_the_callers_past_after_a_peek_at_another_generator` |
| Django served an async stream under WSGI, and it called `sync_to_async` in a fork. | asgiref ran that call on the WSGI thread, on top of the middleware's generator, whose scope came first. | The search of frames stops at asgiref's executor. The next test found the same, from before, for a fork that a coroutine had entered. Asking only the innermost generator's scope then lost the call's own `with`, so any scope from a loop stops the search. `test_call_that_asgiref_sends_back_to_a_generators_thread_has_its_own_generators_session` |

**What stays.** On 3.11, or if both IDs are taken, the first two remain; on 3.11 only for a `with` that holds a `yield`. They also remain for what a generator starts after `close` or `throw` has resumed it, which can be watched only for the whole process. That test is expected to fail. So is one of a task in a WSGI stream's fork after a `yield`, which is in the request's session too.

The independent test's fuzzer counted programs in which a call lacked its own session. Of 9,811 plain ones, that fell from 326 to none on 3.12 and later, and to 235 on 3.11. Of 9,765 with early closes and changes of task, it fell from 314 to 61, and to 291 on 3.11.
