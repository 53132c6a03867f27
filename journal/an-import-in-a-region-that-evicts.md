# An import replaced values that only its own region had evicted

**Found by** an independent test of [the fix for imports](imports-and-their-window.md), by a model.

**How it showed.** One region evicted 500 fares of 455, and another kept them. A backup with 399 was imported in the first, 70 s later. The second then gave 399, even to the writer's session.

**Cause.** A row is judged by one replica's probe. Once an eviction's tombstone is purged, that replica knows nothing of the value, and the fill's version beats every older one.

**Fix.** `waypoint import` writes in a region that does not evict, if one answers. If `--region` names one that evicts, it fails and names the other.

| option | verdict |
| --- | --- |
| give the fill a version below every value | It would lose to tombstones that other replicas have yet to purge, so they would disagree. |
| refuse bulk fills at a shard that has evicted | No evicting cache could be warmed or restored. |
| ask every replica of every region first | Not built. It would spare values that any replica holds, but not those that all have evicted. |

**What is left.** If every region that answers evicts, a row could take the place of a value that its replica evicted over 45 s before the import. [So old an export is now refused](an-old-export.md). A region that does not evict can lack a value too, if it copied from one that does.

**Test.** `TestAnImportPrefersARegionThatDoesNotEvict`.

**Cost.** An import first asks every node for its status, and waits for those that are silent. It may have to reach another region's client ports.

## Scopes

An independent test of the operator's tools, by a model, found the same for a scope in two regions, of which one evicts. The import chose a third, which sent the probes to the one that evicts.

No one region need suit every scope. So the import leaves out the rows of a scope that an evicting region may judge, if another of the scope's regions does not evict. It loads the rest, and then fails and names that region. `TestAnImportLeavesOutTheScopesThatAnEvictingRegionWouldJudge` shows it. Such a restore takes two runs.
