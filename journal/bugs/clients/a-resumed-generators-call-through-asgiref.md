# A resumed generator's call through asgiref had its caller's session

- About: `sync_to_async` behind a keep-alive wrapper
- State: replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md)
- Commit: 6df116be

**Found by** an independent test of the clients, by a model, with random programs.

**How it showed.** A generator with a session ran a keep-alive wrapper through `async_to_sync`. That resumed an async generator in a new task, whose `sync_to_async` call then had the outer generator's session, on Python 3.12 and 3.14 too.

**Cause.** asgiref runs such a call on top of the outer generator's frames. Those were passed over only if the context's stack had a scope from an event loop. A task that resumes a generator has its turn, but not its scope.

**Fix.** A turn's scope counts too. Of 11,000 random chains of calls on each of those versions, 17 had a wrong session, and now none has. Python 3.11 tells of no turns, and is as it was.

**Test.** `test_call_that_asgiref_sends_back_has_the_session_of_a_generator_that_another_task_resumed`.
