# A lock carries its data

- About: plain decisions poll their region, so that a lock never arrives ahead of what it guards
- State: current
- Test: `TestSchedulesWithDecisions`

## The problem

A plain release depended only on its own connection's past. With the lock on one connection and the data on another, the next holder in another region could read the data from before. [With no fault](../../measurements/breaking-the-short-paths-and-homes.md#a-lock-that-arrives-ahead-of-its-data), 183 turns stored 148.

There were two holes. The release did not depend on the guarded write. And a grant was answered once its own node's floor covered its past, while the data's replica might hear of that floor later.

## The rule

With several regions, a plain decision first polls its caller's region, as `WP.SYNC` does, and depends on what that finds. So does a plain delete of a homed key, since that is the commonest release. A decision's answer then waits for a poll that announces its past to every shard. An announcement was already the way to make one group's plain reads cover a past.

| option | why not |
| --- | --- |
| Depend on the present time, and poll nothing. | It is right only if clocks are. |
| Let plain reads show all that their replicas hold, so that no grant need be announced. | In a cut, readers would come to depend on writes that other shards lack. |
| A `WP.SYNC` for each call. | Aggregators share their polls, but each call would add two messages. A node sends one request for each flush instead. |
| Poll for every write of a homed key, so that a plain `SET` can release a lock too. | Homed keys would lose their speed at home. |

The first poll also announces the node's floor. A decision in the caller's own region seldom depends on more, so its batch takes one poll. One in a far home takes two. The poll proves that the key's group answers, so it replaces the read that a plain decision began with.

## Figures

On a dev cluster of three regions, beside a load average of 40:

| check | before | after |
| --- | --- | --- |
| A balance under a lock, on two connections | 88 turns stored 84 | 173 turns stored 173 |
| Twenty locks among three regions, with data in the lock's home | one miss in about 2,500 turns | none in 2,708 |
| One `INCR` from eu-west | 96 ms | 96 ms |

The price is that these commands are refused while any group of their region is down.

## Checks

The simulator's runs with decisions have locks that guard ordinary values, which are free or homed. Each call of a turn has a new session, at any node of the holder's region. `mutants locks` breaks the rule in four ways.

Those locks found a bug in the first draft. A delete that waited for its poll began at once when its prefix was about to be freed, and began again when the poll ended. It then had two versions, and the second erased the next holder's lock.

## What it leaves

A lock that expires carries nothing. Nor does any lock carry another connection's write to a scope that the writer's region does not keep, since no shard there knows of it. Plain reads from outside go to the same region as that write, so only readers in the scope's other regions can miss it.

## From outside

`test/witness` has a giver in any region write a free key and set a baton, and a taker ask for that and then read the key, all by plain commands on four connections. With the poll left out, 1 of 112 such reads missed. It also pipelines plain increments among those with tokens, and compares two keys that one script changes. That comparison **missed** a server that shows the two apart, in 184 snapshots; the simulator catches that flaw. The witness has no prefix that each region keeps for itself.
