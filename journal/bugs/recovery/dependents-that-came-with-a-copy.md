# An inquest overlooked writes that had come with a copy

- About: an inquest overlooked the writes of rebuilt nodes
- State: fixed
- Commit: cd531b82
- Test: `TestAWriteThatCameWithACopyCountsAsADependent`

The simulator found this, with seed 110011606 at 4afd8797. After a disaster, a new session read a write, and beside it a value that its author had seen replaced.

## Cause

A group that has lost writes keeps its older values only if no surviving write depends on a lost one. Each node therefore keeps the latest times that its entries have depended on. A copy brings settled records, which have no dependencies, so it left those times as they were. Once every first holder of a write had been rebuilt or removed, nobody told of it, unless a later entry happened to depend on as much.

## Fix

Each step of a whole copy that has records is preceded by the source's record of restarts and dependencies. The receiver merges and journals that before the step.

`TestAWriteThatCameWithACopyCountsAsADependent` rebuilds one group's nodes in turn, and then restores another group. Without the fix it reads the replaced value in every timing.

## Cost

Peers now send a frame that only journals had. No stored format changes. A node that was rebuilt by an earlier release still lacks those times, until it takes a write that depends on later ones.

Counting the source's horizon as depended on would need no message. But every rebuild would then make a later restore drop values that nothing depends on.
