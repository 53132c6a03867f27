# A fill failed a minute after its first nodes were replaced

- About: a fill that outlasted its first nodes
- State: fixed
- Commit: 6df116be
- Test: `TestALeaseOutlastsTheNodesThatItBeganWith`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A region's three nodes were replaced while `waypoint fill` ran. A minute later it failed with `BADID`, and so did an import.

**Cause.** The rows' client follows the map, but the retention lease was renewed only at the addresses known at the start. An export, and an import's lookups in a region, kept to theirs too.

**Fix.** All of those share one kind of connection. While in use, it now asks its node for the region's addresses each second, and turns to those before the older ones.

**Wrong guesses.** Asking on every new connection would let two nodes that refuse send it to each other for ever. So it asks only a node that answered its last call.

**Test.** `TestALeaseOutlastsTheNodesThatItBeganWith`.

**Cost.** One `CLUSTER SLOTS` a second for each such connection.
