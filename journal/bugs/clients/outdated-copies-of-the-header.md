# A proxy forwarded the token that had come in

- About: proxies that forwarded the token that came in
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: 6f7851f6

**Found by** independent tests of the Go client, and of the Node.js and Python clients, each by a model.

A gateway wrote, and forwarded its request's headers. The callee read the replaced fare, 20 times of 20, in Go and in Hono.

**Go** stopped such a request by a hook in its context, which `http.NewRequest` does not take. Now the handler's header is also spoilt as soon as the session moves: it ends in `.old`, which every service refuses with 400. `Accept` and `Extract` still take it in the request itself. A value that is always refused, as in Python, would have broken proxies that make no cache call.

We had rejected changing the header because that races with a copy in another goroutine. It still does, but the two texts have one length, so one word changes, once, and either value is right for a copy that is concurrent with the call.

**Node.js** kept only `request.headers` current, and Hono reads `rawHeaders`. That and `headersDistinct` now follow the session too. Hono also keeps its first copy, so the headers name the session in `waypoint-sender`, and any request that undici makes with that name gets the current token.

`node:http` publishes a request only once it has left, so the middleware wraps `_storeHeader` of `ClientRequest`, which every request passes as its header is fixed, and joins the current token there. "node:http sends the current token with an earlier copy of the headers" shows it.

## What is left, in Go

A copy that is taken before the cache call and sent after it, without the context, is uncaught. So is a spoilt one that reaches `Import`, [which must take a request's own](a-stored-incoming-header.md).

The race stays too. Without the context, none of our code runs between the cache call and the sending, and a map of strings cannot be watched. So the header must be changed by the cache call, on its goroutine, or be refused from the start.

| option | verdict |
| --- | --- |
| Always refused, as in Python | Closes all three, but breaks every proxy that makes no cache call, and every handler that stores or imports its header. |
| A string over bytes that are changed in place | Earlier copies would follow, but it is a worse race, and breaks maps that have the string for a key. |
| The callee says that it got a copy, and the gateway fails if it has moved | A move before the forwarding looks like a sound one after it, and the callee has acted by then. |

`TestProxyWithoutTheContextForwardsNoOutdatedToken` and "a proxy that forwards ... sends the current token" show it. In Go each cache call now looks for watchers of its session, and the first of a request compares two tokens.
