# node-redis could not connect with useReplicas

- About: a node in two roles
- State: fixed
- Commit: 62c97fe3
- Test: `TestNodeRedisMeetsEachNodeInOneRole`

Found by an independent test of commands, by a model.

## How it showed

`createCluster({useReplicas: true})` failed with "All the root nodes are unavailable".

## The cause

`CLUSTER SLOTS` lists each node as the primary of some slots and a replica of others. node-redis takes that for a change of role, and closes the connection that it is opening.

## The fix

A client that names itself node-redis is told only each range's first replica. Every node comes first for a third of its slots, so reads are still spread.

## Tests

`TestNodeRedisMeetsEachNodeInOneRole`.

## Cost

None.
