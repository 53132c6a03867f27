# Commands on one key

- About: Redis's commands as pure functions, and the stored form of collections
- State: current
- Commit: 50ecb4db

Of 39 common Redis libraries, 11 worked, and no lock or rate limiter did. The decider treats commands and replies as bytes, so something had to give those Redis's meaning. With this, 33 work.

## One pure package

`shared/keycmd` maps a command, a key's state and a time to a reply and the next state. The decider runs it for writes, the entry server for reads, and the simulator's oracle and the Go fake for theirs. A transaction or a script is one encoded command, so the protocol needed nothing for them.

Replies have their own short form, since receipts keep them for a minute and a resend may come by the other version of RESP. RESP3 itself would not do: a range with scores is nested there and flat in RESP2, and RESP2 has two nulls.

The test compares 101,000 random commands with Valkey 9.1. Every difference that it found was of one kind: which error wins when both the arguments and the type are wrong. A command on the wrong type now runs on no value first, to find its arguments' faults. `INCRBYFLOAT` uses 64-bit mantissas, as x86's long doubles do, so that 0.1 and 0.2 make 0.3.

## The stored form

A collection is a count and then length-prefixed items. Two other forms were considered, and not built:

| form | for | against |
| --- | --- | --- |
| sorted, with a table of offsets | a search in log time | It loses the order of writing, which small hashes have in Redis. |
| in order of writing, with an index at the end | both | 3 bytes more for each entry, and every change rebuilds it. |

Every change replicates the whole value twice, as a proposal and as a result, which costs far more than a search.

## Large values were the worst gap

The figures are calls a second on a hash of 20,000 fields, 900 KB. Three nodes and `redis-benchmark` shared three cores of a busy machine. Old and new builds alternated three times. Valkey gave 53,000 to 63,000 for the plain commands.

| call | at first | then | change |
| --- | --- | --- | --- |
| `HGET`, 16 callers | 560–670 | 3,600–4,400 | Run the command on the replica's own bytes, under the shared lock. It had cost three reads and a copy. |
| `WP.READ HGET`, 16 callers | 1,200–1,700 | 3,800–4,700 | The same. |
| `HSET`, 4 callers | 97–107 | 210–290 | A key's own result no longer counts against its further calls. A value over 256 KiB had closed its batch after one. |
| `HSET`, 16 callers | `TIMEOUT` | 430–580 | The same. |

The search was then most of a read. A loop that skips entries by their length and last byte, with no calls, takes 51 µs for 10,000 entries. A node that holds no replica of the key still fetches the whole value.

## Plain decisions

A session's decisions cannot overlap, so a pipeline would pay three round trips for each. A run of them on one key is therefore sent as one transaction. If that passes a limit it has changed nothing, and they run in turn. With pipelines of 16, one counter took 80,000 increments a second, against 13,000 without.

## Two traps

- rueidis ignores the refusal of `CLIENT CACHING`. Only the refusal of `GET` inside `MULTI` had kept it from caching values that nothing would invalidate. An old test caught that. A connection that has asked for tracking is still refused such transactions.
- `HMGET` may name one large field 20,000 times. The limit on replies was checked only at the end, by which time that would have taken gigabytes.

## Import

A fill's ticket makes an imported string lose to newer writes, but a fill may not make a decided value. So such a row is stored under `WATCH`, by `PUT`, which checks a stored form by building it again. That takes several round trips for each key.
