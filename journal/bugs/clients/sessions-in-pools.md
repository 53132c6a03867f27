# A pool gave a callback, or a trailer, to another session

- About: callbacks and trailers in another's session
- State: replaced by [handles-in-nodejs](../../decisions/clients/handles-in-nodejs.md)
- Commit: 6f7851f6

**Found by** an independent test of the Node.js and Python clients, by a model.

Both come from trusting Node's async context across a pool.

## Callbacks

A socket keeps the context in which it was opened. So node-postgres called every request back in the session of the one that had opened the connection, and 19 callers of 20 missed their delete.

Refusing every call in a finished request's session would also refuse work after `res.send`, such as the delete that follows a commit. So the session is withheld only from what a socket's events start once the request that opened it is over. A call there fails with `NOSESSION`, as it always did on a connection that was opened at start-up. Promises and `AsyncResource.bind` work. A request whose caller has left is over only once its handler answers.

While that request still runs, its own callbacks cannot be told from others'. A response whose header leaves in another request's context takes that session's token too, so the caller sees the write. But a read in such a callback has the wrong past. Queues in the process that call back from one request's timer have the same gap.

## Trailers

undici makes a queued request in the context of the one before, so 18 trailers of 20 went to a stranger. A request now names its session in the header `waypoint-sender`. Each attempt of a `RetryAgent` has that too, so it now sends the current token, and its response's is merged.

## Tests and cost

"A pool's callback does not succeed in another request's session" and "a request that leaves in another's context gets its own trailer" show them. The middleware turns on an async hook, whose cost was not measured, and a request grows by 55 bytes.
