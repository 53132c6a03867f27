# Python never guesses a session

A generator has no context of its own. To let `with session:` span a `yield`, the client kept a registry of frames and watched yields with `sys.monitoring`, in 355 lines. Four expected failures still showed calls in the wrong session, and one leaked state that failed later tests.

| option | outcome |
| --- | --- |
| Track more cases. | Each earlier fix had uncovered another. |
| Refuse only a `with` that holds a `yield`. | Not built: it needs bytecode analysis for each interpreter. |
| Refuse it in every generator. | It would break context managers and fixtures, which exist to hand a session on. |
| Refuse it except in those, and offer `cache.using`. | Chosen. One ContextVar is left. |

The first version wrongly refused a `with` after a context manager's `yield`; an older test caught that. A task that outlives its session now gets `NOSESSION`, since it may be working for another.

## Streams

The Python client connects lazily, so it may not know its region's mark when a stream begins. It asks then, and keeps the answer for 10 s. `AsyncClient` has a blocking twin, which connects only if WSGI or Celery code must pin or stamp through it. A body that is a list counts as whole, or each Django response without a length would cost its caller a sync.

## Django logouts

A logout left a mark with a TTL, which a racing save could outlive. Now saves only extend a "live" key that the logout deletes. Creating that key for existing sessions would race their logouts in the same way. So the old data key itself serves as the live key, and new data goes beside it.
