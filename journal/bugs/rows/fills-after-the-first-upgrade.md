# Replicas disagreed on fills after an upgrade from 4eca8de

- About: replicas that disagreed after 4eca8de
- State: fixed
- Commit: 90f24d2a
- Test: `TestReplicasAgreeOnAFillAfterAnUpgrade`, `TestReplicasAgreeOnAFillAfterAnUpgradeThatRefoundsAGroup`

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** Under 4eca8de, one replica got 300 keys in settled form, by a rebuild or a compaction. After the upgrade a session deleted each key and filled it there. That replica gave the fills, and its two peers gave misses for good.

**Cause.** The first release's settled records have no dots, but its logged entries get them as they are replayed. A miss at the first kind of replica had not seen the dot, so the others took the old write for a rival.

**Fix.** While a group's logs go back to the first release, a miss that soon follows a restart counts as having seen every dot from before that restart, as far as its view reaches. The fill carries that, so all replicas judge it alike. Copies bring the logs' lineages, so a replica that is rebuilt after the upgrade does the same.

**A wrong guess.** Dropping the dots of the old entries evens the replicas out too, but the first release's own fills are judged by those dots, and a spoilt one would have come back. Raising every fill's floor to the last restart would rest on clocks in clusters that never ran that release.

**What is left.** A group that is refounded by the upgrade starts new logs, and no longer knows. Fills that an earlier upgrade has already split stay so until their keys are written.

**Test.** `TestReplicasAgreeOnAFillAfterAnUpgrade`.

**Cost.** In such a cluster, for a minute after a restart, tickets and fills have a dot for every log, and a group's rows come from the primary.

**A refounded group.** We could not make its replicas disagree in the simulator, with one or both of two regions refounded and the settled record at various replicas. `TestReplicasAgreeOnAFillAfterAnUpgradeThatRefoundsAGroup` keeps two of those stories. Nor did they disagree on real processes. There 4eca8de's nodes were killed, lost their shared memory, and were refounded with `--only-killed`. Whichever of the three had the settled records, all gave 300 of 300 fills.
