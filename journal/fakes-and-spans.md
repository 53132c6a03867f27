# Fakes that show a dropped token, and the wait in a span

## The fake

A map hides the one mistake that matters, since it is never stale. A real cluster shows it only in a race.

| option | verdict |
| --- | --- |
| A map with a delay | Tests would sleep, and still race. |
| A token that is a counter | A service that drops the token and then writes gets a higher number, and sees everything. |
| **A token that is the exact set of writes** | Chosen. A read sees nothing else until `Settle`. |

Node.js and Python treat tokens as opaque, so there the set is spelled out. The Go client merges tokens itself, and a real one cannot hold a set. It already carries tokens of a later format unread, so the fake uses one of those, behind the real client on a pipe.

## The wait

A span should say how long a read waited for its token. The wait happens in a replica, perhaps on another node, and no reply carries it. `LATER` marks only a read that was overtaken. Reporting it exactly needs a field in the peer's reply and a mode of the connection.

Clients report the time beyond the quickest round trip instead. It is an upper bound, and close on a cluster that is not overloaded, where a wait for another region is tens of milliseconds and the rest is a fraction of one.
