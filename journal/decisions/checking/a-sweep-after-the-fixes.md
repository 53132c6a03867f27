# A sweep of the simulator after the fixes

- About: what the last sweeps of the simulator found
- State: open
- Commit: 4afd8797
- Test: `TestARestoredGroupThatHasServedForASecondGoesOn`, `TestPlainReadsOutlastAnotherRegionsLossOfPower`, `TestGrowAndShrink`

Ten of 299,660 new schedules of the promised faults failed. None of those gave a stale value or lost an acknowledged write, but [later sweeps](#the-last-sweeps) found both. A seed replays only at its commit.

| commit | first seed | flags | schedules |
| --- | --- | --- | --- |
| e35964b4 | 95000000 | `-promised -scopes` | 49,925 |
| e35964b4 | 96000000 | `-promised` | 53,622 |
| 6289d933 | 97000000 | `-promised` | 196,113 |

| failure | seeds | outcome |
| --- | --- | --- |
| A value was called secure, though two machines could lose it with their power. | 97139984 | [fixed](../../bugs/recovery/settled-while-out-of-office.md) |
| A change of scope had not ended after 10 s. | 95045894 | [fixed](../../bugs/recovery/a-change-of-scope-on-a-full-node.md) |
| needless `LOST` | 95000600, 95026390 | [fixed](../../bugs/writes/a-claim-in-a-far-snapshot.md) |
| `STALE` for a message, with no later write | 96023306, 97138599, 97201213 | [fixed](../../bugs/writes/a-redelivery-after-two-fills.md) |
| needless `STALE` for a bulk fill | 95037089 | [open](../../bugs/writes/needless-stale-for-bulk-fills.md) |
| a needless miss of a filled row | 96014241 | open; see below |
| needless `TRYAGAIN` in an outage | 95009395 | [fixed](../../bugs/recovery/a-far-write-ahead-of-its-past.md) |

## Sweeps with disasters too

| commit | first seed | flags | schedules | failed |
| --- | --- | --- | --- | --- |
| 4afd8797 | 110000000 | | 50,000 | 4 |
| 33418624 | 115000000 | | 25,000 | 0 |
| 33418624 | 116000000 | `-scopes` | 8,000 | 0 |
| 33418624 | 117000000 | `-only disaster` | 15,003 | 2 |

One was a wrong answer, which is [fixed](../../bugs/recovery/dependents-that-came-with-a-copy.md). These are **open**, with some from other sweeps:

| failure | seeds | what is known |
| --- | --- | --- |
| a needless miss of a filled row | 113600956 at 4afd8797, and 96014241 | With `evict`, an `EXPIRE` of an absent key is logged, since other replicas may have the value. It is the record that an import needs, and so cancels a fill whose miss had not seen it. Telling the two apart would change stored records. `TestAnExpireOfAnAbsentKeyCancelsNoLaterFill` shows it. |
| `TRYAGAIN` for a token of an unknown history | 110013648 at 4afd8797 | Its session had been in a region that was then retired as gone, and all other nodes restarted. The token names a restart whose only record died there. It gets `LOST` once all have spoken, which took between 1.2 and 1.7 s from their restart. It has no story. |
| a refusal, or replicas that differ, a second after healing | 114058068 at 0e156836; 117049974 and 117109669 at 33418624 | A restored group served, and only later found a write that depends on its lost history. It began again less than a second before the check. All pass at 60699963 if the check comes 2 s later, and fail otherwise. All three let writes begin before their past has arrived, as only earlier releases did. The group acts only once every node has spoken. `TestARestoredGroupThatHasServedForASecondGoesOn` shows it. |

## The relaxed checks

The sweeps at 33418624 ran without the excuses `backdated`, `passesForPower`, `revivedByRestore` and `refilled`. That failed one more schedule, 117101119, for a replaced value. It needs only `passesForPower`: two replicas lost synced batches 40 ms after the third had crashed, which is the known issue of restored disks. The first three stand for known issues, and the last for documented behaviour, so they stay.

## Refusals that were never traced

- **After another region's loss of power**, one plain `MGET` was refused. `TestPlainReadsOutlastAnotherRegionsLossOfPower` tells that story, and had no refusal in 60 timings.
- **While a cluster shrank**, a few calls were. Six runs of `TestGrowAndShrink` at 0e156836 had none, on four cores with 100,000 keys, at 12,000 and 26,000 calls a second. A node does refuse if its map is late by three moves, which `TestANodeWhoseMapIsLateServesWhileItsRegionShrinks` shows as an expected failure. We do not know that this was the cause.
- **As a compaction ended** among 600 nodes, 9,000 were. That was not tried again, and has no test.

## At 75ff4fe5

| first seed | flags | schedules | failed |
| --- | --- | --- | --- |
| 150000000 | `-promised` | 62,404 | 0 |
| 151000000 | `-promised -scopes` | 18,280 | 1 |
| 152000000 | | 40,000 | 0 |

In 151018392 a bulk fill got a needless `STALE`, [for a tombstone that was dated late](../../bugs/writes/needless-stale-for-bulk-fills.md): 123 ms after its fill's deadline.

At 2e0d7718, 2 of 50,000 from 153000000 failed, with no flags. Both fail at 4afd8797 too. In 153010302, with `evict`, an expiry that found nothing cancelled a fill, as above. In 153025017 a retirement emptied a survivor's shard, which is [fixed](../../bugs/recovery/a-gap-that-newcomers-copied.md).

## The last sweeps

| code | first seed | flags | schedules | failed |
| --- | --- | --- | --- | --- |
| 60699963 | 160000000 | `-promised` | 35,692 | 2 |
| 60699963 | 161000000 | `-promised -scopes` | 6,634 | 0 |
| ddc94f3c, with 18130c07 and e2e5d15d | 162000000 | | 10,000 | 0 |
| the same | 163000000 | `-scopes` | 3,000 | 1 |
| ffc2c100, with f8db568e | 165000000 | | 40,000 | 0 |
| the same | 166000000 | `-scopes` | 9,000 | 0 |
| the same | 167000000 | `-promised` | 26,732 | 1 |

| failure | seeds | outcome |
| --- | --- | --- |
| A plain read was stale. | 160009144 | [fixed](../../bugs/writes/acknowledged-by-a-redelivery.md) |
| A retirement emptied a survivor's shard. | 163000862 | [fixed](../../bugs/recovery/a-gap-that-newcomers-copied.md#with-no-gap) |
| A read-through gave a disputed row. | 163005619 at 60699963, with no flags | [fixed](../../bugs/writes/a-dispute-that-an-extension-skipped.md) |
| needless `STALE` for a bulk fill | 160023046, 167000895 | [open](../../bugs/writes/needless-stale-for-bulk-fills.md); the tombstones were dated 19 and 220 ms late |

The fixes have not had the million schedules that a change to recovery needs. No sweep found the [aggregators' losses](../../bugs/recovery/an-aggregator-that-heard-only-itself.md), which only stories show.

The nine seeds that [older sweeps](a-million-schedules.md) left untraced are all refusals. Each still fails at its commit, and passes with the last code above, where its schedule may be another. Their causes remain untraced.

## After those

| commit | first seed | flags | schedules | failed |
| --- | --- | --- | --- | --- |
| 1b9f34ae, with f6b1dbda | 171000000 | | 4,000 | 2 |
| 7cf5fa98 | 200000000 | `-promised` | 80,285 | 2 |

All four fail in the same way at 60699963, and are **open**.

| failure | seeds | what is known |
| --- | --- | --- |
| a needless miss of a filled row | 200058894 | With `evict`, an expiry that found nothing cancelled another region's fill, as above. |
| needless `STALE` for a bulk fill | 200071774, 171003134 | In the first, [a tombstone was dated](../../bugs/writes/needless-stale-for-bulk-fills.md) 18 ms after the key's last change. In the second, two regions had filled the key 300 ms before; that the cause is the same is only inferred. |
| needless `LOST` after a restart from whole disks | 171000385 | A forged write claimed a time in a region's outage. A reader there was lifted past that to the watermark, and every node stopped 4 ms later, before any journal showed that time. `TestAReaderOfAClaimedTimeOutlivesARestart` shows it in 20 of 20 timings, with writes taken throughout a cut, which the seed does not need. The seed passes if the read journals the watermark. But reads that run side by side may change nothing, so that trial was taken out. |
