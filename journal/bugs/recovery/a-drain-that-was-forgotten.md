# A drain that was forgotten with its node

- About: drained nodes that came back as new
- State: fixed
- Commit: 5372126f
- Test: `TestADrainOutlastsSilence`

Found by an independent test of membership changes, by a model.

## How it showed

Three drained nodes were each paused for 7 s. They came back as new nodes, took half of the shards, and were then stopped together, as the operator had been told that they could be. Also, `drain` failed when it was run again, once a dead node of it had left the map.

## The cause

The leader takes a drained node that is silent for stopped, and dropped the drain along with the node.

## The fix

A region keeps the names of the last 1,024 such nodes. One that comes back is drained from the start, until `waypoint add` names it. `drain` and `safe-to-stop` know those names, and still refuse one that they never saw.

Going by the node's old ID would have spared a new machine that takes an old name. But a node that restarts after it was forgotten has no ID either.

## The test

`TestADrainOutlastsSilence`.

## The cost

A region's state has one more field. A new node with a drained one's name needs `waypoint add`.
