# Pages, slow loaders and silent fallbacks

- About: one load for a page, and renewed leases
- State: current
- Commit: 255188aa

## A page of fares

Fifty calls of `GetOrLoadRow` were fifty round trips and up to fifty queries. A page now takes one `WP.MGET`, and one query for its misses. A single key is a page of one, so the logic exists once in each client. A Go hit still takes 4 allocations; see [the client's CPU](../checking/client-and-generator-cpu.md).

The question was what to lease. The options were weighed by reasoning.

| option | verdict |
| --- | --- |
| Every missing key, waiting for those that others hold | Two callers can each hold a key of the other's. |
| Every missing key, loading those that were granted | Keys have different lessors, so each of a crowd wins a few and all of them query. |
| The first missing key only | Chosen. A caller holds one lease, and a crowd on one page makes one query. Pages that only overlap may load a row twice. |

The leased key is filled after the others, which takes one more round trip. A waiter that finds it then has the others in its token's past, and misses none of them.

A standby may lack a new row, so keys that it leaves out are asked of the primary.

## A slow loader

| 30 callers, for 5 s | loads before | now |
| --- | --- | --- |
| a loader of 3 s | 30 | 1 |
| a loader of 1.2 s, and a TTL of 1 s | about 65 | 3 |

We had [refused renewal](leases-on-misses.md) because a hung loader would keep its lease. A term that doubles at each lapse needs no timer in the clients, but by arithmetic still makes three loads of the first story, against a database that is already slow. So the holder renews every 150 ms, for up to 5 s, which is also how long others wait. A dead loader is still replaced in 500 ms; a hung one now takes 5 s.

Renewal has its own word, `RENEW`. Asking for the lease again would let a loader whose fill is doomed by a delete take the next lease too.

Servers count a TTL from the miss, so that a fill which is sent twice is one fill. The client adds the time of a slow load to the TTL.

## How long a revision counts

It counted for as long as its key had a value, and an invalidated value is still one. After a database lost a commit, reads failed with `STALE` until the TTL. Forgetting a group's revisions on request would need a new command and an operator. But a revision only guards against standbys, which lag by under a minute, so a miss now reports only those of the last minute.

## Fallbacks

A client with the wrong CA sent every read to the primary and said nothing. Each client now counts the rows that it gives uncached, and warns with the cause at most every 10 s. A user that may only read takes the same path, [mark](rows-that-never-go-back.md#rows-that-the-cache-did-not-take) included.
