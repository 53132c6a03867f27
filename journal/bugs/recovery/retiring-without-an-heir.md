# A planned retirement that lost a scope's writes

- About: a planned retirement that lost a scope's writes
- State: fixed
- Commit: 4e32d346
- Test: `TestRetirementWaitsForAllThatItReliesOn`, `TestRetirementWaitsForTheWritesOfRegionsRetiredBefore`

Found by an independent test of membership changes, by a model.

## How it showed

A scope was kept in two regions. One was cut off, a session wrote in the other, and `region retire` of that other exited with 0. The writer's own token then read the value before, for good, with no `LOST`. It also happened with every region answering, once a backlog had overflowed.

## The cause

The map says that a region was wound down, and a scope's shards then take whatever they lack of it for silence. The command set that on three kinds of false evidence.

- A region that did not answer was skipped.
- The regional cut stood for every shard, but it passes a group that is starved while a node overflows.
- A silent node of the closing region was not waited for, though it could take a write as soon as it woke.

## The fix

Each replica reports how far it holds each region's writes, with no gap. The command needs that from two replicas of every shard in every other region, scopes included, and for the regions that were retired before too. It asks once before it closes the region, so that a known obstacle refuses no client, and again after. Every node with replicas of the closing region must have heard of the closing.

Recording the closing time in the map was the other option. It would have turned the stale read into `LOST`, and still lost the write.

## The test

`TestRetirementWaitsForAllThatItReliesOn` begins each hindrance before the command, and at the closing. `TestRetirementWaitsForTheWritesOfRegionsRetiredBefore` has the rest.

## The cost

A dead region must be retired first, and a dead node of the closing region must be started or replaced. A survey's answer has a vector more for each shard.
