# Recovering under a restored map

- About: groups that waited for good
- State: fixed
- Commit: c5731f4a
- Test: `TestAGroupOutlivesTheGrantsOfARestoredMap`, `TestARestartBeforeAReunionNeedsNoOperator`

**Found by** a run on crowded cores ([reading through a reunion](../../decisions/restarts/reading-through-a-reunion.md)), and repeated at will by an independent test, by a model.

**How it showed.** A region was restored behind a cut. `recover` ran before its replicas had heard each other. After healing no group served, and the command never returned.

## The cause

The restored Raft group gave new grants, and its map then gave way to the lost history's, which had the old ones. A group does not refound under a map whose grants are lower than any that it has heard of, since its three nodes may be former holders. Had it started before the healing, it reported grants that the map lacked, and never counted as serving.

## The fix

- Only a later grant to *another* node, and one that a peer has taken on, shows that a replica has moved.
- A replica reports the map's grant, and keeps its highest for fencing.
- If groups are still down 20 s after the map has lost the recovery, the command fails and says to run it again. It does not repeat it, because that would accept whatever had been lost since.
- The watermark that an audit has passed is journalled. A replica that restarted before the refounding forgot it, and its group then waited for the operator with nothing lost.

**Not chosen:** to give no grants while all three holders are alive. That leaves the same trap for a recovery that replaces a node.

## Tests

`TestAGroupOutlivesTheGrantsOfARestoredMap` failed in all 80 timings, and `TestARestartBeforeAReunionNeedsNoOperator` in 3 of 40. The command's time limit has no test.

## Cost

A journal's `History` frame has an optional field. Released journals open unchanged.
