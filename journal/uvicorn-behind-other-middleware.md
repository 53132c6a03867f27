# uvicorn's stream was not broken off behind other middleware

**Found by** an independent test of the clients, by a model.

**How it showed.** Under uvicorn with h11, a stream over HTTP/1.0 read the cache midway and still arrived whole, if other middleware was around Waypoint's. The caller then read stale 18 times of 20.

**The cause.** Only a reset breaks such a body off. The connection was found through `send`, which most middleware wraps.

**The fix.** It is also looked for through `receive`, and through the task in which uvicorn runs the request's scope. Only outer middleware that wraps both and also copies the scope still hides it. The ASGI worker of gunicorn had no reset at all. Its connection is found through `receive` alone.

**Test.** `test_stream_over_http_1_0_is_reset_once_its_session_has_moved`, "wrapped", "copied" and "gunicorn, ASGI".

**Cost.** A look at each of the loop's tasks, when such a response is broken off.
