# A migration that lost data and exited 0

- About: ways to lose data and exit 0
- State: fixed
- Commit: a344773c
- Test: `TestAMigrationNamesEveryKeyOnWhichTheCachesDoNotAgree`, `TestAMigrationMendsWhatCommandsBesideItsCopyHaveLeft`, `TestAMigrationFailsOnKeysThatItCannotMendOrCarry`

**Found by** an independent model testing backups, in seven forms that needed no fault. Another, testing the operator's tools, found the last three.

| how it showed | cause |
| --- | --- |
| Collections of 100 entries were missing, after an `RPUSH` and an `LPOP` in both caches. | The two commands made the key here and ended it. The import took that for a delete, and compared only keys that had a value. |
| In an upgraded cluster, one `HDEL` did the same. | There a decision that finds nothing leaves a tombstone. |
| Counters of 1001 were at 1. | The import ran outside their home, and compared its own fill, which the home had yet to get. |
| A string that `SET XX` had replaced stayed for good. | Only decided values were compared. |
| A hash had its old deadline. | Deadlines were not compared. |
| A counter that the old cache lacked never expired. | Only the source's keys were compared. |
| A hash field outlived its TTL. | Nothing asked for it. |
| Up to 290 of 10,000 strings kept an old TTL. | An `EXPIRE` in another region found no key, after the import had read the TTL again. |
| A key had no TTL after an import was killed and run again. | Only the first process would have read it again. |
| After a dropped connection, the next run skipped hundreds of keys. | The first run cancelled the fills whose TTLs it could not read again, and those looked like deletes. |

**Cause.** The comparison was made for one known race, and assumed the rest.

**Fix.** Every key of either cache is compared, by type, value and deadline; `transfer/verify.go` has the rounds. Hashes with TTLs of fields are left out, and counted.

## Options

| question | option | verdict |
| --- | --- | --- |
| How to see the home | Read each key by `WP.DO` | Any decision mixes its prefix, which would end the fallback of an application that has only rows. |
| | `WP.SYNC`, then read locally | It brings the home's writes here, but does not show that the home has the fills. |
| | **Copy each key in its home** | Chosen. The command must reach those regions. |
| When to compare | Straight after each batch | Built first. It missed the `EXPIRE` that another region got before the copy. |
| | **In a second walk, once every region shows the copies** | Chosen. |
| Keys only in Waypoint | Delete them with `--overwrite` | A command that was safe in a shared cluster would erase other applications' keys. |
| | **Name them, and fail** | Chosen. A plain string gets a warning if the source evicts, or no import from a full cache could succeed. |
| Mending a string | `PUT` under `WATCH` | It would become decided, and never be evicted or reloaded. |
| | **Another fill** | Chosen. `WP.LOAD` with a prefix that no value has gives a ticket for a live key. |

The others were compared on paper. A key that clients set all the time never agrees at one moment, so a new blind write between two looks counts as agreement: it has replaced whatever the import left.

At first a key differed if it stood still for 10 ms in two rounds. An independent model testing this fix then failed every import beside plain `SET`s from another region, which take longer to come. The next try spared only the keys that had changed since the last round, and failed beside flags that were set and deleted. Now a suspect must stand still for a second. Only among over 4,096 is an unchanged one judged at once, so that many real differences cost no more time.

The first run of the random test found a string that took no fill, because a conditional `EXPIRE` had made it a decided hint; see [a-row-that-a-decision-touched](a-row-that-a-decision-touched.md).

**Cost.** The source is read twice, and so is the cluster. The command keeps 8 B for each key that it copies. Each home adds a pause of a second, and one more for each round that finds a difference. That was not timed on a large cache. A cluster with other applications' keys needs `--match` to exit 0.

**What is left.** An increment that stays between the caches until the import has ended is still made twice; [no design avoids that](decisions-beside-a-migration.md). It must now stall for a second, where a moment was enough.

**Tests.** `TestAMigrationNamesEveryKeyOnWhichTheCachesDoNotAgree` sends seeded commands of every type to Valkey and two regions, before and during an import. `TestAMigrationMendsWhatCommandsBesideItsCopyHaveLeft` and `TestAMigrationFailsOnKeysThatItCannotMendOrCarry` fix the races' order, as do the other tests in `migrateraces_test.go`.
