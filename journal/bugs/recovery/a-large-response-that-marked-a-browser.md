# A large response left a browser a stream's mark

- About: a browser that lost its fallbacks to one large file
- State: fixed only for one write with no length
- Commit: 02153137
- Test: `TestResponseInManyPartsLeavesABrowserNoMark`, `TestLargeResponseLeavesABrowserAMarkOnlyIfItMayGoOn`

**Found by** an independent model testing the Go client.

**How it showed.** After one response of 300 KiB, a browser's pages failed in an outage, where other browsers got the database's rows.

**Cause.** Any response over 256 KiB was a stream. Its mark stays with the browser until that closes, and stands for writes that no database has.

**Fix.** For a browser, the write that passes 256 KiB is held too, since it is often the last. It must be at most 4 MiB, in a response with no `Content-Length`.

**Tried and undone:** taking a write or a file that completes the `Content-Length` for a whole response. An independent model showed that a buffer, or gzip further out, holds the body's end back until the handler returns. The browser then missed a write from before its page had ended.

**Cost.** Such a write is copied, and waits for the handler's next write, flush or return.

**What is left.** A large file, and any other body that has a length or comes in many parts, is still a stream. Its cookie leaves before anything is known of the handler's later calls, and no later response can tell that the stream has ended. A cookie that lapses would drop the writes of a long download. `TestResponseInManyPartsLeavesABrowserNoMark` is expected to fail.

**Test.** `TestLargeResponseLeavesABrowserAMarkOnlyIfItMayGoOn`.

## Django under ASGI

An independent model testing the Python middleware found the same for a plain page of 70 KiB. Django's ASGI handler cuts each body into parts of 64 KiB, and the middleware took the first for a stream's. It now holds the parts of a body whose length is known and at most 4 MiB, if the stack shows that Django is sending a response that is no stream. At first it went by the parts' size alone, and an independent model showed that this held back slow downloads. The cost is a copy of the page. `test_page_that_django_sends_in_parts_is_no_stream` shows it.
