# Granian, and Daphne behind other middleware

**Found by** an independent model testing the Python middleware under more servers.

| how it showed | cause | fix |
| --- | --- | --- |
| Under Granian, a browser missed what its WebSocket's server had written. | Granian 2.6 drops a handshake's headers, though it claims a version of ASGI that has them. | It is treated as Daphne is: the WebSocket ends at its first message after a cache call. |
| Under Granian's WSGI, a stream that was broken off looked complete. | Granian ends the body properly after an exception, and hides the connection. | The body is left unended until the caller leaves. |
| So did one under Daphne, behind middleware that wraps `send`. | Daphne was known only by its `send`. | That is looked for in the callers' frames too. |

To refuse every stream under Granian would have broken all those that never fail.

**What is left.** Under Granian, the caller of a broken stream fails only at its own timeout, and holds a thread until then. Daphne is still not found if middleware wraps `send` and also starts a task of its own.

**Tests.** `test_servers.py`, by stand-ins. The real servers were run once.
