# Echo's error handler, behind its Gzip

**Found by** an independent model testing the Go middleware.

**How it shows.** With the middleware installed by `echo.WrapMiddleware`, a caller misses what Echo's error handler wrote to the cache. It takes Echo 5's `Gzip` further out, or a write that follows the handler's status.

**Cause.** Echo calls that handler after the middleware has returned. `Gzip` gives it the original writer, so none of the middleware's code runs again. After a status, nothing would pass on a header that was held back.

No fix was built. These were weighed:

| option | verdict |
| --- | --- |
| Have the session update the header at each later call | A goroutine that outlives its handler would change the header's map while net/http reads it, which ends the process. |
| Give a mark to every response that has not begun when its handler returns | Every empty 200, and every 404 under Echo, would cost its caller a trip to the region, and a browser its fallbacks. It would not cover a write in another region. |

**Open.** Wrapping the whole Echo instance avoids it. `TestTokenCoversAnErrorHandlerThatHasTheOriginalWriter` is expected to fail.
