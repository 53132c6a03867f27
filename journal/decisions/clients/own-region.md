# Which region is a client's own

- About: which servers may answer a read with no token
- State: current
- Commit: 40553965

## The problem

Django's session engine has no token, so it must read in the client's own region. The Python client took the region of the first listed server that answered. On a real cluster that was wrong both ways:

- With the first servers down at its start, and a far region cut off, a session that had been logged out was read there as logged in.
- A second server listed by a host name was not in the map, so it was taken for a far one, and could not stand in for the first.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Read sessions only from the first server's region, once that has answered | A process that starts while its first server is down has no sessions. |
| Take a map that lacks the first address for another region's | It also lacks a node that was removed, or is listed under another name. |
| A separate option for far servers | Exact, but a far server in the ordinary list would still be trusted. |
| Ask the server | Chosen. |

`WP.REGION addr` names the server's region, and that of the node at an address. The first listed server decides which is the client's own. A plain read's answer counts only once its server is known to be of that region, which costs one round trip for each server.

Calls with a token are right anywhere, so they are routed as before, and the Node.js and Go clients, which send no plain reads, do not ask.

## When nobody knows the first address

At first the second server then decided, since the manual asks for two of the own region. But `[near, far]` under names that no node advertises cannot be told from two servers of one region, and the far one gave a stale session. We documented that, which fixed nothing.

Now nothing is guessed: until the first server's region is known, only that server answers plain reads. Three things keep that refusal rare:

- The region is remembered once the first server has answered, so only a process that starts during its outage is affected.
- The client also asks about the addresses that the name resolves to. That covers a node's host name, though not a balancer, which fails over by itself.
- In a cluster of one region, `WP.REGION` gives that region for any address.

Letting two listed servers of one region outvote the first was rejected: `[near, far, far]` would be as wrong as before.

## Open: a first server that was drained

An independent test of the clients, by a model, killed and drained the first listed server in a cluster of two regions. The cluster forgets its address, so no new process has sessions until its list is changed. To the client that looks just like `[near, far]` behind a balancer that is down, where the second server's answer would be stale. A fix needs the cluster to keep the regions of forgotten addresses, or a setting that names the region. The first was built: each region's map kept the addresses of its last 64 drained nodes, and `WP.REGION` went by those too. That ended the refusal. But the address may since have gone to another region's balancer, or to a node there that has yet to join. With nothing answering at it, and the regions cut, a client then read a session that this other region had deleted, where it now gets `UNAVAILABLE`. So that was not kept. `test/known/scripts/sessions_after_the_first_server_is_drained.py` shows it.
