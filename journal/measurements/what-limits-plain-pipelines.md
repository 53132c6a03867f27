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
| Stamp a run as one across the shards of a replica set | It helps only a cluster of three nodes, and repair, copies and flow control would each have to keep the run whole. |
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
