# Replicas differ on a dispute after an upgrade

- About: replicas that differ on an old record's dispute
- State: replaced by [values and hints](../../../docs/design.md#rows-of-a-database)
- Commit: ce46189f

**Found by** an independent test of upgrades, by a model.

**How it showed.** After an upgrade from 7bc46f7, `WP.ROWS` gave nil for 116 of 4,000 keys at four nodes, and the value at two that had been rebuilt before it. `WP.MGET` agreed everywhere. It was the same 80 s later.

**Cause.** In the keys that we looked at, a write with a revision followed one without, which only this release disputes. A replay of both writes sees that. A record that 7bc46f7 settled, and then copied or compacted, does not say so.

**Why it stays.** A node that gives the value answers as 7bc46f7 did, and what it would need to do better was never stored. One that gives nil sends the caller to the primary. A load there ended the difference for all of 109 such keys, and every node then agreed. Disputing every old record with a revision would send all of them to the primary after an upgrade.
