# A response succeeded with a token that lacked its later calls

- About: responses whose token lacked their later calls
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: 518da3b1

**Found by** an independent test of the Node.js and Python clients, by a model, and a reading of the project's own records.

## How it showed

A token leaves with a response's header. Whatever the session gained after that was silently missing in these cases. Each of the four in Python gave 20 stale reads of 20.

- Python guarded only the start of a write, and only for a caller with a token. A read, a callee's write, a write that began just before the first chunk, and any write for a browser all passed.
- Go and Node.js sent a trailer, whether or not anybody would get it: with a `Content-Length`, to a browser, or through a proxy that drops trailers.

## The fix

A response whose session has moved on since its header ends with a trailer that its caller asked for, or is broken off. The middleware judges that at the end, by the session alone, so it matters neither what moved it nor when that began.

- The three transports send `TE: trailers`, which a proxy that drops trailers must not pass on. Without it, no trailer counts.
- The end of a body with a `Content-Length` is held until then, or there would be nothing left to break off. In HTTP/1.0, Go and Node.js reset the connection.
- Go holds 256 KiB of an unflushed response, not 4, so that a page whose template reads the cache still works.
- Node.js takes trailers from the requests that a proxy forwards with `node:http`, since `http-proxy` passes `TE` on and drops them. It also asks for them: that proxy hangs if its callee breaks off.
- Python still refuses a write in mid-stream at once, and now for a browser too.

Work after the response is left alone. In Node.js that begins at the application's call of `end`, even if compression puts the real one off. In Go it begins when the handler returns, or flushes a complete body.

| option | verdict |
| --- | --- |
| Refuse every call after the header | Ends an endless stream at its first read, and misses a call that is in flight. |
| Promise a trailer in the header, and let the caller miss it | Fails every stream through a proxy that drops trailers, though most make no late call. [Added later](a-trailer-that-was-dropped.md), with a memory that makes it fail once. |
| Wait at the end until every region shows the session's past | Would fail nothing on a sound network. But no node knows another region's cut, so it needs the protocol. Not tried. |
| **Break the response off at its end** | Chosen. An endless stream goes on as before. |

## What is left

- A caller that acts on a part of a stream has only the header's token until the end.
- A browser's event stream is not broken off, since an `EventSource` reconnects either way. Its reads, and in Go and Node.js its writes, reach no cookie. Nor do a WebSocket's. No fix is possible that keeps them working: only a header sets a cookie, such a stream has no end to fail, and refusing its calls would end every feed that reads the cache.
- A stream that only rereads a key that has lately changed is broken off, since that read's token is later. Sparing it would take a digest of every value that any request reads. Not tried.
- With [some Python servers](a-python-server-mended-a-stream.md), a stream without a length that is broken off looks whole.

## Tests

`TestResponseFailsIfItsCallerWouldMissALateCall`, "fails if its caller would miss a late call" in Node.js, and the two tests of a stream whose session has moved in Python. One Python test required that a browser's late write succeed, and now requires `LATEWRITE`.

## Cost

A stream that uses the cache after its first chunk fails at its end: always in Python, and elsewhere for a browser or a caller without `TE: trailers`, such as the last release's. It must use a fork, or call first. Go keeps up to 256 KiB for each response. Speed was not measured.
