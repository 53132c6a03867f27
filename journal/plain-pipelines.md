# Pipelines of plain commands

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
