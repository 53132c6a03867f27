# Checking before a restart

- About: checking settings before a rolling restart
- State: current
- Commit: 460be3df
- Test: `TestTheCheckTriesTheJournal`, `TestARestartCallsTheAddressesThatWouldChange`, `TestOnlyAnAddressForClientsMayBeAnothersForClients`

A typo in the settings killed a node at `waypoint restart`, which then waited for ever and, when interrupted, said that the cluster was in good order. With the old binary renamed, the node ran it again and the command reported success, since `/proc/self/exe` follows the file.

| option | why not |
| --- | --- |
| the running process reads the settings again | It does not know the new release's settings, and learns nothing of the binary. |
| fall back to the old binary and settings after a failure | The node has stopped by then, and the old file is gone. |
| start the successor beside the old process | They share a directory and ports. |
| **run the new binary with `--check`** | Chosen. |

An exit status is not enough. An empty script exits with 0, and a misspelt `dir` is a valid setting that starts the node empty. So the check prints what the node would be, and the running process compares: identity, directory, keys, peer protocol, and whether the addresses can be bound. Every node is asked before the first stops, and again in its turn.

At first it tried neither the directory, `join` nor the advertised addresses, as the project's records admitted, so a wrong one left a node down. Now the new binary reads the journal's manifest and headers, and writes a trial file. The running node calls each advertised address that would change, and a `join` list that would, and refuses an address of another member. Calling unchanged ones would refuse every restart behind a NAT that does not loop back; a change there now takes a stop and a start. `TestTheCheckTriesTheJournal` and `TestARestartCallsTheAddressesThatWouldChange` show it.

An independent test of the operator's tools, by a model, then gave `advertise-peer` the node's own port for clients. The call succeeded, since something listened, and so the restart went ahead. A changed address may now not be one that another of the node's ports listens on or advertises. The second test has that case. Nor may an address for peers or HTTP be another node's for clients: `TestOnlyAnAddressForClientsMayBeAnothersForClients`. It cost nothing.

The check does not replay the journal, which would take the node's memory twice, and damage in it does not stop a start. Nor can it tell what other machines reach. If a node still fails, the command ends after a minute of silence and names it.

Refusing unknown `WAYPOINT_` variables would have stopped every pod in a namespace with a Service named `waypoint`, since Kubernetes sets `WAYPOINT_PORT` and its kin. Those pass when their `_SERVICE_HOST` is there too.

## What the command does

`waypoint restart` first has every node run its binary with `--check`. It stops none if any has a bad setting or binary, an address that is taken, another name, zone, directory or set of keys, or a release that cannot talk to the running one. The binary is whatever is now at the path by which the node was started.

It takes a node only when it is safe to stop, and waits until it is ready again. The node stops cleanly and executes its binary again under the same process ID. The longest-running go first, so a second run begins with those that the first did not reach. If a node stays silent for a minute, the command fails and names it.
