# A stream that runs an event loop

- About: a task lost its session at the next chunk
- State: fixed in part
- Commit: 6df116be

**Found by** an independent test of the Python client, by a model.

**How it showed.** A Flask stream yielded `loop.run_until_complete(task)` for each of its tasks. One entered a session during one chunk, and read during the next. That read used the request's session, and was stale in 20 of 20 requests.

**The cause.** A task's scope came before that of the generator which runs its loop only if it was entered within that very scope. The WSGI middleware enters a new one for each chunk.

**The fix.** A task also keeps a scope that was entered in its loop, or within any `with` of that generator.

A first fix trusted every task's context where the interpreter tells of a generator's turns. An independent test of it, by a model, found a stale read: `close` begins no turn, so a loop in the generator's `finally` got its closer's session. See `test_loop_that_a_closing_generator_runs_has_its_session`.

We did not move the middleware's `with` into a plain function. That would leave the mistake in users' own generators, and by our reading take a body's session from its tasks on 3.11.

**What remains.** A task that inherited its session outside both the loop and the generator gets the generator's. An `asyncio.Runner` keeps the context in which it was opened, and so can miss a later `with`.

**The test** is `test_task_keeps_its_session_over_the_chunks_of_a_stream_that_runs_its_loop`. Of 29,320 generated programs that nest generators, tasks and threads, none got worse on 3.11 or 3.12 by this fix and [the one beside it](a-task-that-outlived-its-with.md). 359 and 70 of them still lack a session somewhere. They use `close` too, which is a known issue, but were not read one by one.
