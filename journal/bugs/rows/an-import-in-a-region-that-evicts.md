# An import replaced values that only its own region had evicted

- About: values that only the importing region had evicted
- State: replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md)
- Commit: 6507f73a

**Found by** an independent test of [the fix for imports](imports-and-their-window.md), by a model.

**How it showed.** One region evicted 500 fares of 455, and another kept them. A backup with 399 was imported in the first, 70 s later. The second then gave 399, even to the writer's session.

**Cause.** A row is judged by one replica's probe. Once an eviction's tombstone is purged, that replica knows nothing of the value, and the fill's version beats every older one.

**Fix.** `waypoint import` writes in a region that does not evict, if one answers. If `--region` names one that evicts, it fails and names the other.

| option | verdict |
| --- | --- |
| give the fill a version below every value | It would lose to tombstones that other replicas have yet to purge, so they would disagree. |
| refuse bulk fills at a shard that has evicted | No evicting cache could be warmed or restored. |
| ask every replica of every region first | Built later; see below. It spares values that any replica holds, but not those that all have evicted. |

**What is left.** If every region that answers evicts, a row could take the place of a value that its replica evicted over 45 s before the import. [So old an export is now refused](an-old-export.md). A region that does not evict can lack a value too, if it copied from one that does.

**Test.** `TestAnImportPrefersARegionThatDoesNotEvict`.

**Cost.** An import first asks every node for its status, and waits for those that are silent. It may have to reach another region's client ports.

## Scopes, and regions that copied

An independent test of the operator's tools, by a model, found two more ways for a region that does not evict to lack a value. It sends a scope's probes to a region that evicts, or it was added as a copy of one. Either time, a third region's 455 became 399.

So if any region evicts, the import first asks every other one that does not, and leaves out the keys that it has. A first fix left out whole scopes and named a region for a second run, but no choice of region helps a copy. `TestAnImportLeavesOutTheKeysThatAnotherRegionHas` shows the rule.

Such an import takes a trip to each of those regions for 1,024 rows, and fetches the values that they have.

## Values that only some evicting replicas have

With `--undo-deletes`, a row still replaced a value that its own replica had evicted and another had kept. Such an import now asks each of the key's replicas in every region that evicts. `TestAnImportLeavesOutTheKeysThatAnEvictingReplicaHas` shows the rule. That costs three trips to each such region for 1,024 rows, and the import fails if one of those nodes is then silent for a minute. At first a crash failed it too, as an independent test of this, by a model, found. A node that refuses connections is now passed over: `TestAnImportPassesOverAHolderThatHasCrashed`.

Holes also outlast the setting. Nodes now [remember them](../storage/expiries-that-evictions-hid.md#once-nothing-evicts), and such an import asks every replica of every region if any has ever evicted: `TestAnImportLeavesOutTheKeysThatAnyReplicaHasOnceNothingEvicts`.

Still exposed, with that flag alone, is a value that only a node has which is down. No living replica can tell that key from one that never had a value. So the import can only go on, and perhaps replace it, or fail until that node is back, and each cure is the other bug. It goes on beside a dead node, since the flag accepts the return of evicted keys, and fails for one that falls silent. `import_beside_a_dead_holder.py` and `import_beside_a_paused_holder.py` show both, as expected failures.
