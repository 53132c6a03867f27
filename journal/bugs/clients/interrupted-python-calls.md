# An exception in the middle of a Python call

- About: signals that shifted replies
- State: fixed
- Commit: 66c1a026

**Found by** an independent test of the Node.js and Python clients, by a model, with time limits that a signal enforces, as Celery's `soft_time_limit` does.

## How it showed

After a task had been interrupted, later tasks of `AsyncClient` got other keys' values, `Client` reported refused writes as saved, and a session's token became `new`.

## Cause

A handler's exception may come between any two lines. A command was put in line and never written, or a `PONG` was read and its `PING` stayed in line, and the connection was used again. `Session._advance` removed the old tokens before it added the new. No client checked what a reply looked like, so `PONG` passed for a token.

## Fix

- A connection's methods are steps. One that does not end closes the connection, and leaves a flag that keeps it out of its pool if the closing is interrupted too.
- The event loop reads the socket before it calls us, so no method of ours sees an exception in between. The buffer begins with a mark once its bytes are taken, and a buffer without the mark closes the connection.
- A session adds before it removes.
- The library made sessions of its own current, to release a lease and to save a Django session. An exception in `__enter__` or `__exit__` left that one in place of the caller's, whose later writes then missed its token. The lease now passes its session, and Django enters its own in a copy of the context.
- The lookup of a server's name was a `Future`, whose lock is taken and released in Python. An exception there left it held, and every other thread that dialled hung. It now has no lock. This was found by reading, in search of a hang that had been seen under a signal every 50 µs. That one did not come back in 6,367 such bursts before this fix, so it may have another cause.
- All three clients check each reply's shape against its command. A misfit ends the connection, and the call is retried.

Checking shapes alone would not do: two reads have the same shape.

## Not covered

`with Session():` undoes its entry, or finishes its exit, if an exception comes in either. But the interpreter may run a handler as it enters `__exit__`, before any `try`, as it may for every context manager that is written in Python. That has [a fix of its own](an-exit-that-never-began.md). A `KeyboardInterrupt` inside asyncio's code for a backlog of writes is asyncio's to survive.

## Tests

`clients/python/tests/test_interrupts.py` raises at each line of a call in turn. The story "a reply of the wrong shape is not taken" covers the three clients.

## Cost

A wrapper around each step, and a check of each reply; not measured. A Go call to something that is no Waypoint server now fails with `ErrUnavailable` after its retries, and not at once.
