# Tokens that other servers and layers lost

- About: nine faults with gRPC, baggage, Echo, Daphne, uWSGI and Hypercorn
- State: fixed
- Commit: 9ac00f99
- Test: `TestBadTokenStartsNoSessionAtAnEntryPoint`, `TestASwitchWithoutATokenIsRefused`, `TestAnAnswerAfterTheHandlerHasTheLatestToken`

**Found by** an independent model testing the connectors with gRPC, tracing, Echo, Daphne, uWSGI and Hypercorn.

| how it showed | cause | fix |
| --- | --- | --- |
| Under Daphne, a WebSocket's callers read replaced values. | Daphne drops a handshake's headers, and Go and Node.js accepted a 101 with no token. | Both refuse it. Where the server's ASGI version has no such headers, the middleware sends no message once the session has moved. |
| A gRPC upload's server read stale values. | A later interceptor replaced the metadata, and with it the stream's mark. | The mark goes in the context, and is added beneath all interceptors. |
| A gRPC service that forwarded its metadata passed on an outdated token, or one that grew with each hop. | The handler saw the token as it came, and `DialOptions` only appended to it. | The handler sees a copy that ends with `CopyMark`, as in HTTP, and the copies are merged as they leave. |
| A damaged token in baggage started a new session at an entry point. | `Accept` could not tell it from no token. | The context carries the error, and the request is refused. |
| A caller missed what Echo's error handler wrote. | Echo answers after its middleware has returned, and the token was fixed by then. | A response that begins so late gets the token anew. |
| A broken stream looked complete under Daphne and `uwsgi --http`. | Daphne ends the body after an exception, and uWSGI's router turns a reset into a clean end. | The middleware aborts Daphne's connection. Behind that router, a stream with no length gets `UNSUPPORTED` before it begins. |
| Under Hypercorn, an empty WSGI response became a 500. | The middleware dropped its only chunk. | It passes that on. |
| A script's status of 200 KB got `UNAVAILABLE` in every client. | Each took a line of over 64 KB for a broken stream. | The limit is 3 MiB, above that of a decision's reply. |
| A Python load that a signal interrupted kept its lease for a minute. | The exception came while the renewing thread was starting, before the caller had the means to stop it. | The thread asks the load whether it goes on. |

**Cost.** A browser's WebSocket cannot use the cache under Daphne, except in a fork. Streams with no length do not work under `uwsgi --http`. To frame them in chunks in the middleware was not tried, since middleware further out would take those for the body.

**Tests.** `wpgrpc`'s `forward_test.go`, `TestBadTokenStartsNoSessionAtAnEntryPoint`, `TestASwitchWithoutATokenIsRefused`, `TestAnAnswerAfterTheHandlerHasTheLatestToken`, the last cases of `marks.test.ts` and `test_interrupts.py`, and the conformance story "a script may return a long status". `test_servers.py` uses stand-ins for the three servers, which CI lacks.
