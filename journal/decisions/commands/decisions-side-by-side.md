# Decisions side by side

- About: a connection's plain decisions share their trips, and which of them may pass each other
- State: current
- Test: `TestPipelinedDecisionsShareATripAndAPoll`, `TestAPipelinedReleaseFollowsTheWorkBeforeIt`

## The problem

ioredis, node-redis and Lettuce put a whole process on one connection. Its plain decisions were made in turn, unless they were of one key. From eu-west, 100 pipelined `INCR`s took 9.4 s, and rate-limiter-flexible made 10 checks a second. In a cluster of one region it made 1,180, and on a local Valkey 49,000.

## Options

Consecutive sets become one atomic write, which keeps their order. Decisions on different shards cannot.

| option | for | against |
| --- | --- | --- |
| Send the run to its home, and decide it there in turn. | One far trip, and the whole order. | Each call still takes its trips between replicas, so the rate stays near 1,180. Two homes still go in turn. |
| Choose all, and then publish all. | The whole order. | Shards would wait for each other's gateways, or readers for open proposals. |
| Make all side by side, keeping each key's order. | Simple, and what Redis Cluster gives. | A pipelined release could pass the write before it, and a job's ID reach its queue before the job. |
| **Side by side only among commands of one kind.** | Limiters and sessions share their trips, and releases and pushes keep their place. | Two `HSET`s or two runs of a script may pass each other. Unlike commands still take a trip each. |

Only the last was built. Counting upwards, adding to a hash or a set, and giving a TTL are one kind, since they are what busy pipelines mix. Each other command, script or transaction is a kind of its own. A `MULTI` joins a run too, so its `OK` and `QUEUED` are held with it.

Ordinary writes that alternate between homes still go in turn. No one step could make them visible in order, and `SET data`, `SET ready` is the very thing that a causal session promises.

A run's calls share 1 MiB for their replies. One that needs more is sent back undone, and made by itself afterwards.

## Figures

From eu-west, with the home in us-east, beside a load average of 40. One `INCR` took 96 ms.

| pipeline | before | after |
| --- | --- | --- |
| 100 `INCR`s | 9.4 s | 0.108 s |
| 100 scripts | not noted | 0.228 s |
| 100 of `HSET` and `PEXPIRE` | not noted | 0.113 s |

The scripts took two trips because a connection's first input of over 4 KiB is read in two pieces.

**rate-limiter-flexible misses its goal of half a local Valkey's rate.** These are its checks a second on one ioredis connection, over 1,000 keys. They are medians of three runs of 1.5 s, at 121a053a on a quiet machine of 32 cores.

| server | 100 callers | 1,000 callers |
| --- | --- | --- |
| Valkey | 63,000 | 59,000 |
| one region | 12,200 | 20,700 |
| three regions, each with its own keys | 9,800 | 16,900 |
| three regions, in the home | 4,200 | 16,500 |
| three regions, from eu-west | 450 | 2,600 |

A connection has one run under way at a time, of at most 512 keys. In a profile, scripts took 31% of the nodes' time, and about two thirds of that went into making each run's interpreter and its `redis` table.

Calls of `redis.call` now skip that table, which took a short script from 179 allocations to 115, and making the interpreter is 5.5% of the nodes' time. The rate is still a fifth of Valkey's with 100 callers, and a third with 1,000: 11,800 to 15,800 against 50,000 to 78,000, and 22,000 to 26,000 against 65,000 to 73,000, on three busy cores. The client and the nodes take turns, so a half needs several runs under way on one connection.

In the same runs a lone plain `SET` took 0.5 ms. A `DEL` took as long for a free key, 0.8 ms in a cluster of one region, and 1.4 ms in the home of one of three, where it also polls.

## A wrong guess

We first left out the read with which a plain decision begins, since the decider can wait for a fresh report itself. But a node that is cut off then has to answer that the write may have been made, where it had said that nothing was, and stock clients leave a node only on the latter. The read stays, unless a poll has taken its place.
