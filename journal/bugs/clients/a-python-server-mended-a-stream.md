# A Python server or middleware ended a broken stream as whole

- About: broken streams that looked whole
- State: fixed
- Commit: 494d906f

**Found by** an independent test of the clients, by a model, and for HTTP/1.0 a reading of the project's own records.

The middleware [breaks a response off](calls-after-the-header.md) by raising. The caller then got a whole 200, and read an older value than its body had shown.

| where | cause | fix |
| --- | --- | --- |
| HTTP/1.0, and uWSGI always | The body ends where the connection is closed. | The connection is reset, under gunicorn, uvicorn, uWSGI and Werkzeug. The first and last would shut it down before closing it, so they are left an unconnected socket in its place. |
| An `@app.middleware("http")` outside ours | It ends the body, and only then raises again. | It is first sent a `pathsend` message, the one kind after which it adds no end. Every such layer passes that on, and the server refuses it. |

An unknown kind of message was the first idea for the second. It breaks one layer, and the next mends that.

The same test found that Granian reads a WSGI header as soon as the application returns, so that every response became a bare 200. The middleware now takes the first chunk before it returns.

## Where no reset is possible

A Unix socket cannot be reset. So all three clients keep it open until the caller hangs up, and that fails at its own timeout.

When [marks](../../decisions/clients/streams-by-marks.md) replaced trailers, the resets were deleted, since no byte follows a call that could not be pinned. That was wrong: the body's end is news too. They came back without the search of running tasks for a hidden socket. For a server that hides it:

| option | outcome |
| --- | --- |
| Hold the whole body. | It would hang an endless stream. |
| Name every region in the header. | Not built. Each reader would pay the furthest round trip, and fail in any partition. |
| In ASGI, wait for `http.disconnect` before raising. | It worked under uvicorn. gunicorn sends that message as soon as the request has been read, and the body looked whole. |
| Refuse the stream before it begins, and name the setting that cures it. | Chosen. It shows in the first test of a deployment, and not in an outage. |

## Tests and cost

`clients/python/tests/test_endings.py`. uWSGI and Granian were tried with the independent test's scripts alone. A reset may take the start of the response with it.
