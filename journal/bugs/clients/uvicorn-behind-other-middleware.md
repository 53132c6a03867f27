# uvicorn's stream was not broken off behind other middleware

- About: a stream that was not broken off
- State: fixed
- Commit: e22af7dc

**Found by** an independent test of the clients, by a model.

**How it showed.** Under uvicorn with h11, a stream over HTTP/1.0 read the cache midway and still arrived whole, if other middleware was around Waypoint's. The caller then read stale 18 times of 20.

**The cause.** Only a reset breaks such a body off. The connection was found through `send`, which most middleware wraps.

**The fix.** It is also looked for through `receive`, and through the task in which uvicorn runs the request's scope. The ASGI worker of gunicorn had no reset at all. A later independent test, by a model, hid the connection from both by wrapping the two channels, and for uvicorn copying the scope too. So gunicorn's calls are searched as well, and a copy is known by a member that it shares with just one request's scope.

**Test.** `test_stream_over_http_1_0_is_reset_once_its_session_has_moved`, "wrapped", "copied", "both", "in a task" and "gunicorn, ASGI".

**Cost.** A look at each of the loop's tasks, when such a response is broken off.
