# A value in each region

- About: `home set --each-region`, as a scope that each node takes to be its own region's
- State: current
- Test: `TestEachRegionCountsByItselfThroughACut`, `TestEachRegionKeepsItsOwnCountAsRegionsComeAndGo`

## The problem

A rate limit had to have one home. From eu-west each check took 96 ms, and with us-east cut off it failed in both other regions. Most limits need no count for the world.

## Options

| option | why not |
| --- | --- |
| Add the region to the key's name in the server, and home that name there. | Each region would still store and receive all the others' counts, and listings would show the altered names. |
| A mode of a home, whose entries streams leave out. | Relay, copies, refounding and retirement all assume that any region's copy of a log is whole. [Scopes](scopes.md) rejected this too. |
| Values that merge. | Scripts and conditions could not run on them, and most limiters are scripts. |
| **A scope whose set is the reader's own region.** | Chosen. |

A scope of one region already had its own shards, was homed there without a rule, and sent nothing out. So the table has one more bit, and each node binds its copy to its own region as it takes it on. The gateway, the replicas and the decider needed no change, but to leave out [the poll](a-lock-carries-its-data.md).

The declaration gives shards to all eight possible regions at once, so that adding a region needs no change of the table. Those of a region that does not exist cost nothing but their numbers, which limit the cluster to 508 shards. Each node then runs twice as many replicas, as with any scope.

It inherits a scope's rule that the prefix has no keys when it changes. Exports leave such keys out, since an import could only put one region's values into another.

## Figures

On a dev cluster of three regions, `INCR` and `HSET` from eu-west took 1.0 and 1.1 ms, in place of 96 ms, and went on while us-east was cut off. The command took 1.1 s.

## Checks

A third of the simulator's runs with decisions give each region a ledger under one name. Each is judged by itself, and no region may journal another's value. 5,000 runs with decisions passed, some with homes, scopes or disasters. `mutants each-region` has three flaws.
