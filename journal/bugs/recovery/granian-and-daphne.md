# Granian, and Daphne behind other middleware

- About: dropped headers, and broken streams that looked whole
- State: fixed, but a caller may wait
- Commit: 407c0c04

**Found by** an independent model testing the Python middleware under more servers.

| how it showed | cause | fix |
| --- | --- | --- |
| Under Granian, a browser missed what its WebSocket's server had written. | Granian 2.6 drops a handshake's headers, though it claims a version of ASGI that has them. | It is treated as Daphne is: the WebSocket ends at its first message after a cache call. |
| Under Granian's WSGI, a stream that was broken off looked complete. | Granian ends the body properly after an exception, and hides the connection. | The body is left unended until the caller leaves. |
| So did one under Daphne, behind middleware that wraps `send`. | Daphne was known only by its `send`. | The request is looked for among its server's connections, by the identity of an object in its scope. |

A search of the callers' frames came first, and missed middleware that also starts a task. On a Unix socket, overlapping requests for `/` cannot be told apart, so behind such middleware their streams get `UNSUPPORTED`. With real Daphne, a broken stream there now ends in a reset, on TCP and on a Unix socket.

To refuse every stream under Granian would have broken all those that never fail.

**What is left.** Under Granian, the caller of a broken stream fails only at its own timeout, and holds a thread until then. The application can only end the body, raise, which ends it too, or do neither. So it cannot give that caller a quick error. `test_stream_that_is_broken_off_gets_no_end_under_granian` demands the wait.

**Tests.** `test_servers.py`, by stand-ins. The real servers were run once.
