# A change of scope hid a loss

**Found by** reading, by a model, and shown by a story in the simulator.

**How it showed.** A session's write was destroyed with its group, and the session got `LOST`. Then the key's prefix was given a scope, and the same token got a miss. So it did once an abandoned scope was removed.

**Cause.** A loss is on record in its shard. A prefix that changes its regions moves to other shards, which have lost nothing.

**Fix.** Replicas report their latest loss when they find the prefix vacant. The table of scopes keeps that for the prefix, or else the regions of its abandoned scope (`topology.LeftLoss`). Every shard answers `LOST` for those keys to a session from before that loss, or one that had called on those regions.

**Not chosen:** to have each node journal it as the fence passes. A node that is rebuilt would forget.

**A wrong guess:** that every request says which regions its session has called. Only writes did, so a forwarded read still got a miss. An independent test of the fix, by a model, found that. Reads now carry that byte too.

**Another:** that every destroyed write leaves a loss on record. A restore of every disk leaves only an outage, as that test showed too. So the table also keeps the times that the old shards refused.

**What stays.** A session that never called an abandoned scope's regions, and only read a write that depended on one of its keys, gets a miss. A retirement begins no era, so its token is the same as that of a session which began afterwards. That has an expected failure. Only the last 16 outages of each region are taken along.

**Tests.** `sim/leftloss_test.go` and, on real processes, `TestALostWriteIsReportedOnceItsScopeIsRemoved`.

**Cost.** An optional list in the table, in the map and the journal. Every session from before the loss gets `LOST` for that prefix, whether or not it lost anything. After 64 such prefixes, that holds for all keys.
