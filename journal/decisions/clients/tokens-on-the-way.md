# A token is joined, never replaced

- About: carrying the token through proxies and middleware
- State: replaced in part by [streams-by-marks](streams-by-marks.md)
- Commit: 27706aef

## The problem

Checks from outside found three hops that each gave 20 stale reads of 20: `wphttp.Handler` around a reverse proxy, a 303 in Node.js, and OpenTelemetry's `Extract` inside `wphttp.Handler`. Each carrier had been tested alone, and each *set* something (a header, the context's session) where another layer had already put a later token.

We then crossed eight ways of answering with five layers and two HTTP versions. 68 of those 80 cases lost a write at 4eca8de. So did gRPC's own retries, panics that an outer layer recovers, nested interceptors and switches of protocol.

## One session for a request

| option | verdict |
| --- | --- |
| Every carrier joins whatever session the context has | A consumer's or a server's base context would gather every task's token, and one `LOST` would fail them all. |
| Inner layers fork, and merge back on return | The response may begin before they return, and a propagator has no return. |
| **Join only a session that arrived with this request** | Chosen. `client.Accept` marks it, and `WithSession` still replaces it on purpose. |

## Writes after the response began

`w.Write(...)` followed by a deferred cache write looks safe, since net/http sends a short response only when the handler returns. But it fixes the header at the first write. Node's `writeHead` does the same.

| option | verdict |
| --- | --- |
| Always declare a trailer | Every response loses its `Content-Length`, a 204 has no trailer, and many proxies drop them. |
| Buffer whole responses | Breaks streams, and is unbounded. |
| **Hold the header as long as the server would have, then a trailer** | Chosen: 4 KiB in Go, until the first `write` in Node. It costs a copy of the header and of those bytes, which we did not measure. |

## Beneath the layer that we wrapped

- gRPC retries beneath its interceptors, so a failed attempt's trailer never reached them. A stats handler sees each attempt.
- `fetch` hides redirects and trailers. An undici dispatcher would see both, but needs an undici that matches Node's own. Its diagnostics channels need nothing, but tie a request to its session only by async context, which a pool with a queue can mix up. So redirects are followed by hand, and tested against `fetch` itself. Only trailers use the channel.
- OpenTelemetry writes members in map order and reads the first 64, which is why the token was dropped only sometimes.

## A proxy that copies the incoming header

A Go gateway that uses the cache and then proxies with a plain transport forwarded the header as it came in. Node's middleware makes that header a getter, which Go has no way to do. We first left a warning in the docs.

| option | verdict |
| --- | --- |
| Update the header from cache calls | Races with the proxy's copy, whenever a call runs on another goroutine. |
| Replace it with a value that every service refuses | Breaks proxies that make no cache call, which worked. Chosen for Python, where no program depends on it yet. |
| Hook `http.DefaultTransport` | Changes a global behind the program's back, and misses every other transport. |
| Cancel the request from an `httptrace` hook | Not tried: by the source, the header is still flushed, so the callee could act on it. |
| **Close the connection from that hook** | Chosen. The hook runs before the header is complete. None of 80 such requests was delivered, over HTTP/1 and HTTP/2. |

It costs other streams on that HTTP/2 connection, and it fails gateways that only read. We had taken the second for a reason against it, but a read moves the session too, so their callees could go back in time.

Comparing the header with the session is not enough: a token that `Inject` wrote a moment ago is just as old, and harmless. So the handler's copy ends in `.new`. We expected the cancellation's cause to reach the proxy's error handler; HTTP/2 reports only "context canceled" or a closed connection, so the middleware writes the explanation itself.

A request at an entry point now has the header too, in Go and Node.js. Without it, an upstream that was also an entry point began a session of its own.

## What we could not fix

With Express 5, `compression`, `express-session` and `http-proxy-middleware`, every answer came back but one: that proxy drops trailers, and with them a write made after a stream's first byte.

## What the Go middleware covers

- A request has one session. Nested handlers, interceptors, `Extract` and baggage all join it, in any order. Only `WithSession` replaces it. For another framework, build middleware on `client.Accept`.
- A proxy without the transport works only while the session is as it came in. After a cache call or a call to another service, the forwarded request is stopped before it is delivered, and the caller gets 502 with `wphttp.ErrStaleToken`. That closes its connection, which in HTTP/2 fails the other requests on it. To tell such a copy, the header that a handler sees ends in `.new`, which changes nothing.
- Error responses, redirects, recovered panics and gRPC's own retries carry the token. A hijacked connection has it in `w.Header()`. An HTTP transport that retries goes around `wphttp.Transport`, not in its `Base`.
- An HTTP response of up to 4 KiB that is not flushed covers everything that its handler did. Any other has the token as it stood when the response began, and the final one in a trailer, which the caller gets by reading to the end. Some proxies drop trailers, and HTTP/1 has none with a `Content-Length`, so write before you stream.
- A goroutine that outlives its handler keeps the session, but the caller learns nothing of its later writes. Nor does a caller that gets no response.
- A successful response without a token fails with `ErrNoToken`. Call third parties with a plain `http.Client`.
- A gRPC stream carries the token when it opens, with the server's first message, and when it ends.
- Baggage travels only forward, so the caller does not learn of the callee's writes. The token takes one of its 64 members, and others are left out to keep within that and 8,192 bytes.

## Frameworks that were tried

| framework | how |
| --- | --- |
| net/http, chi 5.5, Echo 4.16, Gin 1.13 | `wphttp.Handler(router)`. Pass the request's context: in Gin, `c.Request.Context()`. |
| gRPC for Go 1.85 | `wpgrpc.ServerOptions()` and `wpgrpc.DialOptions()` |
| Express 5.3 | `app.use(middleware())` |
| Fastify 5.12 | `app.addHook("onRequest", (request, reply, done) => carry(request.raw, reply.raw, done))`, where `carry = middleware()` |
| Koa 3.3, Hono 4.13 | `createServer((request, response) => carry(request, response, () => listener(request, response)))`, with `app.callback()` or `getRequestListener(app.fetch)` as the listener |
| Django 6.0 | `waypoint.wsgi.Middleware` under gunicorn, or `waypoint.asgi.Middleware` under uvicorn |
| Flask 3.1 | `waypoint.wsgi.Middleware(app)` |
| FastAPI 0.136 | `waypoint.asgi.Middleware(app)`, for `def` and `async def` routes |
| Celery 5.6 | `waypoint.celery.install()`; the token travels [only forward](../../../docs/use/python.md) |

The Python package's tests also pass with Debian 12's Django 3.2, FastAPI 0.92, Flask 2.2, Celery 5.2, httpx 0.23 and redis-py 4.3.
