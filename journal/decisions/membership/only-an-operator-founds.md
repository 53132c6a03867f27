# Only an operator founds a cluster, a region or a group

- About: why `waypoint init` is a command
- State: current
- Commit: 5ffb68a9

## Problem

Two things told nodes to start afresh, and both were on disk: the `init` setting, and the flag `Founding` in a stored map. After a wipe or a restore they said the same again.

- A region that came back empty behind a cut, with no other region in `join`, founded a second cluster.
- Three nodes that were restored to their region's first moments, and cut off, founded second groups and took writes.

Each had a test that was expected to fail. We had called them impossible to fix, since such nodes have exactly the settings, disks and messages of a first start. That is true only while the order to found is among those.

## Options

| option | verdict |
| --- | --- |
| More checks before founding | There were already four: every seed answers, no cluster calls, a second of grace, and a majority of the map's nodes. None helps behind a cut. |
| A file that records that `init` was used | A wipe removes it. Not built. |
| Name the founding processes in the map | One node's restart during a founding would need the operator. Not built. |
| Keep the permission in memory | Chosen. |

## Rule

`waypoint init`, `region add` and `recover --accept-loss` give a running process permission. Neighbours with the same map take it on, and it ends when every group serves. Without it, the data path gets its map with `Founding` cleared. A Raft group that replaces another also forgets invitations to new regions, which may come from old disks.

The earlier checks stay, since an operator may run `init` by mistake.

## Cost

A new cluster takes one more command, and one for each further region. If every node restarts during a founding or a recovery, the command must be run again. `waypoint dev` and `fleet start` give the permission themselves, since a person starts them.

A node that still has the old setting starts as before. It stops, and names the new command, only where it would have founded something.

## Tests

They are in `internal/control/permit_test.go`. The simulator has no control plane, so its story of restored founders shows only that a map without `Founding` starts no group.
