# Decisions: Paxos out of ordinary writes

## The problem

Tried as a Redis user would, a booking held the last seat twice in 50 of 50 races. `SET NX`, `INCR` and `HSET` need one order for a key's calls, and the data path has no leader. An elected one would bring back what the design avoids: a paused server that stops a shard until its lease ends.

## The options

| option | for | against |
| --- | --- | --- |
| A Raft group for each shard | One round trip | A second log, with its own snapshots, moves and disasters. An election after each pause. |
| Paxos in which peers judge each entry | One round trip | Acceptors' promises must be journalled, copied and handed over, in every path of recovery. |
| Fields that merge | Writable in a cut | No help for a hold. Reading, settling, copies, fills and marks all assume that a higher version replaces a lower one. |
| **Claims and proposals as ordinary writes** | No new entry, peer message or durable state. Recovery already carries keys. | Two round trips. |

The last was first modelled (160,000 schedules) and prototyped. [Design](../docs/design.md#decisions) describes it, and package `decider` lists its invariants. Only it was built: the others were weighed on paper.

## Where the code leaves the model

| the model | the code | why |
| --- | --- | --- |
| A TTL counts from the ID. | It counts from the batch's time. | A client whose clock is 5 s slow would be told `OK` for a 3 s hold that had already ended. A decision runs once, so its copies need not agree on a deadline. |
| A new decider goes on from the highest proposal at once. | It first waits as a reader with that proposal in its token would. | A copy walks the store in hash order, and can bring a proposal without the results before it. The model's takeovers were single steps. The same wait keeps stamps from going back. |
| The gateway resends the marks that it has checked. | It sends one bit. | After one read that resolves marks, every atomic write in the call's past has been applied. Later marks are concurrent, and a busy key cannot send the call back for ever. |
| Every reply has a receipt. | A command that only reads has none. | It can run again, and its reply may take a megabyte. |
| A call may be decided at any later time. | Each copy carries its gateway's deadline. | A replica that was cut off ran a plain `SET XX` after the healing, over a later write. |
| A fill of a decided key is not logged. | It is logged without a rank, as other lost fills are. | Its revision must still count against older rows. |
| Fills behind a cut of four minutes can pass a decision and erase it. | Near that version they take steps a million times smaller, and at last none. | A miss names the write that its fills climbed from, for as long as a decision might be unlifted. |
| A loss was left out. | Any loss of the home's group halts the shard, and so does another region's if it hides values. | Hiding a hold is as bad as losing it. |

A loss of power to two machines halts a shard too, although it loses no answered decision. No replica can tell it from disks that went back, and it can keep a batch without the receipts of the one before. With `sync = "always"`, a blackout halts nothing.

## What went wrong

- **A fill was first put just below the decided record that its miss found.** That needed no new case. But a store does not fetch an archived tombstone for a fill, since "its version is above all that its miss saw". One node in 3,000 schedules showed the fill for good.
- **A retry waited for ever on a receipt that a loss had hidden.** Each replica in turn asked for more time. Now an ID from before a loss is never looked up.
- **The delete that stands for a lost commit record named no key.** `EXPIRE` shares that code, but never sends a delete. One disaster in 3,000 showed it.
- **Receipts made copies too slow for the simulator**, at its setting of one key for each round trip between regions. Runs with decisions now take 2,000 bytes a step.
- **The first oracle let two copies of a read share a past**, and blamed the older one.

## Checking

`simulate -decisions` adds two kinds of key to the usual faults. A *ledger* takes only appends of unique tags, so its value tells the order of hundreds of calls with no search, and each append carries its session's true past. A *mixed* key takes 40 calls of every kind: conditions, watches, blind and atomic writes, fills and changes of TTL. A search looks for one order that explains their replies. In most disasters the operator resumes only at the end, so all that was answered must be linearizable across the loss.

SWEEPS

`cmd/mutants` lays each of 36 flaws over the source with `go test -overlay`, so the product has no switches for them. Of the first 37, stories and 500 random schedules caught 24. Most of the others need three replicas to outbid each other within a millisecond, or a gateway to stop between two steps. So `decider` got tests on bare replicas, and the simulator more stories. All 36 are now caught. One was dropped: a replica that keeps its turn when it stops still has its claim, and a new process has no turn to keep.

## Figures

Three nodes and `cmd/decisions` shared four cores of a busy machine. The generator checked every reply, and found none wrong.

FIGURES

## Open

- Receipts and their index take about 45 bytes for each call, for a minute, by estimate. At 200,000 calls a second that is over 500 MB at each of the home's replicas. It counts towards the memory limit, so one hot counter can make a small cluster's shards refuse writes.
- A plain decision takes a third round trip, for its fresh read.
- Proposals travel to other regions, which need only their heads. So each result crosses twice.
- No gateway knows of a restore that nobody has noticed, so a whole cluster that is put back to a backup does not halt.
