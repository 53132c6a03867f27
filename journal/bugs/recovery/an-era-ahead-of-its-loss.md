# A session read a value, and then a miss, during a recovery

- About: a value and then a miss, during a recovery
- State: fixed
- Commit: abd4a58f
- Test: `TestOnlyAGroupThatHasValuesToDropExpectsARetiredRegionsLoss`

**Found by** an independent model that checked a record of calls under load.

**How it showed.** One region lost its disks, and a node of another was down. Sessions that began in the healthy region during `recover --accept-loss` read a value. Their own tokens then read a miss, and got no `LOST`. The simulator showed the same after `region retire --gone --accept-loss`.

**Cause.** A session of a loss's era, or a later one, is taken to have seen nothing that the loss drops. But pings spread the era of any shard's loss at once, and a replica hears of its own shard's only from the group that recorded it. In between it showed old values to sessions of the new era.

**Fix.** A replica knows when such a loss may be coming. A founder first has it bar old IDs, and a retirement first leaves it short of the final time. Until it has heard, it answers no read of a session whose era could be that loss's. Those get `TRYAGAIN`.

| option | verdict |
| --- | --- |
| Refuse reads until every region's watermark has passed the era, as for old writes. | Any cut just after a loss would stop local reads on every shard. |
| Begin another era when a loss arrives late. | A session can outrun that news too. |
| **Refuse only where a loss is expected.** | Chosen. The others were not built. |

**Cost.** New sessions wait for such a shard until its group is back, or its loss is accepted. Reads take the slower way through the replica meanwhile. No format changes.

**A bug of the first fix**, found by an independent model testing it. A group that was recovered empty lacks all of a region that was retired long before, so it refused every new session until the operator accepted that loss too. It has nothing from before its own loss to drop, and now serves. `TestOnlyAGroupThatHasValuesToDropExpectsARetiredRegionsLoss` shows that.

**A replica that was cut off from both its peers** served for a second without having had the bar. A model suspected that from reading, and the simulator showed it in 9 of 10 timings within the second before the loss. A read now waits until its replica has a peer's report from after its era began. That is the first option above, but for the replica's own region alone, so no cut between regions stops it. It costs one comparison for each read, and one local trip just after a loss.

**Not covered.** By reading, a restore's loss that hides values only later, when a dependent turns up, gives no such warning.

**Tests.** `sim/unheardloss_test.go`.
