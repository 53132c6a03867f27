# Python never guesses a session

- About: sessions in generators, and Django's logout
- State: current
- Commit: e81739de

A generator has no context of its own. To let `with session:` span a `yield`, the client kept a registry of frames and watched yields with `sys.monitoring`, in 355 lines. Four expected failures still showed calls in the wrong session, and one leaked state that failed later tests.

| option | outcome |
| --- | --- |
| Track more cases. | Each earlier fix had uncovered another. |
| Refuse only a `with` that holds a `yield`. | Not built: it needs bytecode analysis for each interpreter. |
| Refuse it in every generator. | It would break context managers and fixtures, which exist to hand a session on. |
| Refuse it except in those, and offer `cache.using`. | Chosen. One ContextVar is left. |

The first version wrongly refused a `with` after a context manager's `yield`; an older test caught that. A task that outlives its session now gets `NOSESSION`, since it may be working for another.

## A function that leaves a session open

The first check looked only at the frame that entered the session. A plain function could still call `enter_context` on its generator's `ExitStack`, and the session then leaked at the next `yield`.

| option | outcome |
| --- | --- |
| Withhold a session once the function that entered it has returned. | Not built. Starlette resumes a generator in a fresh copy of the request's context, where it would silently have the request's session. |
| Refuse every entry beneath a generator. | It would refuse a plain function's `with`, which is safe, and common in streamed pages. |
| Beneath a generator, allow only a plain function's `with` statement. | Chosen. The frame's current instruction tells. An unknown interpreter would get a refusal, not a leak. Tested on 3.12 and 3.14. |

## Why a worker's jobs must bring their sessions

Take two programs. In both, session A starts a task that polls a list, and session B, which has just crossed a partition, is open in the same process. The task takes a key from the list and calls `cache.get`. In the first program A appended that key, and in the second B did.

Appending to a list runs none of the client's code. So the client sees the same sessions, tasks, contexts and calls in both programs, and must do the same in both. In the first it must answer, since A never crossed the cut and promise 3 lets only those that did be refused. In the second it must refuse, since B's past is out of reach. No client can do both.

Giving tasks no session at all refuses the first program, and that is every web service: Django's ASGI handler, Starlette's HTTP middleware and `asyncio.gather` all run a request's own code in further tasks. Giving each task the past of every session in the process refuses it too, and lets one `LOST` token fail every request. So the second program counts as one that drops its token. `test_worker_has_its_starters_past_and_that_of_each_session_that_it_is_handed` shows what holds.

## Streams

The Python client connects lazily, so it may not know its region's mark when a stream begins. It asks then, and keeps the answer for 10 s. `AsyncClient` has a blocking twin, which connects only if WSGI or Celery code must pin or stamp through it. A body that is a list counts as whole, or each Django response without a length would cost its caller a sync.

## Django logouts

A logout left a mark with a TTL, which a racing save could outlive. Now saves only extend a "live" key that the logout deletes. Creating that key for existing sessions would race their logouts in the same way. So the old data key itself serves as the live key, and new data goes beside it.

If the new data was evicted, the old showed again. A third key that says "replaced" could be evicted too, and overwriting the live key would undo a logout. A live key with no deadline would say it, but never be freed. So a save moves that key's deadline to a whole hour, to the millisecond: a change of TTL loses to a delete, and goes wherever the old data goes. One old session in 3.6 million has such a deadline by chance, and is logged out.
