# A gateway of commands

- About: calls apart from replicas, and a state machine for each command
- State: current
- Commit: b1470b6a

## The problem

The code that ran clients' calls was part of `node`, and could reach every replica. So no other process could run it. One `Op` held the state of all 17 kinds of call, and `begin` and `endRound` chose among them with switches whose order mattered. A replica's reply ran that code in the middle of the replica's own method.

## The design

- **Package `gateway`** sends requests through a `Network`, and sees local replicas only through two read-only interfaces. Its tests run one with no node at all. The node keeps the two jobs that must list replicas: finding atomic writes that were left open, and answering barriers.
- **A command is a type** with `start` and `next`, and a row of traits. Shared code asks for a trait, such as "erases", and never compares kinds. Commands embed `look` to read keys, and `write` to fix a version.
- **A command's state comes from a pool** for its kind. A test shows that the gateway allocates nothing for a get, a view, a set or a delete of one key.
- **Local replies are queued.** That costs one more copy of a value that a local replica gives to an `Op`. A local read that need not wait is no `Op`, and pays nothing.

The move kept the simulator's digest over 200 schedules, and the commands kept it over 400, and 150 with scopes.

## Options

| option | why not |
| --- | --- |
| Callers pass a typed command, and `Kind` goes | It is the cleanest, but nearly 600 places name an `Op`, most in the simulator's tests. So the arguments are still flat fields. Not built. |
| Every command's state lies in the `Op` | It needs no pool, but each `Op` would carry and clear all of it, and a new command would change `Op`. |
| An `Op` keeps its last command for reuse | The server reuses an `Op` for any kind, so mixed traffic would allocate. |
| Local replies go through the codec | One path for all replies, but each would be encoded and decoded. Not measured. |

## Wrong guesses

Queuing replies was expected to change the digest. It did not, in 200 schedules: the next round already waited for `Proceed`.

## Open

`wire.Write` used to be the zero verb, and a brief read leaves its request blank. So forwarded reads of one key have been timed as writes. Their trips now mark a replica as slow, which [helps at a peak](../speed/a-sudden-peak.md). But their first wait at a replica still does not count towards the limit, as that of a read of several keys does. `Op.timedAsWrite` says so.

No process but a node runs a gateway yet. One without replicas would need the node's view, its ledger of restarts and its clock, and an identity that replicas can answer.
