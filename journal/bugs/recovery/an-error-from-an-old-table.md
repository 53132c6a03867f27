# An error from an old table of scopes

- About: a needless `ERR` from a node with old scopes
- State: fixed
- Commit: 9b96658c
- Test: `TestANodeThatIsJustCutOffRefusesNoAtomicWriteForGood`

**Found by** the simulator, as seed 91002998 with scopes at a19eb0d5.

## How it showed

An atomic write got `ERR`, for keys in different scopes, although an operator had just put them in the same one. A client does not retry that.

## Cause

A change of scope does not wait for nodes without replicas. Such a node had been cut off for 156 ms, and had the old table. It gave `TRYAGAIN` only once it called itself cut off, which takes 1.25 s.

## Fix

The node holds the write, and pings its neighbours. It gives `ERR` only after one has answered, since a peer sends a newer table ahead of its answer. With no answer the write gets `TRYAGAIN`.

## Cost

A write whose keys are in different scopes gets its error a heartbeat later.

## What is left

A node that is cut off together with a neighbour takes that one's word.

## Test

`TestANodeThatIsJustCutOffRefusesNoAtomicWriteForGood`, which had been expected to fail.
