# Handles in Node.js, and streams without trailers

- About: why Node.js calls go through a handle
- State: current
- Commit: d4ae853b

## The problem

The client found a call's session in the async context. A queue in the process runs each job in the context of the job before, and a pool calls back in that of whoever opened its connection. So a request could read with another's past, with no fault and no error.

## Options

| option | result |
| --- | --- |
| Watch sockets, ports and child processes, and withhold a session that seems borrowed. | This was released. It took an async hook and three patched prototypes. Eight tests still had to be expected to fail, for wrong sessions or needless refusals. A queue's job looks exactly like its runner's own call. |
| Sync with every region when unsure. | Not built. The client is never unsure. |
| Keep `session.run` ambient, and change only the middleware. | Not built. A queue's worker that uses `run` has the same bug. |
| Bind a handle to the request. | Chosen. A closure always holds its own request, so nothing is watched. Programs must change their calls, or set `ambient: true`. |

`handle.test.ts` runs callbacks from a shared queue, socket, child and thread, during and after the request that opened each. All of them now succeed in the right session.

Ending an ambient session with its task broke one use in the client itself: the early save of express-session's data ran in a `session.run` that returned before its callback. It now runs in the request's own scope.

## Streams

Two parts differ from the Go client.

**A write cannot wait for its pin.** `response.write` returns at once, so `Gate` queues writes and the end while a pin is under way. A pin covers only the writes from before it began, and the rest are checked again. The writer is paused at 256 KiB, since compression middleware keeps the listeners for "drain" to itself until its own buffer is full.

**Reads are not hooked.** To see each read, the client would have to replace `fetch`'s `Response`, and it still would not see a proxy's. So the session treats a stream's marks as new at every cache call until the stream has ended, and once after. That is one rule for `fetch`, `node:http`, request bodies and upgrades. It costs a sync for each call during an open stream, where Go pays only after a read.

`_storeHeader` is still patched. That guesses nothing, since a request names its session in a header. Without it, every request through a proxy on `node:http` would sync with all regions, and fail while any is cut off.

A mark's cookie is never replaced as a token's is. Its name does not change with the writes that it stands for, so a slow response that had resolved it would remove what a later one had just set. It expires instead.

## Requests that no handle makes

A proxy's request and a WebSocket's already named their session in a header, but only the header was kept current. They now get an `Outlet` too, if more can follow that header. Plain `fetch` hands undici every body as an iterator, so there even a string costs its receiver one sync. An outlet ignores what its own peer has said, or a proxy with no client would abort every upload that was answered early.

A client that is not followed sends the header's bare copy, which names every region. Receivers took that mark once, and so missed what the proxy wrote later. All three now take it again after each read.

With `Connection: close`, Node.js 20's undici takes the socket's end for the body's, even in mid-chunk. Syncing with every region after each such response was rejected, since gunicorn's default worker closes every connection. The two cases differ in one way: a whole body ends while its socket is still readable. Only the other takes the mark of every region.
