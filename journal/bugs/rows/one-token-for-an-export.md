# One token for an export

- About: a backup that is whole as of its start
- State: fixed
- Commit: 463ec06e
- Test: `TestAnExportThatIsForwardedToAWakingNodeHasEveryEarlierWrite`, `TestAnExportOfANodesOwnReplicasIsNeverForwarded`

## The problem

An export could end well and lack keys, in two ways. A read could be [forwarded to a replica that had just woken](an-export-through-a-node-that-lags.md), since plain reads wait for no other region. And with `evict`, [a hedge could take a holder's listing to a peer](an-export-through-a-stalling-node.md) that had evicted the keys.

## Options

| option | verdict |
| --- | --- |
| Ask more nodes over HTTP how far they have come | That was the old rule. A node that is silent when asked can still answer the read. |
| A token from `WP.SYNC` with the region's own mark | It covers the region's own writes. For other regions it has the floors of the replicas that were polled, which may be the ones that lag. |
| A token from `WP.SYNC … ALL`, or else fail | Whole, but no region could save its data while another is down, which is when a backup matters most. |
| **`ALL`; if that is refused for 7.5 s, the own mark joined to every floor that a node reports** | Chosen. The second case prints a warning, and has what the region showed. |

`WP.SESSION token` gives the token to the connection, so `SCAN` and `WP.EXPORT` keep their syntax. Whichever replica answers must then cover it. The command goes in one pipeline with each read, since the client library redials without saying so.

No token helps against eviction. So `OWN` counts every peer as already tried, and a holder that cannot answer gives `TRYAGAIN`. Commit records of atomic writes are still read wherever they are.

While reading, we found a third gap. If no node of a group reported over HTTP, the export assumed that the group had never evicted. It now assumes the opposite.

## What it replaced

The wait of up to 2 s for lagging nodes, and the HTTP check of each node before it was read. That check was also why 40 firewalled ports made an export fail.

## Tests

In the simulator, `TestAnExportThatIsForwardedToAWakingNodeHasEveryEarlierWrite` is the old expected failure with a token, and `TestAnExportOfANodesOwnReplicasIsNeverForwarded` holds a scan past the time for a hedge. `cmd/waypoint/exportstart_test.go` checks that the command sends both. The 20 exports through a stalling node, and the firewall, have not been repeated.

## Cost

One round trip to the furthest region, or 7.5 s in an outage. With `evict`, an export fails if a replica moves meanwhile.
