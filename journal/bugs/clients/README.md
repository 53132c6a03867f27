<!-- Generated by: go test ./test/manual -rewrite -->

# Bugs: clients and middleware

96 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A background task broke its response off](a-background-task-broke-its-response.md) | a replaced token that a fork brought back | fixed |
| [One POST ended a Node.js proxy, and Node.js 26 hid a WebSocket](a-body-that-undici-still-held.md) | a Node.js proxy that crashed, and a WebSocket that was not followed | fixed |
| [A branch that ends in a chord](a-branch-that-ends-in-a-chord.md) | Celery's error handlers in nested chords | replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md) |
| [A chord's error handler had one branch's session](a-chords-error-handler.md) | a Celery handler in one branch's session | replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md) |
| [A Node.js proxy added a cookie with each response](a-cookie-for-each-response.md) | a proxy that could not merge tokens | fixed |
| [A node that was cut off skipped a browser's stream](a-cut-off-node-and-a-cookie.md) | a node that took a healthy region for silent | fixed |
| [A decision in a fake hid a dropped token](a-decision-in-a-fake.md) | a fake that hid a dropped token | fixed |
| [A decoder stopped before the trailer](a-decoder-stops-before-the-trailer.md) | a caller that never reads a body's end | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [Django's `get_or_set` erased a stored value](a-default-that-was-a-fill.md) | a `get_or_set` that erased a value | fixed for constants |
| [FastAPI's dependencies wrote after the response](a-dependency-that-ends-late.md) | FastAPI's writes after the response | open |
| [A dependency's delete was refused after its commit](a-dependencys-delete-was-refused.md) | `LATEWRITE` after a commit | open |
| [A far increment lost its plea to slow callers at home](a-far-increment-loses-its-plea.md) | Django's `incr` from another region starved when calls at home took 20 ms | fixed |
| [A flush went round the Go middleware](a-flush-round-the-middleware.md) | a 402 that arrived as 200 | fixed |
| [A later generator got a freed one's session](a-freed-generators-session.md) | a Python generator at a freed one's address | replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md) |
| [A gateway's token grew with each restart](a-gateways-token-grew.md) | remnants that nothing removed | fixed in part |
| [A generator closed in a loop](a-generator-closed-in-a-loop.md) | a `finally` in its closer's session | replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md) |
| [A generator took its caller's session](a-generator-took-its-callers-session.md) | a nested `with` in a Python generator | replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md) |
| [A token that the sender gave was replaced](a-given-token-was-replaced.md) | joining the sender's token | fixed |
| [A gRPC stream failed for a caller that keeps no token](a-grpc-caller-without-a-token.md) | a stream that failed for an outside caller | fixed |
| [A handler that was linked to a chord's branches](a-handler-linked-to-a-chords-branches.md) | a Celery error handler with one branch's session | replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md) |
| [A header before the first chunk](a-header-before-the-first-chunk.md) | Python's event streams, and Django's gzip | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [A length that gzip dropped](a-length-that-gzip-dropped.md) | a short body that looked whole on a Unix socket | fixed |
| [A signal left a Python session locked](a-lock-left-held-in-python-3-14.md) | a hang after a signal | fixed |
| [Logins that vanished, and logouts that were undone](a-logout-that-saw-nothing.md) | five faults of the Express and Django stores | fixed |
| [A response overtook a login or a logout](a-logout-that-was-not-awaited.md) | express-session's calls with no callback | fixed |
| [A Django logout ended with its mark](a-logouts-mark-expired.md) | a Django session that outlived its logout | replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md) |
| [A long document is broken off by a write after it](a-long-document-is-broken-off.md) | a write after 256 KiB with a length | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [A protobuf codec of another name](a-protobuf-codec-of-another-name.md) | gRPC replies that bring no token | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [A proxy ended its response before its callee's trailer](a-proxy-ended-before-the-trailer.md) | a flush after a body's last byte | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [A Python server or middleware ended a broken stream as whole](a-python-server-mended-a-stream.md) | broken streams that looked whole | fixed |
| [A recovery made a broken response whole](a-recovery-mended-a-broken-response.md) | a `recover()` that let an old token through | fixed |
| [A request's own callback lost its session, and a pool's kept another's](a-requests-own-callbacks.md) | judging a socket by who writes to it | replaced by [handles-in-nodejs](../../decisions/clients/handles-in-nodejs.md) |
| [A resumed generator's call through asgiref had its caller's session](a-resumed-generators-call-through-asgiref.md) | `sync_to_async` behind a keep-alive wrapper | replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md) |
| [A login's cookie lacked the save of its session](a-save-inside-end.md) | a login's cookie that lacked its session's save | replaced in part by [handles-in-nodejs](../../decisions/clients/handles-in-nodejs.md) |
| [A write under gevent spun for as long as its server was paused](a-socket-that-takes-nothing.md) | a write that spun under gevent | fixed |
| [A stamp by another clock let a message beat its sender's next write](a-stamp-by-another-clock.md) | a message that beat its sender's next write | replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md) |
| [A write waited for another cluster's clock](a-stamp-by-the-slowest-clock.md) | messages in a process with two clusters | replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md) |
| [A request's own header was dropped, or refused](a-stored-incoming-header.md) | a request's own header, dropped or refused | fixed |
| [A stream overtook a login's save](a-stream-overtook-a-save.md) | a login that was saved with no callback | fixed |
| [A stream that runs an event loop](a-stream-that-runs-an-event-loop.md) | a task lost its session at the next chunk | fixed in part |
| [A task that outlived its `with`](a-task-that-outlived-its-with.md) | the request's session in a task under asgiref | fixed in part |
| [A token stayed in a reply with no `Marshal`](a-token-in-a-reply-with-no-marshal.md) | a token among a gRPC reply's bytes | fixed |
| [A stream that only reread a key was broken off](a-token-that-stands-still.md) | reads that add nothing to a token | open |
| [A trailer that repeats its header](a-trailer-that-repeats-its-header.md) | a gateway's stream that was broken off | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [A trailer was dropped, and the call succeeded](a-trailer-that-was-dropped.md) | promising a trailer, so that a caller can miss it | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [A unary reply that was read as a stream](a-unary-reply-that-was-read-as-a-stream.md) | a gRPC reply that came ahead of its token | fixed, but for retries through a generic proxy |
| [A new session's stream lost the write of a pool's callback](a-write-in-a-lenders-session.md) | a pool's callback in a new session's stream | fixed in part |
| [The save before a stream undid a logout](an-early-save-undid-a-logout.md) | express-session's data, saved out of turn | fixed |
| [A signal left a Python session current](an-exit-that-never-began.md) | a signal as a Python session ends | fixed |
| [An Express login ended at 30 days](an-express-login-that-ended-at-30-days.md) | a longer life that was not stored | fixed |
| [An opener's token in later responses](an-openers-token-in-later-responses.md) | a Node.js pool that spread one request's token | fixed |
| [An outage during a page left a token of 35 KB](an-outage-in-a-page.md) | a token of 35 KB | fixed |
| [`AsyncClient` after a fork gave other keys' values](async-client-after-a-fork.md) | a connection shared with the parent | fixed |
| [Background tasks held a response up, or could not write](background-tasks-behind-middleware.md) | tasks that held a response up, or could not write | fixed |
| [Callers with short deadlines never left a paused node](callers-who-leave.md) | short deadlines that never left a paused node | fixed |
| [A response succeeded with a token that lacked its later calls](calls-after-the-header.md) | responses whose token lacked their later calls | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [Celery's retries grew the token](celery-retries-grew-the-token.md) | a token that each retry joined again | fixed |
| [Connectors that hung, cut short or refused a working program](connectors-that-did-harm.md) | a hang, a cut stream, a growing token, and needless refusals | fixed, but for a large response's cookie |
| [A response that a CDN keeps got cookies](cookies-in-what-a-cdn-keeps.md) | responses that only a CDN shares | fixed |
| [A browser got no cookie, or sent none](cookies-that-were-not-set.md) | `sendFile`, exceptions and another site's POST | fixed |
| [Copies of large writes choked the client's link](copies-of-large-writes.md) | hedges that choked a link | fixed |
| [Third copies of large writes starved second ones](copies-that-starved-each-other.md) | one ration for second and third copies | fixed |
| [Copies of large writes went back to a silent server](copies-that-went-back-to-a-silent-server.md) | a busy server ranked with a dead one | fixed |
| [Django's `get_or_set` replaced a saved value](django-get-or-set.md) | a default that replaced a saved value | fixed |
| [Nobody could log out of Django while the cache was full](django-logout-on-a-full-cache.md) | a logout that `OOM` stopped | fixed |
| [django-redis lost updates](django-redis-increments.md) | a refusal that the library cannot emulate | fixed |
| [A Django save spun for as long as a cut lasted](django-saves-in-a-cut.md) | a save that spun | fixed |
| [Overload turned bookings away at their Django session's save](django-saves-in-overload.md) | bookings turned away at their save | fixed |
| [Django unpickled whatever a writer stored](django-unpickled-what-a-writer-stored.md) | signing Django's values | fixed |
| [The fakes accepted messages' writes that a cluster refuses](fakes-and-late-messages.md) | messages' writes that only the fakes accepted | fixed in part |
| [The fakes were staler than the cache](fakes-staler-than-the-cache.md) | old rows that only the fakes gave | fixed in part |
| [Node.js keys with half a surrogate pair collided](half-a-surrogate-pair.md) | keys that collided in Node.js | fixed |
| [An exception in the middle of a Python call](interrupted-python-calls.md) | signals that shifted replies | fixed |
| [Spans named keys](keys-in-spans.md) | errors that quoted keys | fixed |
| [Marks that were dropped in silence](marks-that-were-dropped.md) | nine paths to a stale read | fixed |
| [Nil and prepared replies](nil-and-prepared-replies.md) | gRPC replies that silently lacked the token | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [Node.js middleware that changed what writeHead does](node-middleware-and-writehead.md) | a bad header that ended the process | fixed |
| [Node.js callers over HTTP/2](nodejs-callers-over-http2.md) | a crash, and a dropped trailer | replaced in part by [handles-in-nodejs](../../decisions/clients/handles-in-nodejs.md) |
| [Calls that outlasted their timeout](one-deadline.md) | calls that outlasted their timeout | fixed |
| [Tokens that other servers and layers lost](other-servers-and-layers.md) | nine faults with gRPC, baggage, Echo, Daphne, uWSGI and Hypercorn | fixed |
| [A proxy forwarded the token that had come in](outdated-copies-of-the-header.md) | proxies that forwarded the token that came in | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [News of a job's progress was taken for a pool's callback](progress-taken-for-a-pool.md) | a job that wrote to others' streams | fixed, but for long polls |
| ["No write was made", of writes that were](refusals-beside-a-copy.md) | "no write was made", of writes that were | fixed |
| [A gRPC reply with no room for a token](replies-with-no-room.md) | gogofaster's messages | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [Requests that inherit a context](requests-that-inherit-a-context.md) | a leak in the ASGI middleware | fixed |
| [A pool gave a callback, or a trailer, to another session](sessions-in-pools.md) | callbacks and trailers in another's session | replaced by [handles-in-nodejs](../../decisions/clients/handles-in-nodejs.md) |
| [An answer to HEAD lacked its dependency's write](the-head-of-a-stream.md) | a dependency's write after an answer to HEAD | open |
| [What became of each known bug of the clients](the-rows-of-the-clients.md) | what became of each known bug | open |
| [A token of the wrong cluster read with no past](the-wrong-cluster.md) | a token that read with no past | fixed |
| [A gRPC stream's header and replies lacked the callee's write](tokens-in-grpc-replies.md) | a stream's header and replies | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [One port's dropped trailer counted against the whole host](trailers-by-host-and-port.md) | a dropped trailer, and the host's other ports | replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md) |
| [Two fakes took each other's tokens](two-fakes.md) | fakes that took each other's tokens | fixed |
| [Node.js cached what a write would have refused](unchecked-loads.md) | what Node.js cached unchecked | fixed |
| [A write made twice across a suspension](unseen-suspensions.md) | a write that was made twice | fixed |
| [uvicorn's stream was not broken off behind other middleware](uvicorn-behind-other-middleware.md) | a stream that was not broken off | fixed |
| [What a Python generator starts](what-a-generator-starts.md) | the sessions of a Python generator's tasks | replaced by [python-never-guesses](../../decisions/clients/python-never-guesses.md) |
