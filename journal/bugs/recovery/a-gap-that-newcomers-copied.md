# Replicas that were replaced after a broken healing lost their shard

- About: moves and rebuilds before a retirement emptied a survivor's shard
- State: replaced in part by [a-retirement-waits-for-the-operator](../../decisions/membership/a-retirement-waits-for-the-operator.md)
- Commit: 6df116be
- Test: `TestASurvivorKeepsItsValuesAfterABrokenHealing`, `TestDisksThatAreLostInTurnAsARegionDiesLoseNoValue`, `TestDisksThatAreLostBeforeARegionsSilenceIsNoticedLoseNoValue`

The simulator found this, with seed 153025017 at 2e0d7718. A region was retired as gone, and a shard of the survivor then hid all its values, with the survivor's own acknowledged writes. Older sessions got `LOST`, and new ones a miss. It was not shown on real processes.

## Cause

Two replicas of each group are whole at the regional cut. The third is often a little behind when a partition begins, so its backlog opens [a gap around the cut](../../decisions/repair/gaps-below-the-cut.md). If the other region dies before every shard has its backlog, the cut stays there, and the retirement ends that region's history there. The third replica then fills its gap from a peer.

A newcomer took either peer for its source, by the shard's number. From the third it got the gap. So two moves or rebuilds, with no further fault, could leave no replica that was whole at the final time, and the shard recorded a loss.

## Fix

A replica that leaves even new sessions' reads to a peer says so in its answers. A newcomer then catches up from the other.

`TestASurvivorKeepsItsValuesAfterABrokenHealing` failed in 9 of 9 timings without that.

## With no gap

In seed 163000862 with `-scopes`, at 60699963 too, a region died, and one of the two replicas that held its last moments lost its disk. That was rebuilt from the third, which had yet to fetch them. The other lost its disk 100 ms later, and the shard again recorded a loss.

An answer now also says which regions its sender no longer hears, and a newcomer prefers the peer that has more of those. `TestDisksThatAreLostInTurnAsARegionDiesLoseNoValue` failed in 6 of 6 timings without that.

## Cost

Two fields in the peer protocol. While one peer is behind, newcomers do not spread their copies over both.

## Wrong guesses

- Our first story replaced all three replicas, which happened to leave one whole. It failed for [another cause](an-aggregator-that-heard-only-itself.md).
- We had a newcomer copy when it was sent a compacted log. No story needed that then, so it was taken out. The second one below has not been tried with it.
- We took that case to need logs that reach back to the other region's first write. But an empty newcomer has no epoch, and so always copies. No story with moves or empty disks showed it.

## Open

Both emptied the shard. [A later rule](../../decisions/membership/a-retirement-waits-for-the-operator.md) fixed the second, and makes the first wait for the operator.

- **A newcomer chooses before its peer has noticed the silence**, which takes 120 ms. `TestDisksThatAreLostBeforeARegionsSilenceIsNoticedLoseNoValue` shows it in 16 of 20 timings. A like story passed in 6 of 6 with the first disk lost 50 ms later.
- **A replica that is restored from a backup is sent a whole peer's compacted log**, and needs no copy. It opens its gap where its backup ends, which is before the cut. `TestReplicasThatCatchUpFromACompactedLogLoseNoValue` shows it in 20 of 20 timings. A third region is cut off there, which keeps the logs long, and all three replicas are restored in turn. It passed with two restored, and when the third region was itself whole at the cut.

## On real processes

An independent test of these fixes, by a model, lost two disks in turn and then retired the other region. Before them, the survivor lost 39 to 54 of 200 of its own values, in 3 of 3 runs. With them it lost none, in 3 of 3.

That test also found a cost. A newcomer never leaves a whole peer that answers and delivers nothing, while the other is short at the cut. With relays, and large packets dropped on the direct link to that peer, it was not ready after 40 s, and was once the link was mended. It used to turn to the short one within 8 s. That stays, since such a copy is what lost the values.

## One rule in place of the choice

Both fixes above only chose a source, by what a peer had noticed: that a region was silent, or that its neighbour was whole. A newcomer that chose in the 120 ms before that still started from the lesser peer, since its goal was the lower of their watermarks.

The cut may have rested on the newcomer's last incarnation. So its goal is now the higher watermark, and it copies from any peer that can narrow a gap which the floor has yet to pass. The choice of source only saves a second copy, and answers carry the gap in place of the two findings. `TestDisksThatAreLostBeforeARegionsSilenceIsNoticedLoseNoValue` used to end in a wait for `--accept-loss`, and now keeps every value in 10 of 10 timings.
