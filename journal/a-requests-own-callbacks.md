# A request's own callback lost its session, and a pool's kept another's

**Found by** an independent test of the middleware, by a model.

## How it showed

- A handler answered 202, and wrote to the cache in the callback of `execFile`. That got `NOSESSION`, and the unhandled rejection ended the process.
- While the request that had opened a node-postgres connection still ran, other requests' callbacks read in its session. They got stale values, and its own response was broken off.

## The cause and the fix

[The first rule](sessions-in-pools.md) asked only whether the opener's request was over, and not whether anybody shared the socket. The middleware now watches writes to sockets. A child's pipes count as one.

| the socket | its events lose the opener's session |
| --- | --- |
| Another request has written to it. | At once. |
| Other code has written to it, or it has had a write after an answer. | Once the opener's request is over. |
| Neither. | Never. |

Watching only for other sessions' writes is not enough: a pool with a queue makes the next caller's write in the opener's context.

## What is left

Such a pool looks just like a request's own dialogue on its own socket. So after the response that still gets `NOSESSION`, unless it uses promises or `AsyncResource.bind`. And while the opener runs, a callback whose query has only ever left from the queue reads in the opener's session.

## Tests and cost

"Work after the response keeps its session for ..." and "a pool's callback is refused while ..." show them. The middleware wraps `net.Socket.prototype.write`, since Node has no hook for a write that is done at once. Speed was not measured.
