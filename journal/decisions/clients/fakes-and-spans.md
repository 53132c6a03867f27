# Fakes that show a dropped token, and the wait in a span

- About: fakes that show a dropped token
- State: current
- Commit: cd6da306

## The fake

A map hides the one mistake that matters, since it is never stale. A real cluster shows it only in a race.

| option | verdict |
| --- | --- |
| A map with a delay | Tests would sleep, and still race. |
| A token that is a counter | A service that drops the token and then writes gets a higher number, and sees everything. |
| **A token that is the exact set of writes** | Chosen. A read sees nothing else until `Settle`. |

Node.js and Python treat tokens as opaque, so there the set is spelled out. The Go client merges tokens itself, and a real one cannot hold a set. It already carries tokens of a later format unread, so the fake uses one of those, behind the real client on a pipe.

## The wait

A span should say how long a read waited for its token. The wait happens in a replica, perhaps on another node.

At first clients reported the time beyond the quickest round trip. That is only an upper bound: it also counts forwarding, queueing and retries, so an overloaded cluster looks like one that replicates slowly. Now a traced client sends `WP.WAITS` on each connection, and gets [a line before each reply that waited](../membership/counting-commands.md#the-wait-for-a-token). Node.js and Python have dropped the estimate. Go reports both.

The Go client has its own parser. ioredis and redis-py expect one reply to a command, and return a status and a string alike as bytes. A line taken for a reply would give every later call on the connection another key's value.

| option | verdict |
| --- | --- |
| Strip the lines from the socket's bytes | Not built. It needs a second RESP parser, since a value may hold the same bytes. |
| Take any reply that starts with `WAITED ` | Wrong in Python, where a plain `GET` may return that very text. |
| **Do so only for `WP.` commands** | Chosen. Their values come inside arrays, and their only bare string is a token, which has no space. |

Python then reads once more, and closes a connection that fails between the two. ioredis has by then dropped the command from its queue, so the client puts it back, as ioredis does for `SUBSCRIBE`. That leans on `commandQueue`, which is typed but not documented; `waits.test.ts` pipelines real waits among refusals to notice if it changes.

The figure belongs to the command and not to the connection, so that the wait of a refused or abandoned attempt is never given to the next one.

**Hedges hid waits.** The figure was the answering replica's own. But a read that waits is hedged, and the second replica sees only the end of the wait. Of 60 reads just after a change of region, 7 took 41 to 47 ms and reported 0 to 34. The entry server now counts from its first copy, if that went to its own replica or if the one that answered had to wait too. Otherwise the first may only have been slow, so a node with no replica of the key can still report too little. In 60 more reads, none was over 3 ms short.
