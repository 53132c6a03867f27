# A new region copied one that evicts

- About: values that a new region lacked
- State: fixed
- Commit: d720d837
- Test: `TestANewRegionThatHearsNoOtherWaitsForOneThatKeepsEveryValue`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The first region had `evict`, and a second kept 3,000 values. A third was added with room for all, and got 1,400. The second was then retired as planned, and the rest were gone.

**Cause.** A founder copies one replica of another region: the one with the most of its own region's writes. For a new region all are equal, so it took the first that answered. A recovery had the same fault.

**Fix.** An answer says whether its node evicts. Among equals, the founder takes one that does not. If only an evicting one has the most, it copies one that does not evict as well (`nextFar`).

**A region that is silent.** If the region that kept the values was cut off just then, the founder still took the evicting one's misses: 175 of 300 values arrived. An empty group on nodes that do not evict now waits for every silent region, if all that answer evict. Status says that it awaits nodes, and retiring the silent region ends the wait.

**No region that answers.** A new region that heard nobody started empty, and caught up from the first to answer. The simulator showed 175 of 300 values again. It now waits if two or more regions are silent (`TestANewRegionThatHearsNoOtherWaitsForOneThatKeepsEveryValue`). The price is that a region which is added behind a cut serves only once that heals, even where nothing evicts. A recovered region does not wait, since its operator has asked it to serve. With nobody to ask, it records a loss that hides the older values anyway.

**What stays.** A replica that catches up from one that evicts has its misses. So has a group that is founded with a disk of its own.

**Tests.** `sim/evictingsource_test.go`.

**Cost.** One flag between nodes. A recovery in such a cluster may copy each shard across regions twice.
