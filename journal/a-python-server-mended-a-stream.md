# A Python server or middleware ended a broken stream as whole

**Found by** an independent test of the clients, by a model, and for HTTP/1.0 a reading of the project's own records.

The middleware [breaks a response off](calls-after-the-header.md) by raising. The caller then got a whole 200, and read an older value than its body had shown.

| where | cause | fix |
| --- | --- | --- |
| HTTP/1.0, and uWSGI always | The body ends where the connection is closed. | The connection is reset, under gunicorn, uvicorn, uWSGI and Werkzeug. The first and last would shut it down before closing it, so they are left an unconnected socket in its place. |
| An `@app.middleware("http")` outside ours | It ends the body, and only then raises again. | It is first sent a `pathsend` message, the one kind after which it adds no end. Every such layer passes that on, and the server refuses it. |

An unknown kind of message was the first idea for the second. It breaks one layer, and the next mends that.

The same test found that Granian reads a WSGI header as soon as the application returns, so that every response became a bare 200. The middleware now takes the first chunk before it returns.

## What is left

A Unix socket cannot be reset. So a copy of it is kept open, and the caller fails at its own timeout. Those whose callers have gone are closed when the next is kept, and so is the oldest of 256, whose body then looks whole.

Other servers do not show their sockets. Refusing the late read there would cut the body short, and that would look whole too, which is worse than an old token. Holding the whole body would hang an endless stream. So a proxy must speak HTTP/1.1 to such a server. Daphne and Granian's ASGI never end a response whose application has raised, so the caller fails only at its own timeout.

## Tests and cost

`clients/python/tests/test_endings.py`. uWSGI and Granian were tried with the independent test's scripts alone. A reset may take the start of the response with it.
