# Users and certificates

- About: users, and short-lived certificates
- State: current
- Commit: 460be3df
- Test: `TestPeersCheckKeysButNotClocks`, `TestAConnectionEndsWithItsPassword`, `TestChangesReachOpenConnections`

## The problem

One password opened every key to every service, and to the scraper. Hot keys, such as session IDs, were Prometheus labels. A node's certificate lasted 31 years. Java's `keytool` imports only the first certificate of `ca.pem`, which was the previous authority and signed nothing.

## Where users live

| option | why not |
| --- | --- |
| in the controllers' state, set over HTTP | Logging in would depend on a quorum and on other regions, and secrets would be in every cached map. |
| a second file that people edit | Another thing to copy, parse and keep in step with rotation. |
| in `node-keys.json`, a password stored for each generation | The metrics password would be missing from old directories until every node had a new file. |
| **in `node-keys.json`, passwords derived** | Chosen. |

A password is an HMAC of the user's name and random ID under the generation's key. Rotation needed no new code, and a node with the keys of 4eca8de knows the metrics password already. The ID makes a user that is removed and set again a new one, whose old connections are closed.

## Where commands are checked

Checking keys where requests are made would have meant several places, since local reads and held plain commands have paths of their own. The check is in dispatch, by the key positions that `COMMAND` already gives. The default user pays one pointer comparison. A command with no known keys is refused unless it is listed as harmless, so forgetting a new one closes it.

- `DBSIZE` is refused unless the user reads everything. Counting only its keys would scan the region, and a scan may meet a key twice.
- A group's key is `waypoint:group:NAME`. Taken literally, the prefix `w` would grant every group, and every user would need a second grant. It is judged by `NAME` instead.
- A lease makes other loaders wait, so it takes the right to write. A reader's `GetOrLoad` then fails on a miss. Returning the row uncached would hide a missing grant until the database felt it.
- The metrics password reads `/metrics` alone, because the status names hot keys. Labels have the rank, not a hash: `fare:123` is guessed from its hash at once.

## Certificates

The first plan was to shorten the dates and no more. But the cluster is built to outlast wrong wall clocks, and a node a week off would then have lost every link. Peers therefore rely on no dates; see [below](#peers-took-expired-certificates). Clients do check, and have 3 days of slack each way. Renewal is at the next use by the wall clock, so it also follows a suspension or a step.

Putting the current authority first fixes `keytool` only until a rotation: the nodes then present an authority that Java dropped, and "copy in any order" is false for it. So nodes also send the current authority cross-signed by the other two. With OpenJDK 17, a store of any one of the three works, as does the `ca.pem` of 4eca8de as it is, and a fourth authority is refused. Go refuses the cross-signed path under an authority of 4eca8de, whose path length is 0, but it reads the whole file and has the direct one. New authorities allow 1.

## Peers took expired certificates

The project's own records admitted it. A node showed peers the same certificate as clients, and they checked all but its dates. So that key, if it leaked without the authorities', was a peer's until three rotations had passed.

| option | why not |
| --- | --- |
| check the dates by the wall clock | A node that is a week off loses every link. |
| check them by cluster time | A node needs its links to learn that. |
| **peers show the authority's own certificate** | Chosen. |

Every node has the authority's key already, and that ends by rotation. Any other certificate is now held to its dates. Nodes also ask each other's HTTP addresses, where they name themselves in the handshake to be shown the same. `TestPeersCheckKeysButNotClocks` has both halves. It costs nothing, but a node of an earlier release whose clock is over three days off is refused in the handshake, and not told of its version.

## Connections outlived their passwords

Also from the records. Open connections followed their user's grants by its ID, and the default user's were not followed at all. A connection now keeps its password's hash, and is closed within 2 s once the keys have that no more. The ID needs no check of its own, since passwords are derived from it. `TestAConnectionEndsWithItsPassword` shows it. `TestChangesReachOpenConnections` demanded the old behaviour, and now demands the new. The cost is that an application which never rereads its password stops at the second rotation, and not at its next reconnection.

Links between nodes outlived their authority [for longer](../../bugs/recovery/links-that-outlived-their-keys.md).

## What each command needs

| command | needs |
| --- | --- |
| a read | to read each key |
| a write, delete or fill | to write each key; `DEL` still tells how many there were |
| `WP.LOAD` with `LEASE` or `RELEASE`, and so a miss in `GetOrLoad` | both |
| `SCAN`, `KEYS` | any grant to read; they leave out the keys that the user may not |
| `DBSIZE` | to read all keys |
| commands of the connection, `WP.MERGE`, `INFO`, `CLUSTER`, `COMMAND`, `CONFIG GET` | nothing |
| any other, such as `CLIENT LIST` | to be `default` |

A [group](../../../docs/use/database.md) counts as a key with the group's name. So `--read-write fare:` lets a user fill and invalidate the group `fare:BA`, and reading a row takes a grant for its group too.
