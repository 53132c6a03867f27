# An export read another region's node

- About: keys missing after an address was reused
- State: fixed
- Commit: ce46189f

**Found by** an independent test of the operator's tools, by a model, as an `invalid cursor` in a cluster with scopes.

**How it showed.** A node died, and a node of another region got its address while the map still listed it. With the two regions cut apart, `export` wrote 1,985 of 3,000 keys, and succeeded.

**Cause.** The scanners take the map's addresses in turn, and trusted whoever answered. So did an import's questions: the time, whether a region has any keys or a certain one, and its lease.

**Fix.** Each of those connections first asks `CLUSTER MYID`, which names the cluster and the region. A stranger is left for the next address, as a dead node is. The run above now exports all 3,000.

**Rows.** The rows of `import` and `fill` go through the Go client, which takes the cluster at its addresses for the right one. An independent test of that fix, by a model, had an import succeed with all its rows in another cluster. Both commands now ask each address before they begin and as they end, and fail if another cluster answers. At first another region failed them too, which the next test met behind a balancer. One that comes and goes meanwhile, or takes over a second to answer, is missed.

Letting another region's node pass was wrong too, as a third such test showed. If that region evicts, its node took 1,509 of 3,000 rows for absent keys, and they replaced the newer values of the region that was named. That was the one region that the import did not ask first. Now it is asked too, over checked connections, which costs a read of each key where any region evicts. At first it was also asked about other regions' scopes, and a fourth test had an import fail for that while one of those was down.

**Tests.** `TestAnExportLeavesAnAddressThatHasGoneToAStranger` and `TestAnImportAsksEvenTheWritingRegionIfAnotherEvicts`.

**Cost.** One round trip for each connection.
