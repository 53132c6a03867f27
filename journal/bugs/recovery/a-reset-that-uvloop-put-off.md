# A broken stream looked whole under gunicorn with uvloop

- About: a broken stream that looked whole
- State: fixed
- Commit: 020db30e

**Found by** an independent model testing the Python middleware.

**How it showed.** Under `gunicorn -k asgi`, which takes uvloop if that is installed, a failed HTTP/1.0 stream ended in good order. Its caller took part of the body for all of it.

**Cause.** The middleware aborts the transport, but a loop closes the socket only in its next turn. The exception reached gunicorn first, which shut the socket down for writing. asyncio ignores that call on a transport that is closing, and uvloop does not. The test's stream failed while its first chunk was still buffered, which hid this.

**Fix.** After a reset, the middleware lets the loop turn once before it returns. It costs nothing else.

**Test.** The cases "gunicorn, after a pause" of `test_stream_that_is_broken_off_has_no_orderly_end_in_http_1_0`.
