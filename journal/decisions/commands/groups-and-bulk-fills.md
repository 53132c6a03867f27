# Groups and bulk fills

- About: invalidating many keys, and warming in bulk
- State: replaced in part by [tickets-before-rows](tickets-before-rows.md)
- Commit: a97b8184

Both are fills that must lose to something which no miss of their own key saw.

## Groups

Purging an airline by `SCAN` and `DEL` passes over a key whose fill is in flight, and that fill then stays. The options were weighed by reasoning.

| option | verdict |
| --- | --- |
| A range tombstone on every shard | Every read would have to look for one. |
| The generation in the row's key | A delete must first read the generation. If another region has just begun a new one, the delete misses the row that it fills. |
| The generation in the value, and set by `WP.SET` | Last writer wins, so an invalidation with a lower version is lost. An evicted generation needs a rule too. |
| The generation in the value, made by a fill, and ended by a delete | Chosen. A fill survives only if its miss saw every delete, which is the very property wanted. Eviction is just an invalidation. |

A row under an old generation is a hit to the server, and a hit gives no ticket. Deleting it first would have each of a crowd kill the others' fills. So `WP.LOAD` takes a `PREFIX`, and a value without it is a miss. That is all that the server knows of groups.

A group has no revision to compare with its rows'. So a generation holds its time, and for a minute its rows come from the primary.

## Bulk fills

Our first plan was a `WP.LOAD` and a `WP.FILL` for each row. That is wrong: the query's snapshot is older than the ticket, so a miss can see the very delete that the row predates.

| option | verdict |
| --- | --- |
| Take a batch of tickets, then query those keys | Exact, but it cannot read from a pipe. |
| Fill only keys that have no record at all | It would skip every key that was purged or expired in the last minute, which is when people warm. |
| Say when the rows were read, and refuse a key that was written since | Chosen. The entry server probes the key, and the probe is the fill's miss if all that it saw is older. |

This is the one rule here that rests on clocks: it allows 250 ms between nodes. It also ends after a minute, when tombstones may be gone, unless [a lease](export-and-import.md#imports-that-take-over-a-minute) keeps them. `Warm` waits 300 ms before it pulls a row, or a purge just before it would count against it. With the check removed, the simulator fails at seed 419.

## Speed

A million rows of 100 bytes went to three nodes on one machine of 32 cores, whose load average was 58 to 105 from other work. So these are floors, and noisy.

| step | rows a second | CPU for each row |
| --- | --- | --- |
| all through the client's nearest replica | 65,000 | 13 µs at that node, 6 to 7 at the others |
| batches take the replicas in turn | 112,000 | 7.4 µs at each node, 9.8 in the command |
| one JSON decoder for all lines | 76,000 to 88,000 | 10 to 12 µs at each node, 7.1 in the command |
| 6 or 48 batches in flight, in place of 16 | 96,000 and 104,000 | 12 µs at each node |
| for comparison, the benchmark's preload by `WP.SET` | 59,000 | 9.5 µs at the mean node |

At a load average of 29, four runs made 132,000 to 148,000 rows a second. The target of 200,000 was not reached, [nor on an idle machine](../../measurements/figures-on-one-machine.md#what-durability-costs). Each node takes a little over one core, most of it under its lock. Settling into a growing table is 36% of its profile, and system calls 14%. The probe and the fill's record are about a tenth, so the rest has to come from what any write costs.

### A second attempt

On an idle machine of 32 cores, whose like runs differ by 10% or more. Rows a second, in thousands; each line's runs took turns.

| change | without | with | kept |
| --- | --- | --- | --- |
| histories stay off the heap; 7 runs | 149 | 165 | yes |
| the same, with the nodes on three cores | 174 | 193 | |
| 48 batches in flight; 3 runs | 169 | 177 | no: the ranges overlap |
| 8 batches | 179 | 163 | no |
| the compiler's profile taken from a fill | 179 | 169 | no |
| two connections to each node; 6 runs | 166 | 171 | no |
| a connection's window of 4,096 commands, with 32 batches | 166 | 169 | no |
| no JSON at all, as a bound on what the command can give | 150 | 159 | |

The one gain came from an allocation that the source does not show. `historyOf` returns a pointer to about 800 bytes, which stay on the stack if it is inlined. The compiler's profile had the decoder inlined into it, and it then was too large to be inlined anywhere cold. So only the released build paid, and only on paths that bookings seldom take.

Wrong guesses: that the node's lock was saturated (what runs under it is about 70% of the time), that one connection's reader was, and that the command's JSON was. Nodes are quicker on three cores than free on 32, presumably since their goroutines then stay near their cached data. There they are limited by CPU, at 5 µs a row each, of which no function of ours is over 3%. What was left to try is small: the server's search for a reply that can overtake (2 to 3%), the tick's walk over all operations (2 to 5%), and prefetching the calendar of expiries (2%).

### A third attempt

The aim had become 300,000. On an idle machine, three nodes on three cores took 181,000 to 226,000 rows a second and were 86% busy, at 3.8 to 4.8 µs a row each. The command takes 5 µs a row, over half of it in the goroutine that parses JSON. So both would have to get a third cheaper, and the profile is still flat.

Three clusters were filled at once on the same cores, three times, and their nodes' user time compared:

| change | gain alone | kept |
| --- | --- | --- |
| settling prefetches an entry's history, as it does the key and the value | 3, 6 and 8% | yes |
| a batch of fills prefetches the keys that it probes | 7, -2 and -2% | no |

The entry server's own work for each row, which is a command, an Op and a token, is about a quarter of a node's time. One command for a whole batch could save most of that, and is not built. The aim is **missed**.
