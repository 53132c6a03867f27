# Echo's error handler, behind its Gzip

- About: a write that Echo's error handler makes after the middleware has returned
- State: fixed; the rest by [writes that follow their token](../../decisions/clients/writes-that-follow-their-token.md)
- Commit: 0d4c5454
- Test: `TestAResponseThatIsLeftToEchosErrorHandlerHasAMark`

**Found by** an independent model testing the Go middleware.

**How it shows.** With the middleware installed by `echo.WrapMiddleware`, a caller misses what Echo's error handler wrote to the cache. It takes Echo 5's `Gzip` further out, or a write that follows the handler's status.

**Cause.** Echo calls that handler after the middleware has returned. `Gzip` gives it the original writer, so none of the middleware's code runs again. After a status, nothing would pass on a header that was held back.

| option | verdict |
| --- | --- |
| Have the session update the header at each later call | A goroutine that outlives its handler would change the header's map while net/http reads it, which ends the process. |
| Give a mark to every response that has not begun when its handler returns | Every empty 200 would cost its caller a trip to the region. |
| Refuse to run under `echo.WrapMiddleware` | It would stop programs whose error handlers never use the cache. |
| **Give that mark only inside Echo** | Chosen. The middleware knows Echo by the package of its writer, and there such a response is an error's. |

On Echo 5.5 and two regions, callers missed 20 of 20 such writes in each case before, and none after.

**Cost.** After an error under `echo.WrapMiddleware`, the caller's next cache call takes a trip to the region. A browser keeps that mark for a minute.

**What is left.** No code of the middleware runs after the error handler, so nothing pins its past. The mark therefore misses a write that an outage sent to another region. And a handler that answers and then fails looks like one that succeeded. To cover it, every response would need a mark. That would cost each caller a trip, and each browser its fallback to the database, in programs whose error handlers never use the cache. A second look, by reading, found no other way: net/http runs no code of ours between the handler's return and the flush, and to refuse the late write would lose it. `TestTokenCoversAnErrorHandlerBehindAnAnswer` is expected to fail. Wrapping the whole Echo instance avoids both.

**Test.** `TestAResponseThatIsLeftToEchosErrorHandlerHasAMark`.
