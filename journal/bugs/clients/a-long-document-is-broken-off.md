# A long document is broken off by a write after it

- About: a write after 256 KiB with a length
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: 604d9f58

**Found by** an independent test of the middleware's fixes, by a model. **Still open.**

A Go handler calls `http.ServeContent` and then writes to the cache. At 200 KB the document arrives, and at 300 KB it is [broken off](calls-after-the-header.md), even for a `Transport`. Beyond 256 KiB the header has left, and HTTP/1 has no trailer after a `Content-Length`.

| option | verdict |
| --- | --- |
| Let it succeed, as before | The caller's next read may be stale, and only once the page has grown. That is worse. |
| Hold more | Moves the limit, and lets each slow download pin that much memory. |
| Drop the length for a caller that takes trailers | Every long response would lose it, though few make a late call. It does nothing for a browser. |

So it fails, and the service logs why. The handler can write first, or flush the complete document, which makes the write work after the response. `TestLongDocumentArrivesThoughItIsCachedAfterwards` is expected to fail.

Dropping the length only for `Transport`, which would put it back, was considered again. But a handler that flushes a complete document and works on would then keep its caller waiting for the last chunk.
