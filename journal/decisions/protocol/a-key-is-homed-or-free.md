# A key is either homed or free

- About: every write of a key that takes decisions is made in its home, behind a fence
- State: open
- Test: `TestHomesAreEnforcedByReplicas`

## The problem

A key had two ways to be written. A `SET` or `DEL` was made in the caller's region, and a decision in the key's home. For the time that a write takes to cross, neither knew of the other, and versions chose the winner afterwards. [Overruling and mends](../../bugs/recovery/blind-writes-against-decisions.md) made that choice less surprising, but could not make it right. A counter that was reset with `DEL` in one region and then counted in another lost 20 increments of 20, with no fault. Two regions both took one one-time code.

Sending such writes to the home had been rejected, because no region knows of a key's first decision. That holds only if nodes find out key by key.

## The rule

A prefix is declared **homed** or **free**, in the table that already held homes. Every write of a homed key is made in its home. A free key is written anywhere and takes no decision. A key with no rule is homed if only one region keeps it, so a cluster of one region declares nothing.

A rule has a mode and not a flag, which leaves room for a home in each region.

As a stand-in, `SET` and `DEL` were first sent through `WP.DO`. Four of the known crossings had each gone wrong 20 times of 20, and through the home never. That delete took 102 ms from eu-west in place of 21 ms, and got `TRYAGAIN` in a cut.

| option | why not |
| --- | --- |
| Every write of a homed key is a decision. | A cluster of one region would pay Paxos for each `SET`, and homed keys would take no fills, large values or atomic writes. |
| Chosen: it is an ordinary write, made in the home. | |

A far write takes all its rounds in the home, as a scope's far write does. Its caller's region also keeps the key, so the answer waits until that region shows the write. An atomic write with keys of two homes is refused. One with homed and free keys is made in the home, and any plain far write first learns its keys' versions in its own region, so that it beats what that region has acknowledged.

Reserved keys, such as pins, are never homed. The Python suite found that a rule for `""` had sent pins to the home.

## The fence

Gateways route by the table, but replicas enforce it: they refuse a proposal for a key that is homed elsewhere. So a node with an old table can only be refused. A commit of what was proposed earlier is allowed.

Before its first decision under a new rule, the home's node polls every region, as `WP.SYNC ALL` does. A link carries the table ahead of the poll, so each replica that answers already refuses the prefix, and its answer covers all that it took before. Two replicas of three are enough, since an acknowledged write is on two. The third drops its waiting writers when it hears the table. The decision depends on the poll's result, and records in its batch that the fence is passed, so no restart polls again or decides without it. In a cut, the first decision waits, and so does `home set`.

After a move, the new home takes no write until it has the old home's release.

| option | why not |
| --- | --- |
| Every free region writes a release, as an old home does. | It needs a record for each shard and region, and a decider where nothing is decided. |
| Wait for all three replicas. | One node that is down would block a declaration. |
| The command writes the fence's times into the table. | It needs another change of the table, and a command that is interrupted leaves a home that never decides. |

## What DEL counts

A plain `DEL` used to count by a read before its write, so two callers could both get 1. For a homed key, the decider now counts, in order with the key's decisions, and publishes an ordinary tombstone.

| option | why not |
| --- | --- |
| `DEL` is a decision. | Its tombstone would block later fills, have too low a version, and be refused by a halted shard. |
| The decider only keeps a claim, and the gateway deletes. | A decision could come between the claim and the delete. |

`SET` does not pass the decider. So a `DEL` that finds no key may answer 0 and still erase a `SET` that was under way. The count is also the old, inexact one for free keys, in a `MULTI` with other writes, in a run of four or more pipelined writes that has another `DEL`, and on a halted or full shard.

At first, runs of up to 63 writes were made in turn if they had a `DEL`. An independent model found those 6 to 11 times slower than before in one region, and 30 deletes took 5.8 s from another. Side by side they would be quick and exact, but a connection's writes must become visible in order: one may be the release of a lock on the other. So several deletes are one atomic write, as before, and only a lone one is taken out of its run. A run also ends where the home changes.

A delete that a `SET` overtakes [counts as made before it](../../bugs/decisions/a-delete-that-races-a-set.md).

## Pipelines that were given up

The same model gave up a far pipeline, wrote its keys on another connection, and saw the pipeline undo that. [That was known](../../bugs/writes/a-write-behind-far-decisions.md) of decisions, and homes had extended it to every write. Now the time of a far ordinary write counts as a wait for the input behind it, so a later write is refused if another connection has written its key meanwhile. That also refuses callers who are still waiting. Time behind far decisions still does not count.

## What it costs

These are medians of one plain caller on a dev cluster, on a busy machine. The far caller is in eu-west, and the home in us-east.

| call | a58caa59 | free key | homed key, at home | homed key, far |
| --- | --- | --- | --- | --- |
| `SET` | 0.4 ms | 0.3 ms | 0.4 ms | 168 ms |
| `EXPIRE` | 0.4 ms | 0.4 ms | 0.5 ms | 221 ms |
| `DEL` | 0.4 ms | 0.4 ms | 0.7 ms | 233 ms |
| `MSET` of two | 0.9 ms | 0.7 ms | 0.6 ms | 313 ms |

In a cluster of one region, a plain `DEL` took 0.6 and 1.4 ms in two runs, in place of 0.35 ms. `home set` took 1.3 to 2 s. In return, the counter that is reset from another region was wrong 0 times of 20, and three callers took 0 of 200 one-time codes twice, against 43.

## What is left

Waiting deletes are gone. **Overruling and mends stay.** Inside the home, three kinds of write can still cross a decision for a moment: a message's write, whose version was fixed earlier; a change of TTL, which names the value that it read; and a delete that arrives late. Sending them through the decider would slow `EXPIRE` and messages in every cluster of one region, and fails for large values. Writes that were under way at an upgrade need the same rules. The stories that cross regions on purpose now run with the simulator's `OverlookHomes`.

A write that got no answer can still land after a later decision.

A far region learns of a homed write that it has acknowledged by an announcement. Replicas [journal that, but do not sync it](../../bugs/recovery/an-announcement-that-a-restart-forgot.md).

## Checks

`simulate -homes` sets, moves and frees prefixes under faults, among every kind of write on the same keys. Its oracle demands that a decision sees every write that was acknowledged before it, in any region, and that no two deletes count one value. `mutants homes` breaks the rule in 13 ways. Two more flaws were left out, since the simulator misses them: deciding a key that is about to be freed, which a test of the table catches, and giving a result a version below a delete in its own batch, which nothing does.

The sweeps found four faults before the rule was released: an atomic write had no time to ask a far scope for its free keys' versions, a counted delete fell back to a replica that was not serving, a delete that yielded was counted twice, and marks that were sent again piled up.
