# Connectors that hung, cut short or refused a working program

- About: a hang, a cut stream, a growing token, and needless refusals
- State: fixed, but for a large response's cookie
- Commit: 47db9d21
- Test: `TestAMarkForOtherClustersLeavesTheFallback`

**Found by** independent models testing the Go, Node.js and Python clients.

| how it showed | cause | fix |
| --- | --- | --- |
| A relayed stream hung after 256 KB, with `compression()` ahead of the middleware. | The gate counted bytes that it had already passed on. It paused a writer whose listener for "drain" was on compression's stream, which had never filled. | It counts only what waits. |
| A stream that was broken off looked complete under Werkzeug without threads, and under Django's `runserver`. | Those servers use no chunks, even for a request in HTTP/1.1. | The middleware resets their connections. |
| A Node.js token grew with each call that forwarded `request.headers`, until it passed 16 KB. | `waypoint-sender` named the session, so its echo did not show which tokens a reply covered. | It also numbers the request, and the reply replaces the tokens that were sent. |
| With several clusters, a webhook's stream was always aborted, and its session never fell back. | A sync leaves `open-but-…` for the other clusters. The clients pinned that, and counted it as unknown writes of their own cluster. | The receiver had the whole mark in the header, so its remainder is not pinned. A client ignores marks that are only for other clusters. |

**Cost.** Under `runserver`, WSGI middleware further out that wraps `start_response` hides the connection, and a stream with no length then gets `UNSUPPORTED`.

**Open: one large response ends a browser's fallback.** A Go response over 256 KiB is a stream, so its browser keeps a mark, and does not fall back while that cannot be resolved. The cookie leaves with the header, and the handler may set a value afterwards; nothing later can tell the browser that it did not. To fall back past the mark could hide that value, and to end the cookie early would lose a long download's writes. So no fix keeps the other promises, and none was tried. Serve large files outside the middleware, or as publicly cacheable.

**Tests.** `marks.test.ts`, the conformance story "what a sync leaves for other clusters ends no stream", `TestAMarkForOtherClustersLeavesTheFallback`, and `test_stream_that_is_broken_off_has_no_orderly_end_under_a_server_without_chunks`.

**Open, with several clusters.** Every open cluster must pin a stream and stamp a message, so one that is down stops both for sessions that never use it. And a mark for every region that arrives in mid-stream, as in Node.js after a callee's stream that ends with its connection, aborts the stream, since the header may lack one of the callee's clusters. Both are refusals. No fix was tried. `test_open.py`, `marks.test.ts` and `wphttp`'s `open_test.go` have the cases that are expected to fail.
