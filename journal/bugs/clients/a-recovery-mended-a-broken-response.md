# A recovery made a broken response whole

- About: a `recover()` that let an old token through
- State: fixed
- Commit: bdcc3fc2
- Test: `TestRecoveryDoesNotMendAResponseThatIsBrokenOff`

**Found by** an independent test of the middleware's fixes, by a model.

A Go handler wrote to the cache after a flush, behind the usual middleware with `recover()`. In HTTP/2 the browser got a whole 200 with an old cookie, and then read stale, 10 times of 10.

Where it cannot hijack the connection, `wphttp` [broke a response off](calls-after-the-header.md) by a panic, which that middleware swallowed. It now sets a write deadline in the past, which resets a stream of HTTP/2. That alone fails behind a writer without `Unwrap`, so it also ends the handler's goroutine with `runtime.Goexit`. `net/http` takes that as an abort, and nothing recovers from it.

`TestRecoveryDoesNotMendAResponseThatIsBrokenOff` shows it in both versions of HTTP. As with the panic, outer middleware runs only its deferred calls. One that runs the handler in a goroutine of its own, as `http.TimeoutHandler` does, may fail the response only at its timeout.
