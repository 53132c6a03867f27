# Nothing settles into full memory

- About: one place that judges room
- State: current
- Commit: c31b2b5d

## The problem

[Spilling](spilling.md) judged room where an entry arrives. Each sweep of a million schedules found another way round that door, and each got a check of its own. These were left.

| seed | how values got in | reached |
| --- | --- | --- |
| 39324541 at dbc04b0 | A read moved a spilled value to the store whenever a tombstone on disk might beat it. On a node that has archived one tombstone, that is every older value. Fills and changes of TTL move them too. | 129% |
| 37919741, 39149417, 39435800 | After a restart, an evicting node settled its journal's last writes between ticks, and only ticks evict. | 29 to 45% over |
| a story | A group's own writes could not wait on disk, and a salvage makes other regions' writes its own. | 193% |

Reading all keys of a full node would have taken in all that it had spilled, which may be four times the limit.

## Options

| option | why not |
| --- | --- |
| A check at each of those places | That had been done three times. |
| Spill own writes as they arrive | Until they are secure and every view shows them, plain reads and held replies need them in the store. |
| Leave them unsettled | They then take twice their size on the heap. |
| **Judge room again where an entry settles** | |

Every entry passes that point, and by then every view shows it, so its origin no longer matters. One that would grow a full arena goes to disk instead. A checkpoint or a copy that is under way still visits it. Records of a copy skip settling, and now spill in a cluster of one region too.

The threshold was first the limit itself. Values that reads had moved then took all headroom, and changes of TTL got `BUSY` for good. It is 90%, which a group's own writes do not reach in ordinary running, since they are refused from 80%.

To try the new path, a scratch build diverted a third of all values whatever the memory. Of 60,000 schedules one failed, with a cut far behind after healing and copies in steps of 200 bytes. That was not traced further.

The simulator now fails a run at 9/8 of the limit, not 5/4, and no longer excuses a node that a replica was moved to. Three in ten runs that are short of memory begin two thirds full, since [writes that wait](headroom.md) seldom fill it.

## Found on the way

- **Deletes could starve on disk** (1 in 96,563 runs short of memory). Values that find no room go round, and the first such queue of the first shard used up each tick's work. The deletes that would have made room were in another. Queues and replicas now take turns.
- **A read of several keys could return moved bytes**, by reading. Bringing back an archived tombstone may compact the arena, while the reply points at earlier keys' values. The arena is now pinned for that.

## `BUSY` with no flood

Nodes of 512 KiB answered `BUSY` to ordinary writes in about 4 of a million schedules. That had looked like the documented limit, and was waste. In three of four seeds, a replica that had spilled anything counted its own unsettled writes twice, in the logs and in the store. In the fourth, a source kept all logs past their cap for peers that had finished copying, and would never subscribe. Their watermarks now end that. After both, 1 of 96,563 runs short of memory had it; writes have since come to wait first. The simulator has no excuse for it.

A full node does keep a retired region's values on disk, as documented. The simulator now asks for those to settle once room has been made, and for all others at once.
