# A replica in parts

- About: recovery behind one check, and a read rule for outsiders
- State: current
- Commit: 7086cb22
- Test: `TestAnOldStandingAnswersRightlyOrNotAtAll`

## The problem

`Replica` had 590 methods, and each could reach every field of it and of `Env`, which had 71. A read and a write each called three of recovery's checks. One loop served reads, snapshots, exports, fills and probes of versions, and a flag said whether it might change the replica. No other process could apply that rule, so a machine's relay could not answer reads from shared memory.

## The design

- **`recovery.Gate`** has a shard's losses, doubts and refused times. Reads and writes call `Check`, which says serve, elsewhere or lost. The node's restarts and uptime are in `recovery.Ledger`.
- **`nodeview.View`** is what calls read: the time, the map and the cut. It does not import the replica.
- **`readrule`** applies the rule to a `Standing`, which has no pointers, and to a store's versions. Where only the replica could know, as for a stand-in or a session from before a loss, `Read` gives up. Local reads go that way, so the rule for outsiders is in daily use.
- **`Replica`** keeps about 60 methods, most of which pass a call to one of 25 parts. The largest part has 43. All share the holdings (the logs, the store and the watermark), which have another 61. `parts.go` says what else each may use.

Each move kept the digest of 400 simulated schedules, and of 100 with scopes. That caught two slips which compiled: a commit record that lost its outline, and a scheduler that took a copy for no job.

## Options

| option | why not |
| --- | --- |
| Small types that point back at the `Replica` | The count of methods falls, and nothing else changes. |
| A package for each part | The logs, peers and origins would have to export nearly every field. |
| Interfaces between all parts | Pointers that pass through one escape to the heap. Only calls to a later part use one. |
| All refused times in the standing | They are lists of varying length. A `Clearance` has only their span, and sends a token inside it to the replica. A test compares it with the gate on 20,000 random states, and found a bound that was off by one. |
| Only the standing's horizon | A record may settle after the standing was taken. The rule asks the store for its horizon after the lookup. |

## Old standings

In about half of its schedules the simulator answers local reads from a standing that is up to 120 ms old. 2,500 schedules passed. These flaws were then put in on purpose:

| flaw | caught by |
| --- | --- |
| An outsider shows a write that is not secure. | seed 41 |
| A write is acknowledged one entry early. | seed 2, by an invariant |
| A write that is not secure leaves its region. | seed 3, by an invariant |
| An outsider reads under the horizon. | no schedule of 400; `TestAnOldStandingAnswersRightlyOrNotAtAll` has the case |

## The price

A local read of a hot key took 377, 395 and 409 ns before, and 429, 457 and 483 ns after (`BenchmarkLocalRead`, on a shared machine). The standing is filled in for each key, which is a quarter of that time.

The parts are not sealed. `group` changes the records of `neighbours`, `joining` those of `inquiry`, and a replay sets fields of several. The audit and a refounding still change some of the gate's `Doubts` directly.

## What the wait for witnesses left reachable

We guessed that [that wait](../restarts/waiting-for-witnesses.md) had made some 2,000 lines dead. But the simulator's tests alone still run 96.7% of the statements of `replica` and `recovery`. They reach no provisional loss and no redating of a loss, which are about 150 lines together. Neither was deleted. A loss is still provisional if another region answers only from empty replicas, and the journals of earlier releases can hold either state.
