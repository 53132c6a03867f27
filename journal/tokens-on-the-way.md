# A token is joined, never replaced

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

## What we could not fix

A Go gateway that uses the cache and then proxies with a plain transport forwards the header as it came in. Node's middleware makes that header a getter. In Go, updating the header map from cache calls would race with the proxy's copy of it. `httptrace` could notice the old token only once it is on its way, and failing then would break gateways that merely read. The proxy needs `wphttp.Transport`.

With Express 5, `compression`, `express-session` and `http-proxy-middleware`, every answer came back but one: that proxy drops trailers, and with them a write made after a stream's first byte.
