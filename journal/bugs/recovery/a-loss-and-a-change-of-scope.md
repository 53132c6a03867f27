# A change of scope hid a loss

- About: a miss in place of `LOST`
- State: fixed; a needless `LOST` is open
- Commit: 85077094
- Test: `TestALostWriteIsReportedOnceItsScopeIsRemoved`, `TestAReaderOfADependentIsToldOfAnAbandonedScopesWrite`, `TestAnAbandonedScopesEraLetsNoLostHistoryPastTheEntryServer`

**Found by** reading, by a model, and shown by a story in the simulator.

**How it showed.** A session's write was destroyed with its group, and the session got `LOST`. Then the key's prefix was given a scope, and the same token got a miss. So it did once an abandoned scope was removed.

**Cause.** A loss is on record in its shard. A prefix that changes its regions moves to other shards, which have lost nothing.

**Fix.** Replicas report their latest loss when they find the prefix vacant. The table of scopes keeps that for the prefix, or else the regions of its abandoned scope (`topology.LeftLoss`). Every shard answers `LOST` for those keys to a session from before that loss, or one that had called on those regions.

**Not chosen:** to have each node journal it as the fence passes. A node that is rebuilt would forget.

**A wrong guess:** that every request says which regions its session has called. Only writes did, so a forwarded read still got a miss. An independent test of the fix, by a model, found that. Reads now carry that byte too.

**Another:** that every destroyed write leaves a loss on record. A restore of every disk leaves only an outage, as that test showed too. So the table also keeps the times that the old shards refused.

**What stays.** Only the last 16 outages of each region are taken along.

**Tests.** `sim/leftloss_test.go` and, on real processes, `TestALostWriteIsReportedOnceItsScopeIsRemoved`.

**Cost.** An optional list in the table, in the map and the journal. Every session from before the loss gets `LOST` for that prefix, whether or not it lost anything. After 64 such prefixes, that holds for all keys.

## A reader that never called an abandoned scope

**How it showed.** A session read a write that depended on a key of the scope, and never called its regions. Once the scope was abandoned and removed, it got a miss for that key: 160 of 160 reads on real processes.

**Cause.** No shard is left to record that loss, so it began no era. The reader's token was that of a session which began afterwards.

**Fix.** The table begins the era itself. Nodes that serve report the time, the fence records it, and each node takes it on with the table. All 160 now get `LOST`, after a restart too. One era does for every scope of those regions.

- It begins only once every shard has ended the retired regions' histories. A loss that is found there is dated by the final time, and the era would outrank it.
- The entry server leaves older tokens to the replicas after a shard's loss, but not after this one.

| option | why not |
| --- | --- |
| Mark an old token as a visitor when it is next seen | A merge with a newer one hides its age first. |
| Name a restart | A token keeps its times apart across only one. |
| Spare sessions with an early time for those regions | Nobody is left who knows when the scope was written. |

**Tests.** `TestAReaderOfADependentIsToldOfAnAbandonedScopesWrite` and `TestAnAbandonedScopesEraLetsNoLostHistoryPastTheEntryServer`.

**Cost.** Every session from before the removal gets `LOST` for that prefix, and a plain connection is then closed. `TestAWriteToAnAbandonedScopeIsReportedOnceThatIsRemoved` had demanded a miss for such a one. That check is now `TestTheRemovalOfAnAbandonedScopeEndsNoSessionThatNeverTouchedIt`, which is expected to fail. As after [any second loss](../../decisions/restarts/eras.md#the-cost), those sessions also count as older than the cluster's earlier losses. No format changes.

## Sessions that the old shards had spared

**Found by** an independent test of retirements, by a model.

**How it showed.** A region came back from copies of its directories, with a loss on record and nothing hidden. All 678 sessions of the other regions were served. After `scope add`, the 378 from before the loss got `LOST` for the prefix.

**Cause.** The table kept only the loss's era. Once an inquest has found no dependent, the shard itself goes by a token's times.

**Fix.** The table keeps those times too (`topology.NarrowLoss`), and one function judges by them in both places. Two runs then had no `LOST` in 1,371 and 1,228 sessions.

**What stays.** Any other loss, such as a restore's, still ends all older sessions for the prefix: `TestAChangeOfScopeEndsNoSessionFromBeforeABackup` is expected to fail. The losses of all its shards count for each key.

**Tests.** `TestAChangeOfScopeEndsOnlyTheSessionsThatALossHad`. `TestAPrefixRefusesEverySessionThatItsFormerShardsDid` checks random losses and tokens.

**Cost.** Three times for each region in such an entry of the table, behind a flag. Older journals open unchanged.

## An older program dropped the loss

**Found by** an independent test of that change, by a model. `scope add`, run with an older `waypoint` against new nodes, turned 64 writers' `LOST` into a miss.

**Cause.** The command merges the nodes' reports, and drops the fields that it does not know.

**Fix.** It names the format that it knows, and the registrar refuses an older one before anything is changed. **Test:** `TestAnOlderProgramChangesNoScope`.

**Cost.** `scope add` and `scope remove` need a program as new as the nodes.
