# Several clusters in one token

- About: several clusters in one token
- State: current, but [only with an option](../../bugs/clients/the-wrong-cluster.md)
- Commit: b69cf40b

## The problem

Fares are in one cluster and profiles in another, as when only one may evict. A request has one session, and the second cluster answered its token with `BADTOKEN`.

## Options

A token already names its cluster, and tokens already join with dots. The question is who picks a cluster's part. Only the last option was built.

| option | verdict |
| --- | --- |
| A header for each cluster | Every service and queue on the way must know of all of them. |
| The client picks | It must learn its cluster first, at a round trip. If that is out of date, it sends `new` and reads stale data. Node.js and Python would have to parse tokens. |
| Servers ignore foreign parts | A stock client that talks to the wrong cluster loses its error. |
| **Servers pick when asked to, and return the rest** | Chosen. A token that begins `new.` may have foreign parts. The reply has them after its own, merged by cluster. |

Old servers read `new.` as a join with an empty session, so with one cluster the clients work with them as before. Node.js and Python always send it, and still treat tokens as opaque. Go leaves it out when the token is plainly its cluster's, so its commands are unchanged. A read with foreign parts takes the server's ordinary path, not that for local reads; we did not measure the difference.

The limit of four clusters bounds the header.

## Marks

A client that cannot reach its cluster marks the token when it reads the database instead, and may not know which cluster that is. Another cluster could then take the mark into its own part alone. So a mark goes to every part, and a part that begins later inherits the keys of the others. That costs a needless load at worst.

## What it does not give

Dependencies stay within a cluster. A task that reads a write in one learns nothing of what its writer did in the other, unless it has the writer's token. And our clients no longer report a token from the wrong cluster, since they cannot tell it from a second one.
