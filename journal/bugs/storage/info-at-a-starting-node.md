# INFO killed a starting node

- About: a panic at `INFO`
- State: fixed
- Commit: 62c97fe3
- Test: `TestNoCommandPanicsAStartingNode`

Found by an independent test of guards and limits, by a model.

## How it showed

A node that was waiting for its cluster panicked at `INFO`, which ioredis sends as it connects.

## The cause

`INFO` works before there is a node, and asked the node for its relay outside the guard that the other fields have.

## The fix

The call moved inside the guard.

## Tests

`TestNoCommandPanicsAStartingNode` sends every command of the table, with several arguments, to a server that has no node.

## Cost

None.
