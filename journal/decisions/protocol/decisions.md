# Decisions: Paxos out of ordinary writes

- About: conditional writes and counters, by Paxos out of ordinary writes
- State: open
- Commit: c822d2b7

## The problem

Tried as a Redis user would, a booking held the last seat twice in 50 of 50 races. `SET NX`, `INCR` and `HSET` need one order for a key's calls, and the data path has no leader. An elected one would bring back what the design avoids: a paused server that stops a shard until its lease ends.

## The options

| option | for | against |
| --- | --- | --- |
| A Raft group for each shard | One round trip | A second log, with its own snapshots, moves and disasters. An election after each pause. |
| Paxos in which peers judge each entry | One round trip | Acceptors' promises must be journalled, copied and handed over, in every path of recovery. |
| Fields that merge | Writable in a cut | No help for a hold. Reading, settling, copies, fills and marks all assume that a higher version replaces a lower one. |
| **Claims and proposals as ordinary writes** | No new entry, peer message or durable state. Recovery already carries keys. | Two round trips. |

The last was first modelled (160,000 schedules) and prototyped. [Design](../../../docs/design.md#decisions) describes it, and package `decider` lists its invariants. Only it was built: the others were weighed on paper.

## Where the code leaves the model

| the model | the code | why |
| --- | --- | --- |
| A TTL counts from the ID. | It counts from the batch's time. | A client whose clock is 5 s slow would be told `OK` for a 3 s hold that had already ended. A decision runs once, so its copies need not agree on a deadline. |
| A new decider goes on from the highest proposal at once. | It first waits as a reader with that proposal in its token would. | A copy walks the store in hash order, and can bring a proposal without the results before it. The model's takeovers were single steps. The same wait keeps stamps from going back. |
| The gateway resends the marks that it has checked. | It sends one bit. | After one read that resolves marks, every atomic write in the call's past has been applied. Later marks are concurrent, and a busy key cannot send the call back for ever. |
| Every reply has a receipt. | A command that only reads has none. | It can run again, and its reply may take a megabyte. |
| A call may be decided at any later time. | Each copy carries its gateway's deadline. | A replica that was cut off would run it after the healing, over a later write. |
| A fill of a decided key is not logged. | It is logged without a rank, as other lost fills are. | Its revision must still count against older rows. |
| Fills behind a cut of four minutes can pass a decision and erase it. | Near that version they take steps a million times smaller, and at last none. | A miss names the write that its fills climbed from, for as long as a decision might be unlifted. |
| A loss was left out. | Any loss of the home's group halts the shard, and so does another region's if it hides values. | Hiding a hold is as bad as losing it. |

A loss of power to two machines halts a shard too, although it loses no answered decision. No replica can tell it from disks that went back, and it can keep a batch without the receipts of the one before. With `sync = "always"`, a blackout halts nothing.

## What went wrong

- **A fill was first put just below the decided record that its miss found.** That needed no new case. But a store does not fetch an archived tombstone for a fill, since "its version is above all that its miss saw". One node in 3,000 schedules showed the fill for good.
- **A retry waited for ever on a receipt that a loss had hidden.** Each replica in turn asked for more time. Now an ID from before a loss is never looked up.
- **The delete that stands for a lost commit record named no key.** `EXPIRE` shares that code, but never sends a delete. One disaster in 3,000 showed it.
- **`GETDEL` of an absent key wrote nothing**, as in Redis. So a load that had missed before it still cached its old row. An independent test on real processes found that. The oracle lets a fill take effect at any time, and could not.
- **Receipts made copies too slow for the simulator**, at its setting of one key for each round trip between regions. Runs with decisions now take 2,000 bytes a step.
- **The first oracle let two copies of a read share a past**, and blamed the older one.

## Checking

`simulate -decisions` adds two kinds of key to the usual faults. A *ledger* takes only appends of unique tags, so its value tells the order of hundreds of calls with no search, and each append carries its session's true past. A *mixed* key takes 40 calls of every kind: conditions, watches, blind and atomic writes, fills and changes of TTL. A search looks for one order that explains their replies. In most disasters the operator resumes only at the end, so all that was answered must be linearizable across the loss.

| sweep | decisions checked | failures |
| --- | --- | --- |
| 12,000 schedules, with 10,457 moves of a home and 6,393 blackouts | 504,591 | One slow copy, as above. One ordinary `EXPIRE` was held for 4.5 s in a disaster with memory short (seed 12977), which was not traced. |
| 3,018 disasters | not noted | The lost commit record, and one slow copy. One restore was found out 1.25 s after the healing, and the run allows 1 s (seed 108429). |
| 7,048 disasters, after those fixes | 211,904 | None. |
| 6,000 more schedules, and 1,200 with scopes | 306,705 | None. |

`cmd/mutants` lays each of 37 flaws over the source with `go test -overlay`, so the product has no switches for them. Of the first 37, stories and 500 random schedules caught 24. Most of the others need three replicas to outbid each other within a millisecond, or a gateway to stop between two steps. So `decider` got tests on bare replicas, and the simulator more stories. Each is now caught. One was added later, and one dropped: a replica that keeps its turn when it stops still has its claim, and a new process has no turn to keep.

## Figures

Three nodes and `cmd/decisions` shared four cores of a busy machine. The generator checked every reply, and found none wrong.

| measure | decisions | `WP.SET` of one key | target |
| --- | --- | --- | --- |
| One caller's p50 in ms, seven runs in turn | 0.39 to 0.55, or 1.5 to 1.9 times | 0.26 to 0.33 | at most 2.2 times |
| The same at idle priority beside CI, six runs | 1.08 to 1.72; the ratios were 1.7, 1.9, 2.0, 2.2, 2.6 and 4.2 | 0.35 to 0.77 | |
| Thousands of calls a second, from 1,536 sessions | 74, 78, 147 and 171; 149 over 75 s | 165 and 139, beside the first two | 200 |
| The same with `GOGC=800` for all four processes, and up to 3,072 sessions | 208 to 227 in four runs, and 109 to 165 in three of a later build (976d66af) | | |
| That at idle priority beside CI | 87 to 93 | 104 to 122 | |
| Longest stop in ms, of six pauses | 10 to 26 | | under 50 |
| Longest stop in ms, of six kills | 9 to 22 | | under 50 |

So the target for one counter was met only in the best runs. The two builds were not timed in turn, and one build alone varied by over two times. At 171,000 a second, the deciding node used 0.85 of a core, of which the decider's steps were under a third, and the other two nodes half a core each.

`BenchmarkBookingWrites` has no decisions. In four runs in turn it took 2.47 to 2.59 µs an entry before them (0532f883), and 2.37 to 2.63 after (db015acc).

## Open

- The simulator decides only strings, and only keys outside scopes.
- Receipts and their index take about 45 bytes for each call, for a minute, by estimate. At 200,000 calls a second that is over 500 MB at each of the home's replicas. It counts towards the memory limit, so one hot counter can make a small cluster's shards refuse writes.
- A plain decision takes a third round trip, for its fresh read.
- A decision from another region took 96 ms over a round trip of 65 ms, in one run with a replica dead. Its answer waits until the floor of the caller's region shows it.
- Proposals travel to other regions, which need only their heads. So each result crosses twice.
- No gateway knows of a restore that nobody has noticed, so a whole cluster that is put back to a backup does not halt.
