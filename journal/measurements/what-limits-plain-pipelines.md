# What limits plain pipelines

- About: why pipelined `SET`s and `DEL`s stay below Valkey's rate, and what was tried
- State: open

A connection's writes must become visible in order, so a run of them is [one atomic write](../decisions/commands/plain-pipelines.md). Valkey gives that order for nothing, having one log. The aim was its rate, with a `WAIT 1` after each pipeline.

## Where the time goes

One connection, 128 `SET`s deep, on three nodes. These are shares of the entry node, which is also every key's coordinator, in one profile on shared cores:

| | % |
| --- | --- |
| settling, by the general join, since each key has a mark | 22 |
| the kernel | 20 |
| screening and logging two entries for each key | 15 |
| committing them, with an object for each mark | 8 |
| parts and acknowledgements in the gateway | 7 |
| the first round, for the keys' versions | 5 |
| parsing and planning | 5 |

No step is large. The cost is a second entry for each key, and that neither takes the store's short path.

## Orders without marks

All of these were judged on paper.

| option | why not |
| --- | --- |
| Give each write a guessed stamp of the one before as its dependency, and answer `TIMEOUT` for one that commits later than its guess | It breaks no promise, since such a write is not acknowledged. But a stall of a few milliseconds would then fail writes that succeed today. A guess far enough ahead delays every reader instead. |
| Hold each shard's time back until its writes have come | Readers would wait for another session's writes, and for a timeout if its node died. |
| Stamp a run as one across the shards of a replica set | Repair, copies and flow control would each have to keep the run whole; see [below](#a-second-look). |
| Put the values in the marks, and release them with one entry for each shard | This is still the way to halve the cost. It changes a key's stored history. |

## One round fewer

A plain atomic write waited for its values to be applied, so that listings and counts would show it. Those have long [followed commit records](../bugs/writes/listings-and-atomic-writes.md), so it is now answered at its commit, after three rounds.

Thousands a second on one connection, by `bench/compare.sh --keys 100000 pipelines`, with the servers on three cores. The three turns were on a machine whose host took a varying share, as Valkey's spread shows.

| | four rounds, 6448a31a | three, 09cf2147 | Valkey, in all six turns |
| --- | --- | --- | --- |
| `SET`, 16 deep | 9.9; 12.2; 8.8 | 13.7; 12.5; 15.5 | 9.8 to 37.5 |
| `SET`, 128 deep | 35.8; 39.9; 23.4 | 37.2; 42.1; 41.1 | 49.9 to 105.9 |
| `DEL`, 128 deep | 36.5; 26.6; 42.0 | 26.2; 40.3; 40.3 | 117 to 196 |

Only the first row's ranges lie apart. In the calmest turn the three were 0.41, 0.39 and 0.21 of Valkey's, so **the aim is missed** by as much as before.

## A second look

At 731a0334, in three turns with Valkey on a quiet 32-core machine, by `bench/compare.sh --keys 200000`. Three scenarios ran at once, on cores of their own. **Every target is still missed.**

| | Waypoint | Valkey | ratio of the medians | target |
| --- | --- | --- | --- | --- |
| `SET`, 16 deep, thousands a second | 14.5; 14.4; 14.3 | 30.2; 33.9; 40.7 | 0.42 | 1 |
| `SET`, 128 deep | 48.2; 47.4; 46.9 | 96.2; 94.7; 108.0 | 0.49 | 1 |
| `DEL`, 128 deep | 41.7; 41.2; 42.9 | 157; 169; 169 | 0.25 | 1 |
| stock clients on three nodes, thousands of operations for each CPU-second | 19.5; 19.7; 18.9 | 22.1; 21.9; 22.0, on nine | 0.89 | 1.2 |
| on nine nodes | 9.0; 8.9; 8.7 | the same | 0.40 | 0.6 |
| pipelined and direct, at 400,000 a second | 139; 142; 139 | 138; 138; 139 | 1.01 | 2 |

**The last row measures little.** From 300,000 a second on, both sides use nearly all of their three cores at any rate, and batch more as it rises. So each scores about a third of the rate. Only the highest rate can tell them apart.

**Stock clients are bound by the kernel.** Sending, reading and sleeping took about 60% of nine nodes' time. A forwarded call has three wake-ups where Valkey's has one, and two calls in three are forwarded, so 0.43 is about the most that nine nodes can do without making calls wait for each other.

One call at a time took, as the median of each turn in µs, on three nodes:

| | 1ffc78c8 | 731a0334 |
| --- | --- | --- |
| the Go client's `Get` | 153; 148; 148 | 139; 163; 135 |
| its `Set` | 359; 355; 345 | 311; 373; 335 |
| plain `GET` | 287; 271; 287 | 271; 263; 279 |
| plain `SET` | 487; 487; 503 | 471; 455; 431 |
| plain `DEL` | 895; 871; 927 | 927; 935; 927 |

A wake-up takes about 70 µs there, and those are 2, 4 to 5, 4, 6 to 7 and 13 of them. So a plain write's own instructions hardly count, and its second round was left on the long path.

### Why a run still has marks

A client in cluster mode splits its pipeline by node, so all of a run's keys are in one replica set at any size of cluster. The entry node could log them all, with rising stamps, and send them in one batch. If each peer stored that batch whole, and stamped it above the latest time that any of those shards has closed, the order would hold with one entry for each key. By the cost of `WP.SET`s, that should about reach Valkey's rate.

It fails when a peer cannot store all of it. One of its replicas may be rejoining, or a link may break, after which each shard's log is sent again by itself. A log cannot take an entry back. So either the later writes show without the earlier, or one shard's trouble stops the others' logs. The manual promises the order with no such exception.

Any other way must keep every shard's time from passing a write that has yet to come. No one node can do that, by design. So it needs an entry on two replicas of each shard first, which is a mark. One entry could mark all of a shard's keys, or marks could hold the values. Each saves at most the logging of one entry of two, since the store still has to join both. The entry node's profile is still flat: settling has 20%, screening and logging 20%, and allocation 6%.

| also rejected, on paper | why |
| --- | --- |
| Write a lone plain `SET` along with its first round, and again if that finds a higher version | Readers with older tokens could see the value, then the other, then the value again. |
| Answer a `DEL` of an absent key from its first round | Its tombstone also ends the fills that are under way. |

## A third look

**The floor is the same writes with no order.** Pipelined `WP.SET`s need no marks and take one round. In one run on shared cores, 128 deep:

| | thousands a second | µs of the entry node for a key | of each peer |
| --- | --- | --- | --- |
| `WP.SET` | 82 | 6.3 | 3.4 |
| plain `SET` | 36 | 16.6 | 10.0 |
| `WP.DEL` | 68 | 7.9 | 4.0 |
| plain `DEL` | 37 | 14.6 | 8.7 |

So order costs a factor of about two. If it cost nothing, `SET` would just reach Valkey's rate, and `DEL` half of it.

Three small savings were kept, which take 5 to 7% off the entry node's CPU in each of three pairs of runs. A mark now settles after its value where both are due, so it is never stored. An applied value looks for a later write by two versions, and not by a whole lookup. The third came after those runs: a write above every fill and result is not checked for being buried.

| not built, on paper | what it would give | why not |
| --- | --- | --- |
| One mark for each shard, which the store knows as such | About 0.8 of Valkey's rate 128 deep, and nothing 16 deep, where 12 shards take as many marks as the keys did | A mark is also a rival of fills, and leaves its dot in its key's history. Each key would need that without an entry of its own. |
| One request for a shard's marks, which stay an entry each | A tenth of the entry node | The store has most of the cost, and every wait of a replica holds one key. |
| Marks sent with the first round, and again if that finds a higher version | One trip of three | A version that leads cannot be told from a concurrent write's without trusting clocks. So with many connections most runs would be marked twice. |
| Answer a `DEL` of an absent key without its decider | Half of its 13 wake-ups | It could erase a lock that was taken meanwhile, and answer 0. |

These are three turns at e1202d90, by `bench/compare.sh --keys 200000`, with each side's servers on three cores. Three scenarios ran at once on a 32-core machine whose host was busy: its cores waited 15 to 33 s in a turn. **Every target is still missed,** and the savings above are lost in the noise.

| | Waypoint | Valkey | ratio of the medians | target |
| --- | --- | --- | --- | --- |
| `SET`, 16 deep, thousands a second | 13.6; 13.2; 8.7 | 34.7; 31.2; 36.9 | 0.38 | 1 |
| `SET`, 128 deep | 38.9; 46.8; 35.1 | 70.1; 64.9; 78.9 | 0.55 | 1 |
| `DEL`, 128 deep | 34.3; 43.0; 40.3 | 127; 151; 129 | 0.31 | 1 |
| stock clients on three nodes, thousands of operations for each CPU-second | 20.2; 19.2; 19.3 | 22.3; 21.1; 20.5, on nine | 0.91 | 1.2 |
| on nine nodes | 11.3; 11.5; 11.3 | the same | 0.54 | 0.6 |
| their booking p99 there, ms | 59; 98; 74 | 17; 45; 35 | 2.1 | |
| pipelined and direct, at each side's highest rate: thousands a second | 383; 747; 525 | 469; 553; 546 | 0.96 | |
| thousands for each CPU-second there | 141; 249; 179 | 164; 189; 187 | 0.96 | 2 |

Nine nodes' 0.54 is no gain of these changes. They nearly fill three cores, so they probably work in rounds, and pay for that in the p99.
