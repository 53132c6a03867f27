# A request's own callback lost its session, and a pool's kept another's

- About: judging a socket by who writes to it
- State: replaced by [handles-in-nodejs](../../decisions/clients/handles-in-nodejs.md)
- Commit: f43159c0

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

## Workers, and queues

A forked worker's `send` and a thread's `postMessage` write to no socket, so their pools were not watched at all. They now follow the same table.

While the opener runs, a callback whose query has only ever left from the queue cannot be refused beforehand: up to its cache call, it does just what the opener's own dialogue would. But it then answers another request, in the opener's context. That proves the channel shared, so later callbacks get `NOSESSION`. If the channel's callbacks have used the cache since that request began, and the opener lacks its tokens, its response is broken off.

| option | verdict |
| --- | --- |
| Read with the past of every open request | Never stale, but one caller's bad token, or its region's cut, would fail everybody's calls. Not built. |
| Take the settling of another request's promise for proof too | A semaphore or a pool that a sound callback releases does that, and a third request would fail. Not built. |
| After the response, refuse only if other requests have overlapped | Such a program would pass its tests and fail under load. And a queue may hold the job of a request that ended earlier. Not built. |

## What is left

- A pool with a queue looks just like a request's own dialogue on its own channel. So after the response a second exchange still gets `NOSESSION`, unless it uses promises or `AsyncResource.bind`.
- While the opener runs, and no other request has written to the channel or been answered from it, a queued callback that only settles a promise reads in the opener's session.
- A queue in the process, with no channel, runs a job in the context of the one before. That looks like a request that uses the cache and then answers a long poll, which is sound.

## Tests and cost

"Work after the response keeps its session for ...", "a query that reaches a pool's ..." and "a pool's callback is refused while ..." show them. The middleware wraps a socket's `write`, a child's `send` and a port's `postMessage`, since Node has no hook for a write that is done at once. Speed was not measured.
