# A proxy forwarded the token that had come in

**Found by** independent tests of the Go client, and of the Node.js and Python clients, each by a model.

A gateway wrote, and forwarded its request's headers. The callee read the replaced fare, 20 times of 20, in Go and in Hono.

**Go** stopped such a request by a hook in its context, which `http.NewRequest` does not take. Now the handler's header is also spoilt as soon as the session moves: it ends in `.old`, which every service refuses with 400. `Accept` and `Extract` still take it in the request itself. A value that is always refused, as in Python, would have broken proxies that make no cache call.

We had rejected changing the header because that races with a copy in another goroutine. It still does, but the two texts have one length, so one word changes, once, and either value is right for a copy that is concurrent with the call.

**Node.js** kept only `request.headers` current, and Hono reads `rawHeaders`. That and `headersDistinct` now follow the session too. Hono also keeps its first copy, so the headers name the session in `waypoint-sender`, and any request that undici makes with that name gets the current token.

Still uncaught is a copy that is taken before the cache call and sent after it: in Go without the context, and in Node.js by `node:http`.

`TestProxyWithoutTheContextForwardsNoOutdatedToken` and "a proxy that forwards ... sends the current token" show it. In Go each cache call now looks for watchers of its session, and the first of a request compares two tokens.
