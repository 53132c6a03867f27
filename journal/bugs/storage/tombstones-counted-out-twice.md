# `DBSIZE` counted keys that did not exist

- About: `DBSIZE` counted keys that were gone
- State: fixed
- Commit: 6df116be
- Test: `TestAPassVisitsNoKeyTwiceWhileItsTableChangesSize`

**Found by** an independent check of recorded calls against the promises, by a model.

**How it showed.** Many keys expired together while another client set and deleted some. With every key gone, `DBSIZE` was 0, 31 and 91 on three nodes, and stayed so. `INFO` and `waypoint status` said the same. No value was wrong.

**Cause.** Tombstones move to disk several buckets at a time. If the table had shrunk, the calendar joined its buckets in pairs meanwhile, and rounded the pass's place down. So some tombstones were gathered twice, and counted out twice.

**Fix.** Buckets are joined only while the pass stands between two pairs, so it never goes back.

**Test.** `TestAPassVisitsNoKeyTwiceWhileItsTableChangesSize`.

**Cost.** None in speed, availability or format.
