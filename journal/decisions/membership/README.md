<!-- Generated by: go test ./test/manual -rewrite -->

# Decisions: membership and operation

16 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A crowd of TLS handshakes](a-crowd-of-handshakes.md) | ten thousand TLS clients at once | open |
| [A region whose addresses all change](a-region-that-moves.md) | a region whose addresses all change | current |
| [A retirement gives up no values by itself](a-retirement-waits-for-the-operator.md) | giving up values only with `--accept-loss` | current |
| [A start that hung for a minute](a-start-that-hung.md) | a cluster that did not start for a minute | current |
| [Checking before a restart](checking-before-a-restart.md) | checking settings before a rolling restart | current |
| [A council that keeps nothing on disk](control-plane.md) | a Raft quorum that keeps nothing on disk | current |
| [Counting commands](counting-commands.md) | cheap counters and a slow log | current |
| [Explaining a loss](explaining-a-loss.md) | how `LOST`, status and `waypoint token` give the cause | current |
| [Leaving a starved node](leaving-a-starved-node.md) | replicas move off a node that keeps standing still, one node at a time | current |
| [Naming a node that stands still](naming-a-sick-node.md) | a node that stalls, and looked healthy | current |
| [Only an operator founds a cluster, a region or a group](only-an-operator-founds.md) | why `waypoint init` is a command | current |
| [Moving seats: a target, and steps toward it](placement.md) | moving replicas step by step | current |
| [A restart's storm of handshakes](restart-storm.md) | handshakes when a machine returns | current |
| [Naming the slow node among 600](status-at-600-nodes.md) | naming the slow node among 600 | current |
| [Updating pods](updating-pods.md) | evictions in place of a rolling update | current |
| [Users and certificates](users-and-certificates.md) | users, and short-lived certificates | current |
