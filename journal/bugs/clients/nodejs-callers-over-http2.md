# Node.js callers over HTTP/2

- About: a crash, and a dropped trailer
- State: replaced in part by [handles-in-nodejs](../../decisions/clients/handles-in-nodejs.md)
- Commit: d8e5bdb0

**Found by** an independent test of the clients, by a model. 7bc46f7 has both bugs.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The first `sessionFetch` over HTTP/2 ended the process. Node.js 26 chooses that by default. | undici publishes its headers and trailers as objects, the subscriber took only lists, and a subscriber's exception is uncaught. | It takes both. | "tokens are taken from undici's headers and trailers of HTTP/2" |
| Behind a gateway on `node:http2`, a caller missed its callee's write in mid-stream, 3 of 3. | The gateway copied `TE: trailers`, but that client's trailers are not followed. It then vouched for the response with its own. | The middleware takes `TE` out of a request, unless that is gRPC's. Only the clients that are followed add it. So the callee breaks such a response off. | "a proxy on node:http2 does not vouch for a response whose trailer it would miss" |

To follow `node:http2` would take a wrapper around a class that Node does not export.

**Cost.** Through such a gateway, a response whose session moved after its header now fails. Handlers do not see `TE`.

## undici 6

Another independent test, by a model, found that a host's first stream failed its session with undici 6, which publishes no trailers of HTTP/2. It does publish their lack from the stream's `end`. So the package wraps `http2.connect`, and keeps a named request's trailers for that moment. "A trailer of HTTP/2 is taken though undici 6 publishes none" shows it. It costs two listeners on each such stream.
