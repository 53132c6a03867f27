# Why a check on one shard, with a 2-of-3 watermark

- About: why a read checks one shard, with a watermark of two in three
- State: current
- Commit: b66a1eed

## The problem

A booking hops between servers every 30 ms and must never read behind its own past. At 600 servers something is always paused or restarting, so the design has to be judged by what one slow server does to everyone else, and by what grows with the number of servers.

## What was considered

None of the other systems was run by us. Their rows are from their papers' summaries, and the CausalMesh figures are from an earlier measurement of a public port of it (one process per node on loopback).

| design | how a read is made safe | why not |
| --- | --- | --- |
| COPS, Eiger | each write lists the writes it depends on; a remote site checks them before showing it | The list grows with the keys a task touches, and every check is a message to another shard. A slow shard queues all writes that depend on it. Sessions may not change site. |
| GentleRain | one timestamp; remote writes show once every server has passed it | The minimum is over all servers of all sites, so one pause freezes visibility everywhere, and the farthest site sets everyone's delay. |
| Cure | a vector with an entry per site; the same minimum, per entry | The vector is the right size, and we took it. The minimum over a site's servers still lets one pause stop the site. |
| Saturn | small labels through a tree of relays fix the order | The relays are new machinery on the path of every write, a slow one delays all behind it, and a moving session needs a migration step. |
| CausalMesh | every write goes round a ring of all servers twice | Each node handles every write: 95 messages a write at 48 nodes, 1,199 by extrapolation at 600. A 2 s pause stopped all propagation, and with our six regions' delays visibility took 666 ms. |

## What we chose

The read checks only the shard that it reads, as in Occult and POCC: the token has one time per region, and a replica answers once its watermark covers it. The watermark needs any two of three replicas, as in Tempo, so there is no leader to elect and no timeout to wait out when one fails. Three independent streams join each pair of regions for the same reason.

A minimum over the region still exists, the regional cut, but only as advice on how far to look when the token asks for less. It takes the second-highest replica of each shard, so one paused server does not hold it.

## What it costs

- One time per region invents dependencies: a token waits for everything its region did before that time on the shard it reads, related or not. Idle shards must therefore send heartbeats.
- Every region holds every key three times, because a fetch from another region cannot meet the 100 ms limit.
- Concurrent writes resolve by last writer wins. There are no counters or locks.
