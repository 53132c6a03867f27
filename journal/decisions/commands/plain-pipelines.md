# Pipelines of plain commands

- About: making pipelines of plain commands fast
- State: current
- Commit: f57ff4f0

## The problem

A connection is one session, so its writes become visible in order. Each plain `SET` therefore waited for the one before, and each `MGET` made its own round between replicas. One connection did 3,000 to 6,000 `SET`s a second however deep its pipeline, and plain `MGET` a twelfth to a twentieth of `WP.MGET`.

## Options for writes

| option | verdict |
| --- | --- |
| Overlap them, with a guessed stamp as each one's dependency | A late first write would let the second show without it. |
| Overlap those that share a log | A pipeline's keys are spread over every shard, and two shards of one node are stamped apart. |
| **One atomic write for the run** | Chosen. Writes that become visible together are in order too, and the mechanism was there. |

An atomic write takes five rounds, so runs of under six writes stay in turn. If it fails before it has written anything, each write asks for itself, so a dead or full shard fails only its own keys. If it may have been committed, all are refused: sending them again inside the server could apply a write twice, around another session's.

## Figures

`valkey-benchmark` with 100 B values, on an 8-core virtual machine with one thread a node, one run each. Commands a second, before and after:

| | three nodes | nine nodes |
| --- | --- | --- |
| `SET`, one connection, 16 deep | 5,900; 11,600 | 2,900; 7,900 |
| `SET`, 50 connections, 16 deep | 58,800; 49,000 | 50,200; 68,300 |
| `MGET` of 10 keys, 32 deep | 6,600; 41,700 | 2,200; 33,900 |
| `WP.MGET` likewise | 77,700; 79,100 | 44,900; 43,000 |

On a quiet 32-core machine with three nodes, three runs each in turn, one connection 128 deep went from 3,078, 3,447 and 3,418 to 29,423, 31,400 and 28,874. Fifty connections went from 39,000 to 43,000, to 48,000 to 55,000. Valkey's 108,000 was not measured again, and half of it is **missed**.

Each key is logged twice, as a mark and as a value, and once more in the commit record. So a node that is already full of work loses a sixth, as in the second row. We took that, since one loader on one connection is the usual case.

## A wrong guess

We expected the first version's 18,000 a second to be the cost of marks. A profile showed system calls: runs ended at 32 commands, the connection's first window, which plain commands never fill and so never widen. That window bounds the memory of replies, and a `SET`'s is five bytes.

## Every plain command, and one round fewer

A survey of all commands (`bench/wide.sh commands`) had one outlier: 64 callers on one connection made 30,000 to 42,000 plain `SET`s a second, and 5,300 `DEL`s. Only `GET`, `MGET` and `SET` joined runs, so a pipeline of invalidations, of `SET` with `EXPIRE`, or of `GET` with `TTL` paid one or two rounds for each command.

Now there are two kinds of run. Reads of any sort share one snapshot. Sets, deletes, `MSET`s and the expiry of a key just written are planned as a transaction is, which already knew what each `DEL` must count.

On an idle 32-core machine, with three nodes on three cores, one connection 128 deep went from 2,700, 3,200 and 3,300 `DEL`s a second to 45,000, 47,000 and 60,000.

At commit a812fc7, in three turns there with 3cb2cc1 and Valkey, in thousands a second:

| one connection | 3cb2cc1 | a812fc7 | a812fc7, in runs twice as long | Valkey, with `WAIT 1` after each pipeline |
| --- | --- | --- | --- | --- |
| `SET`, 16 deep | 11.8, 12.7, 14.8 | 12.3, 15.1, 13.6 | 14.5, 15.7, 14.1 | 40.1, 35.3, 44.6 |
| `SET`, 128 deep | 50.5, 42.2, 53.7 | 57.0, 52.5, 55.3 | 38.7, 61.0, 52.5 | 113, 92.2, 128 |

So `SET` gained a tenth at most, with ranges that overlap, and half of Valkey's is still **missed**.

A run that passed 256 KB was made wholly in turn, so a loader with values of 1 KB fell off a cliff. It now ends there, and the next begins. In three turns on shared cores, the median rose from 14,300 to 19,200 a second with 1 KB at 512 deep, and from 3,800 to 5,800 with 10 KB at 128 deep. With 3, 25 and 50 KB it was level.

What else changed for `SET`:

| change | gain alone |
| --- | --- |
| The round that learns the keys' versions also shows that the record's shard is up, so all marks go in one round. | The median run of 16 fell from 0.77 to 0.68 ms, in three turns on shared cores whose ranges overlap. |
| That, a quicker sort, fewer allocations, prefetching in the first round, and [a later retirement](atomic-writes.md#two-rounds-on-one-replica-set) | 34,000 to 39,000 a second at 128 deep, as medians of seven turns on shared cores. Each of the three small ones was 1 to 4% of a profile, and too small to time. |
| After a batch of writes, the lull settles as many entries as the batch had, where it settled 16. A node with one call in hand takes that lull too. | 39,000 to 40,000 there, which is within the noise. |

A trace of system calls shows where a run of 128 goes when nothing disturbs it: 0.2 ms to parse and plan, 0.45 to look the keys up and mark them, 0.25 to apply the values, 0.5 in the peers and in committing, and 0.5 in five round trips. The rest is ticks. So the rounds, which we had blamed, are a quarter of it, and the second entry for each key is the cost.

| not built | why |
| --- | --- |
| Answer at the commit, as `WP.ATOMIC` does | It would save about a fifth. But `DBSIZE` would miss keys that a plain client has been told are written. |
| Send the marks with the first round, and start again if a key had a higher version | It saves one round trip of five, and needs rounds with two verbs. |
| Put the values in the marks, and release them with one entry for each shard | This removes the second entry, and is what would pass Valkey's half by a clear margin. It changes the stored history of a key. |

## A later profile

In three turns on a quiet machine, with both sides' servers on three cores, one connection 128 deep did 50,500, 46,600 and 52,900 `SET`s a second. Valkey did 95,700, 88,300 and 93,000. That is 0.53 to 0.57, but only because Valkey was slower than before: nothing on this path had changed. At 16 deep it is 0.31 to 0.44.

The entry node's profile is flat. The kernel has 29%, settling 19%, and all allocation 6%, in a dozen places. No function of ours has over 2.3%. So nothing small was built, and the last row above is still the way to a clear margin. A bulk fill's profile is as flat, but for 12% in clearing fresh pages.
