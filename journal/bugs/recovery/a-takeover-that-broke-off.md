# A takeover that broke off emptied a shard

- About: a lost disk amid a fence
- State: fixed
- Commit: 06c0c729
- Test: `TestTwoFaultsAmidATakeoverCostOnlyTime`, `TestANewcomerThatActedUnseenLeavesNoReplacedValue`

**Found by** reading what an earlier fix had left, by a model, and shown by a story in the simulator.

**How it showed.** A replica was moving between two nodes that were cut apart, so the newcomer had the peers fence the old holder. One did, and the other lost its disk first. A busy region then hid the shard's older values, though no write was lost.

**Cause.** The old holder stepped down as if it had been replaced, and dropped its uncommitted entries. The refounding found one sound copy, and could not know that the newcomer had never acted.

**Fix.** A newcomer that gives up shows so in its next probe, and the peer remembers that. The old holder keeps the entries that it dropped. If the two meet in a refounding, it commits those, and the founder hides nothing (`replica/brokentakeover.go`).

**Not chosen:** to keep the old holder active. Had the newcomer acted unseen, it would pass for a copy that missed nothing.

**What stays.** This is kept in memory, and needs the newcomer's word. After a third fault, which restarts the holder or the peer or silences the newcomer, the group holds an inquest as before.

**Tests.** `TestTwoFaultsAmidATakeoverCostOnlyTime`, in each of the six arrangements, and `TestANewcomerThatActedUnseenLeavesNoReplacedValue`. In 500 more timings under writes, every acknowledged one was kept. The window is one round trip, so it was not run on real processes.

**Cost.** Six bytes in an answer between nodes.
