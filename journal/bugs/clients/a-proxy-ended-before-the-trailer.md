# A proxy ended its response before its callee's trailer

- About: a flush after a body's last byte
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: 1282833a
- Test: `TestASlowDownloadBeginsBeforeItsEndInHTTP2`

**Found by** an independent test of the clients, by a model.

**How it showed.** A Go reverse proxy with `FlushInterval: -1` called a service over HTTP/2. That gave a `Content-Length`, and wrote to the cache in mid-body. The proxy's caller got the whole body and read stale, 40 times of 40.

**The cause.** A flush after the last byte ends a response early. The proxy made one before its next read met the end, and with it the trailer.

**The fix.** If a trailer was promised, the transport gives the last byte of a known length only once that has come. The proxy's response is then broken off, like any whose session moved. A handler that flushes a whole body with its header promises no trailer, so its caller does not wait for its further work.

**Test.** `TestLastByteOfAKnownLengthBringsTheTokenInHTTP2`.

**Cost.** In HTTP/2, the last byte of a streamed body with a length comes only when the callee's handler has returned. A second independent test, by a model, had callers time out for that.

Between the header and the handler's return, net/http can send only the body's bytes or a reset. So the caller cannot learn that the session has not moved, and a time limit on its wait would turn a delayed trailer into a stale read. `TestAWholeStreamedAnswerDoesNotWaitForItsHandlerInHTTP2` is expected to fail.

**Tried and undone:** holding a document of up to 4 MiB, since one that is flushed whole needs no trailer. In another independent test, by a model, a slow download then sent no header until it was all written, and 100 callers that did not read pinned 400 MiB. `TestASlowDownloadBeginsBeforeItsEndInHTTP2` shows that, and `TestALongDocumentThatIsFlushedWholeDoesNotWaitForItsHandlerInHTTP2` is expected to fail.
