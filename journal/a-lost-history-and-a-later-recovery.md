# A later recovery let a lost history through

**Found by** an independent test of restores, by a model.

**How it showed.** Every disk of two regions was restored, and a session whose write that destroyed got `LOST`. Later one region lost its disks and was recovered, with nothing hidden. The same token then read the value that it had replaced.

**Cause.** After a loss, the entry server left every older token to the replicas, since the loss may have taken the record of its times. But replicas that begin again have forgotten the restore's outage, and their loss covers only later times.

**Fix.** The entry server still judges a time that lies before an earlier restart: one that came over a second ahead of the last before the loss.

**What is left.** A second test found that a write 0.03 to 0.1 s after the backup still reads stale, since the ceiling that the entry server goes by leads the disks. `TestAWriteLostJustAfterABackupStaysLostAfterALaterRecovery` is expected to fail. One attempt had `inLoss` refuse every time from before a restart that the recovered watermark has passed. It changed nothing: it left out losses with an `Until`, and went by `Request.Before`, which is empty until a token has crossed. By reading, a token also passes if the restore's restart was that last one or within a second of it, or if clocks were set back so that the token's times lie after it.

**Test.** `TestALostHistoryStaysLostAfterALaterRecovery`.

**Cost.** None in speed or format. Such a token was refused before the loss too.
