# Two restarts stopped one group

- About: two commands stopped one group
- State: fixed
- Commit: 4fedf994
- Test: `TestTwoRestartsStopOneReplicaOfAGroupAtATime`

**Found by** an independent model testing membership, on real processes.

**How it showed.** Two `waypoint restart NODE` commands ran at once, for two nodes of one group. Both exited with 0. The group had stopped and started from its disks, so every open stream got `LOST`.

**Cause.** Each command looked at the region and then gave its order. Nothing was reserved in between.

**Fix.** The node decides. It first says in its reports that it is stopping, and then asks the other nodes of its groups. Of two that would stop at once, at least one sees the other. The later name gives way, and its command waits and asks again.

**Not chosen:** a lock that the command holds. It would need a lease in case the command is interrupted, and a Raft group, which a restart may itself take away.

**Cost.** One round of calls among a node's groups before it stops. `safe-to-stop` still reserves nothing.

**Test.** `TestTwoRestartsStopOneReplicaOfAGroupAtATime`.
