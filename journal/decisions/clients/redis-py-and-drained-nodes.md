# redis-py after all its nodes were replaced

- About: making redis-py read the slots again
- State: current
- Commit: 59e90b8e
- Test: `TestRedisPyOutlivesEveryNodeThatItKnew`, `TestADrainedNodeRefusesOnlyClientsThatGoBySlots`, `TestAnIdleRedisPyOutlivesEveryNodeThatItKnew`

## The problem

redis-py's cluster client replaces its starting address with the nodes in the slots, and reads those again only after an error. Any node takes any key, so drained nodes served it until they were stopped. If all that it knew stopped together, it failed until its process restarted.

## Options

Only the last was built. The others were judged from the source of redis-py 7.4.

| option | verdict |
| --- | --- |
| `MOVED` from a drained node | Waypoint promises never to send it. |
| `CLUSTERDOWN` for every redis-py | The plain client has the same name, and would fail on a node that can serve it. |
| `CLUSTERDOWN` for connections that have asked for the slots | It asks on a connection to its starting address, which it need not use again. |
| Hang up between commands | Its pool connects again, and tells nobody. |
| Hang up on a command | It would resend a whole pipeline, of which a part may have run. |
| **`CLUSTERDOWN` for connections whose keys show cluster mode** | Chosen. |

A node comes first for a third of the slots at most. So a connection whose first 20 different slots were all among those has chosen it by the slots, but for one chance in 3.5 billion. Once the node comes first for none, such a connection's commands get `CLUSTERDOWN` before they run (`server/drained.go`). The client waits 250 ms, reads the slots and resends. Other libraries' connections pay one comparison.

## Tests

`TestRedisPyOutlivesEveryNodeThatItKnew` replaces a region's three nodes on real processes. `TestADrainedNodeRefusesOnlyClientsThatGoBySlots` has the plain clients.

## What is left

A client that makes no call between the drain and the stop learns nothing, and no server could tell it. `TestAnIdleRedisPyOutlivesEveryNodeThatItKnew` is expected to fail.

One whose connections have each used under 20 slots sends what a plain client with those keys does, which the node must go on serving. One older than 5.0 gives no name, so it could be moved only by `CLUSTERDOWN`, on which it [makes writes twice](../../bugs/recovery/what-stock-clients-send-again.md#what-no-node-can-mend). node-redis heeds only `MOVED`, which Waypoint promises never to send, so it still takes 5 s to leave a node that has stopped.
