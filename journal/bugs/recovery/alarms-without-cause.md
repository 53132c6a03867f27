# Alarms for a planned move and for a cache that evicts

- About: a planned move, and a cache that evicts
- State: fixed
- Commit: 87cc75e9
- Test: `TestAGroupThatIsBeingFoundedIsNotAlone`, `TestAReplicaThatIsBeingCopiedIsNotAlone`

Found by an independent test of the operator's tools, by a model.

## How it showed

- Every copy of over 30 s fired the critical alert `WaypointGroupWithoutMajority`, with three replicas serving.
- A full cache with `evict` never passed `status --check`, and fired `WaypointMemoryNearLimit`.

## The cause

A replica that is being copied hears no peer, and was counted as alone. The threshold for memory dated from when eviction held a node below it, and nothing said whether a node evicts.

## The fix

Replicas that are taking a copy, or were replaced, are not counted. Going by the state "taking" was the first try, and changed nothing: the bulk is copied while a replica is still "waiting". Those that wait for nodes or the operator still are, since their group really has no majority. A node reports that it evicts, as the new gauge `waypoint_evicts`, and status and the alert then leave its memory alone.

A second such test found that `region add` still fired the alert: two replicas wait for the founder's copy without taking one, and it then waits for theirs. While the map says that the region is being founded, a group whose nodes are all linked now counts as copying. The map's word alone would hide a real outage after `recover`, which sets it until every group serves.

## Tests

`TestAGroupThatIsBeingFoundedIsNotAlone`, `TestAReplicaThatIsBeingCopiedIsNotAlone`, and the case "a full node that evicts" of the survey's tests.

## Cost

Copies of the alert rules need the new clause.
