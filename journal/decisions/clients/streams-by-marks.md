# Carrying a stream's session by a mark

- About: carrying a stream's session without trailers
- State: current
- Commit: 706f636c

## The problem

A token leaves with a header, so it misses whatever the sender does later. We had patched that with trailers, tokens hidden in gRPC messages, a guard on forwarded headers, and breaking responses off. Stale reads remained: for a caller that acted before a stream's end, a browser's event stream, a streamed request, a JSON codec, and a proxy that copied the header early.

## Options

| option | outcome |
| --- | --- |
| More patches | A browser reads no trailer, and some codecs have no room for a token. |
| A mark that names the sender's region | In the prototype, 20 of 20 reads were stale once the sender had used another region. |
| A mark, and a pin before more is sent | Chosen. The prototype took the ten stories of `test/streams` from 100 stale reads of 100 to none. |
| A mark for all regions | It fails while any region is cut off. Kept only for `Sync` and for a header that a bare proxy copies. |

The cost is a round trip to the sender's region before the receiver's next cache call. The prototype measured 0.7 ms locally, and 72 to 219 ms between regions.

## What the first design got wrong

- Each end of a two-way stream took the other's mark as a move, so it would have pinned at every turn. A stream now ignores what came from its own peer.
- A response removed the cookies that its request had resolved. But a mark's name does not change when an overlapping response renews it, so its cookie is now left to expire. A stream's cookie has no expiry, since the stream may run for hours.
- Marks came from the process's first client, which may be of another cluster. They now come from the client that the session last called.

## Stamps

`Inject` had never needed the cache. Now that a server issues the stamp, failing in an outage would stop messages that only carry a token. So it waits a second and then sends the message unstamped, which a worker that wants its ID refuses. `Client.Inject` returns the error instead.
