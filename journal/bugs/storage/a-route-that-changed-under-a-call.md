# A call forgot which replicas it had asked

- About: a call that asked no sound replica after a new map
- State: fixed
- Commit: a3e5492e
- Test: `TestAReadAsksEveryReplicaThoughTheMapChanges`, `TestAPauseAsAReplicaChangesHandsStallsNobody`

**Found by** a story in the simulator, by a model. It was meant to show that a planned move no longer [stalls on one pause](../../decisions/restarts/restarts.md), and failed in 8 of 600 timings.

**How it showed.** One node was paused as a replica changed hands. A call at a sound node got `TRYAGAIN`, though two replicas served, one of them on that very node. Neither had been asked.

**Cause.** A call remembers the replicas that it has asked by their places in the shard's route. A new map puts other nodes in those places, and can reorder the routes of shards that it does not move. The call then waited for the paused node, and took the others for tried.

**Fix.** A new map moves each call's marks with their nodes. Clearing them instead would send a second copy to a node that has the first. Calls to another region go by a replica's number, which no map reorders.

**Tests.** `TestAReadAsksEveryReplicaThoughTheMapChanges` failed in 10 of 20 timings without it. It passed 150 with it, and `TestAPauseAsAReplicaChangesHandsStallsNobody` all 600.

**Cost.** One pass over the calls in flight for each new map.
