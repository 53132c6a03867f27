# A length that gzip dropped

- About: a short body that looked whole on a Unix socket
- State: fixed
- Commit: 3988a0e4

**Found by** an independent test of the clients, by a model.

**How it showed.** With gzip outside Waypoint's middleware, and uvicorn on a Unix socket behind nginx in HTTP/1.0, a broken-off file came as a 200 with no error. The caller's next read was stale, 5 times of 5.

**Cause.** To spare the caller a wait, [the socket was not kept open](a-python-server-mended-a-stream.md#where-no-reset-is-possible) if the body had a `Content-Length`. But middleware further out may drop that header.

**Fix.** That exception is undone, for ASGI and WSGI.

**Test.** `test_stream_over_http_1_0_is_reset_once_its_session_has_moved`.

**Cost.** On a Unix socket, the caller of a short body fails only at its own timeout.
