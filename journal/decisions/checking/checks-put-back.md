# Checks that were put back

- About: four loosened checks, planned restarts in the simulator, and its speed
- State: current
- Commit: 76525a96
- Test: `TestAFullShardRefusesToCacheAnAbsenceButIsToldOfIt`, `TestAMissNamesTheSecondHighestWriteHoweverManyCopiesFollowIt`

Four checks had been loosened to let new features in, and four seeds still failed. Each was looked at again.

| check | what was found | now |
| --- | --- | --- |
| The join's law let a freed fill be a miss in some orders. | No design avoids that miss, but the exception was wider than its reason. | [Narrowed, with a proof](../storage/a-ttl-change-beside-a-fill.md#a-row-that-nobody-has). |
| The oracle told a fill's twins by real time. | It blamed a right answer in seed 33015619, and excused any fill that was issued before the change ended. | [It goes by the miss's cut](../storage/a-ttl-change-beside-a-fill.md#tests). |
| Half of the random crashes had become planned restarts. | Those replay no journal. | All are crashes again, and restarts come on top. |
| A cached absence could get `OOM` or `BUSY`. | The manual gives it the rules of any fill, and it takes room. One that is not cached is still never excused. | Unchanged. `TestAFullShardRefusesToCacheAnAbsenceButIsToldOfIt` has both. |

Seeds 33011921 and 12977 were [a real hang](../../bugs/writes/a-write-that-was-held-for-ever.md).

## Crashes and restarts

A new kind of fault in the list would have made every other kind rarer. So half of the crashes are followed, some time later, by a planned restart of the same machines. A crash that meets such a restart takes its memory.

| seeds 1 to 1500 | faults called crashes | starts that kept the memory |
| --- | --- | --- |
| no planned restarts | 4,560 | 0 |
| in place of crashes | 4,497 | 2,050 of those |
| on top | 4,621 | 1,147 more |

## A restore that was found out late

Seed 108429 of `-decisions`, at ed292336, got `TRYAGAIN` after the cluster should have recovered. A region had been restored behind a cut, and the operator had ended its wait. When the cut healed, it learnt of writes that depend on times which it lacks. Such a group answers nothing until every node has spoken, and one node was paused until the run healed. The roll then took 1.25 s, and the group was founded again.

The simulator had allowed a second for that, and then taken nodes that looked ready for recovered. The product did as designed: it expects a roll to take about 1.5 s. The run now waits longer only while such a group awaits the roll, up to the 4 s that any verdict on a restore may take.

## The simulator's speed

Its profile is flat: no function of the project takes 3% of the time, and allocation takes 15%. One reader that was made for each batch was 19% of the bytes allocated, and is now kept. Nothing else was cheap to gain. A schedule takes 0.1 to 0.2 s of one core.

## A region that died as a group was founded

Seed 40204357 of `-decisions` fails with "needless loss", at 059b89e3 too. One group of a new cluster took 1.3 s to be founded, so the regional cut counted it as out, and passed it by 42 ms. The other region was lost 41 ms after that, before the group's first request for its writes could be answered. So the shard lacked that region's last moments, and waited. It dropped its values when the simulated operator accepted the loss.

That is the limit for a region that is lost while a group is out, and no answer was wrong. The check expects no such loss, since the run had no other fault. We left it as strict as it was.

## A miss that named the wrong write

In seed 40216954 of `-scopes`, at d59df9d8, one replica showed a fill a second after the healing, and two gave a miss. A miss names its key's two highest writes, so that their late copies cancel no fill. It looked for them only in each log's last two entries, and here those were copies. So it named a lower write, of which one more copy came. A lookup excused that by its name. A settled record has no name for it, and cancelled the fill. The third replica had yet to settle it. No row was stale.

The miss now walks back for as long as a higher write may lie behind. `TestAMissNamesTheSecondHighestWriteHoweverManyCopiesFollowIt` fails without that.

## An unused key whose write awaits its past

Seed 42021766 of `-scopes`, at edc0de55, failed with "A4 takes k9 for unused, after w19". A session wrote in region B, which was lost before the key's shard in A had that write. The session then made w19 in A. The run had the simulator's switch `OverlookCuts`, so A acknowledged w19 without its past: it needs B's time 1071723, and the shard had 1058326. No read may show such a write, so `WP.LOAD ... UNUSED` found no history and gave a ticket.

That ticket has not seen the write, so its row should lose if the write ever becomes visible, as it does to a write from behind a cut. That is reasoning alone: a story that was meant to show it had its row skipped instead. The check of plain reads allows for such writes under that switch. The check of unused keys makes a plain read too, but did not.
