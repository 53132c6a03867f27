# A trailer was dropped, and the call succeeded

- About: promising a trailer, so that a caller can miss it
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: 515ddc87

**Found by** a reading of the project's own records, and an independent test of the clients, each by a model.

| how it showed | cause |
| --- | --- |
| Behind a proxy that passes `TE: trailers` on and drops trailers, the caller missed its callee's late write. | Neither end could tell that from a stream that needed no trailer. |
| With compression around `wphttp.Handler`, 10 reads of 10 were stale after 320 KB of JSON. | net/http still held the whole compressed body, and gave it a `Content-Length`. |

## The fix

A response that could need a trailer promises one, in `Waypoint-Trailer`, and always ends with it. `Trailer` would not do, since proxies remove that. A caller that misses it fails: in Go and Python as the body ends, with `NOTOKEN`. Node.js has no public way to fail a body from beneath its client, so it warns and gives the session a damaged token. Its next call fails, and so does its response to a browser.

That alone [would fail every stream behind such a proxy](calls-after-the-header.md). So the process remembers the host, and sends it no more `TE`. The callee then breaks off just the responses that made a late call.

Starting without `TE`, until a trailer has been seen to arrive, would spare that first failure. But then the first late call of every process would fail on a sound path.

Go flushes before it relies on a trailer. As a proxy, it passes a promise on unkept if its handler relayed that and no trailer. It hides a browser's `TE` from the handler, since Firefox sends one and would miss nothing.

A proxy that drops the promise too still loses the token silently. `TestProxyThatAsksForTrailersAndPassesOnlyTheTokenBack` is expected to fail.

## Tests and cost

The story "a trailer that a proxy drops fails the call, and no later one that is sound", `TestProxyThatAsksForTrailersAndDropsThem` and `TestTrailerFollowsABodyThatCompressionHasMadeShort`.

Behind such a proxy, the streams that are under way when a process first meets it fail, even sound ones. Removing `TE` at the proxy avoids that. Every stream to a service grows by a header and a trailer.
