# Keeping clients off a node that cannot serve

- About: moving stock clients off a node that cannot serve
- State: current
- Commit: 4252d747

## A node that is cut off

It listed itself first for its slots, and answered `TRYAGAIN`. It now lists its own zone last, but a client must also be made to ask. We expected `CLUSTERDOWN` to do that for all. Their source says otherwise:

| client | reloads its map on | before | now |
| --- | --- | --- | --- |
| ioredis 6 | `CLUSTERDOWN`, a closed connection | 4.7 s in the one run | 1.5 s |
| redis-py 4.3 | `CLUSTERDOWN` | not in 40 s | 1.7 s |
| go-redis 9.24 | `READONLY`, a failed dial, or every 60 s | not in 40 s | 1.4 s |
| node-redis 6 | 5 s of failing to connect again | not in 40 s | 7.0 s |

All heed `MOVED`, but Waypoint promises never to send it, and a client in plain mode would fail on it. Closing the port would leave operators and token-carrying clients without an answer. So the node goes by the name that the library gives in `CLIENT SETINFO`. `WP.` commands keep `TRYAGAIN`, which released clients know.

"Cut off" is no word from another zone for 1.25 s, which is two pings. Counting any peer would miss a whole zone that is cut off.

## A node that is starting

It took connections at once and answered `TRYAGAIN`. Holding those calls would keep a read waiting for the journal's replay, which takes seconds, and a held plain write would be a late one. A refused connection costs a client nothing, and it already handles that from the moment before. So the port is bound at start, to keep the address, and listened on once the node or a peer can serve.
