# Repairs that never began

- About: repairs that never began
- State: fixed
- Commit: 5372126f
- Test: `TestAPlanEndsWhicheverNodeDiesAtWhicheverStep`, `TestAMoveToAFourthZoneGivesWayToARepair`, `TestAZoneWithMostOfTheHoldersIsReplaced`

Found by an independent test of membership changes, by a model.

## How it showed

A node died during a move, and its replicas were never rebuilt: with any scope in the region, or with a fourth zone. Status called the groups down, though they served. And a lost zone that had half of the nodes with replicas could not be replaced by any command.

## The causes

- A move takes a range of slots over one set of regions at a time. Half done, neither node served all sets, so the place counted as empty. The repair needed that place, and the move needed the repair.
- While a replica moves from zone a to zone d, its group takes up a, b and d. If the target is in those three, none of its nodes can take the dead one's place in c.
- The leader moved nothing without over half of the nodes with replicas, and new nodes have none.

## The fixes

Nodes report the sets that they serve, and the planner, the commands and status count copies for each set.

If no node of the target fits a dead one's place, any other will do. If there is none, and the old holder still serves every set, the waiting move is given to a node of the zone that it began in. That frees the other zone.

A silent node that the operator has drained does not count against the leader's majority, as long as every group has two replicas on the leader's side.

One state is left for the operator: a move between zones that is half done, with no node in any zone but its group's three. Going on would put two replicas in one zone, and going back would leave a set with one. The command now says which zone needs a node. Clearing the move was not tried, since the group would forget a grant that its replicas have heard of.

## The tests

`TestAPlanEndsWhicheverNodeDiesAtWhicheverStep` kills each node at each step of eight changes, with up to two scopes and six zones. It builds its reports as nodes do. `TestAMoveToAFourthZoneGivesWayToARepair` and `TestAZoneWithMostOfTheHoldersIsReplaced` have the rest. The planner's own check forbade any new claim while a replica is out; it now allows the one that turns a waiting move back.

## The cost

Reports have one more field, which is empty between moves. A node that is not in the target may copy a shard for a while.
