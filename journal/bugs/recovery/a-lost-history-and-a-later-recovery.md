# A later recovery let a lost history through

- About: a token that nobody judged
- State: open
- Commit: 0b4400f3
- Test: `TestALostHistoryStaysLostAfterALaterRecovery`, `TestARetiredRegionsLastOutageLiftsNoEarlierOne`, `TestARestoreThatDestroysNothingLosesNoSession`

**Found by** an independent test of restores, by a model.

**How it showed.** Every disk of two regions was restored, and a session whose write that destroyed got `LOST`. Later one region lost its disks and was recovered, with nothing hidden. The same token then read the value that it had replaced.

**Cause.** After a loss, the entry server left every older token to the replicas, since the loss may have taken the record of its times. But replicas that begin again have forgotten the restore's outage, and their loss covers only later times.

**Fix.** The entry server still judges a time that lies before an earlier restart: one that came over a second ahead of the last before the loss.

**Test.** `TestALostHistoryStaysLostAfterALaterRecovery`.

**Cost.** None in speed or format. Such a token was refused before the loss too.

## A write just after the backup

**Found by** a second such test. A write 0.03 to 0.1 s after the backup still read stale, since the ceiling that the entry server goes by leads the disks. Stories in the simulator then showed the same after a loss that followed the restore at once, and with no loss at all: in another region that restarted behind a cut. By reading, a replica that was rebuilt there forgot too, and so did all once the restored region was retired.

**Cause.** Only the restored group's own disks recorded which times it refuses. Other regions held them in memory, and ignored those of a retired region.

**Fix.** Every replica journals what the other regions refuse, and copies carry that. A founder takes its group's outages back from the region that it recovers from (`recallOutages`). A retired region's stay in force, and go with a prefix that changes its scope. We first kept them only for sessions that had been there, and a further independent test showed a reader in another restored region the replaced value. That limit now holds only for an outage that the floor had not passed when the region died. One more test found that such a one lifted the earlier ones too: `TestARetiredRegionsLastOutageLiftsNoEarlierOne`.

| tried first | outcome |
| --- | --- |
| `inLoss` refuses `Request.Before` from before a restart that the recovered watermark has passed | It changed nothing, since that is empty until a token has crossed. |
| A founder refuses all times before that restart, but those at which its region remembers serving | It cured the stories, and gave `LOST` after restores that had destroyed nothing (`TestARestoreThatDestroysNothingLosesNoSession`). |

**A second restore.** The same backup is restored a second time, behind a cut. The new outage then takes in the old one, and the other region's watermark vouches for all of it. We tried letting a watermark vouch for no time before the last restart that it had passed. That cured all 20 timings. But one restore that destroyed nothing then gave `LOST` to a session from before a plain restart (`TestARestoreFromBeforeARestartDestroysNothing`), which is far more common.

[Another fix](a-restored-region-that-waits.md) cured the story: the other region now keeps the old outage apart from the new. `TestALostHistoryStaysLostAfterASecondRestoreBehindACut` passes 40 timings, and so did 72 more with three regions or a healing of one way first. One try on real processes gave `LOST` both before and after. By reading, a group that reports between an audit's vouching and finding the fork could still lift the old outage. No run has shown that.

**Tests.** `sim/laterrecovery_test.go`.

**Cost.** An optional part in the journal's record of a replica's history. Released journals open unchanged. If a region dies during the audit of a restart, sessions that were there with a time that it still doubted get `LOST`.
