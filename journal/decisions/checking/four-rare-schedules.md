# Four rare schedules

- About: four failing seeds, traced
- State: current
- Commit: b522b775
- Test: `TestAPlainWritesFirstRoundLeavesItsSecondTheWholeWait`, `TestAStreamDoesNotStandByAfterACopy`

Four seeds failed at commit 4eca8de. Each was traced there, and passed there with only its fix applied.

## 70002659, 70113091 and 70163075: two rounds on one deadline

A plain `DEL` got `TRYAGAIN` on a healed cluster. All three runs had a slow network of 4 ms, a write's wait of 50 ms, and an entry server without a replica of the key.

A plain write first asks two replicas for the key's highest version, and then writes: eight crossings in all. Both rounds shared the wait that is meant for one. In 70163075 the first took 26 ms, and the write was given up 24 ms later as unconfirmed, though nothing had failed. On a loaded node, the same would refuse plain writes at half the delay that others bear.

The wait now begins when the write is sent. `TestAPlainWritesFirstRoundLeavesItsSecondTheWholeWait` plays it with the production wait.

## 70576303: two replicas that waited for each other

The check reported a false miss, but the read had a new token. The region was over a second late, and its cut stood at the start of a gap.

The logs were capped at one byte, so after a restart replica 1 copied the shard from the other region, 205 ms away. The source took the subscription that followed the copy for one that had been absent. It stood by for 500 ms, so that replica 0's stream could carry the backlog. But replica 0's logs were gone too, and it had begun no copy of its own, since a peer was over a second ahead: replica 1, by its copy. Each waited for the other.

The first guess was that a copy waited its turn behind another shard's. Active replicas take no turns; the messages showed the standing by.

A stream no longer stands by for a replica that has just copied from it. See `TestAStreamDoesNotStandByAfterACopy`.
