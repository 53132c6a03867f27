# The Python client

- About: one core for blocking and asyncio calls
- State: current
- Commit: cd6da306

## The problem

With no Python client, the obvious choice for a Django site was django-redis. When `EVAL` is refused it falls back to `GET` and `SET`, and 800 concurrent decrements of 1,000 seats silently left 720. Python needed a client with both blocking and asyncio forms, which does not differ from the other two in what it promises.

## One core for two forms

| option | verdict |
| --- | --- |
| Write it twice | The retry and ID rules had already needed the same fixes in two clients. |
| Run the asyncio client on a thread | A hand-over for each call, and the thread does not survive gunicorn's or Celery's fork. |
| Generators that yield I/O requests | One copy, but every reply is untyped. |
| **Coroutines over an I/O interface** | Chosen. The blocking one never suspends, so one `send(None)` runs a whole call. |

There is no background thread for the same reason. Calls read the time and the map when those are due.

At first each call in flight had its own connection, which is how redis-py works, and silence was a reply that was late and then a `PING` that was late on another. [That has been replaced](silence-by-connection.md). The limit was first 10 ms plus two of the quickest round trips. On a machine with twice as many runnable threads as cores, round trips took 4 ms at the median and 13 ms at p99, and the client left a healthy server. So it follows a clipped running mean.

The port first made a new ID as `BADID` came in, before the pause. Once pauses outgrew a short TTL, every copy arrived expired. It showed only on a busy machine, and is now a story for all clients.

## The traps that the other clients fell into

| trap | here |
| --- | --- |
| redirects | The hooks are a requests adapter and an httpx transport, which see each hop. |
| retries beneath the hook | urllib3's retries by status are refused. |
| a proxy forwards the old header | Django and Starlette copy the headers, so it cannot be kept current. The application sees a stand-in that every service refuses. |
| a crash answered further out | The middleware sends the 500 itself if the session has moved, and raises again. |
| trailers from Go and Node.js | Both libraries discard them. For requests we watch the lines that `http.client` reads. For httpx each connection keeps its last 16 KiB, since the parser is four private layers down. |
| a write after the first chunk | WSGI has no trailers, and uvicorn sends none. Holding the body would break streams, so the write fails. |

A Celery chord was a new one. Its callback is sent by whichever branch ends last, with only that branch's token. Celery's signals cannot raise, so the callback gets no session, and its first cache call fails.

## Django sessions

A browser has no token, so a new session could miss the login of a moment ago. A token in a cookie would cross regions, but a stolen cookie could then read from before its logout, and one `LOST` would lock a user out. The engine uses plain commands instead.

Django's own cache engine checks that a session exists and then sets it, so a logout in between is undone. Without a conditional write, a delete first sets a mark, and a save looks for it after writing. One of the two always sees the other.

## What the middleware covers

A request without a token gets 400, unless it matches an entry point: a glob of `"METHOD /path"` or `"/path"`. `"*"` opens a whole site to browsers. Wrap the whole application, so that error pages carry the token too. Otherwise the middleware answers a crash that follows a cache call with a plain 500 of its own.

- A response covers what was written before its first chunk. In WSGI, one with a `Content-Length` of up to 64 KiB covers everything.
- There are no trailers, so a write in the middle of a stream fails with `LATEWRITE` if the caller sent a token. To write without telling the caller, use `with Session.current().fork():`. Background tasks run after the response, and may write.
- The application does not see the incoming token in its headers, but a stand-in that every service refuses. So a proxy must forward through one of the transports below, which send the current token.

## The Django back end

`OPTIONS` takes the client's options. Values are pickled, as in Django's own back ends. Outside a request, as in a management command, use `with Session():`.

| call | is |
| --- | --- |
| `get`, `set`, `delete`, `has_key`, `set_many`, `delete_many`, and their `a` forms | as usual, in the current session |
| `get_many` | one snapshot for each 4,096 keys |
| `get_or_set` | a safe fill, if the default is a callable that reads the database |
| `add`, `incr`, `decr`, `incr_version`, `decr_version`, `touch`, `clear` | `UNSUPPORTED`: keep locks and counters in a database |

Each request from a browser is a new session, so it may miss a `cache.set` of the one before by a few milliseconds. The session engine does not, since it uses [plain commands](../../../docs/reference/commands.md#plain-commands), which see every write acknowledged in the region. A user who changes region sees their session once it has been replicated. A logout cannot be undone by a request that was still running, and an outage is an error rather than a logout.
