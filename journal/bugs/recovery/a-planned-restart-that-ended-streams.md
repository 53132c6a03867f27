# A planned restart ended every stream

- About: `LOST` after `restart --together`
- State: fixed
- Commit: f265a185
- Test: `TestAMarkOutlastsARestartOfAllNodesTogether`, `TestAPlannedRestartHidesNoRestoreFromAMark`

**Found by** an independent model that checked a record of requests on real processes.

**How it showed.** After `waypoint restart --together`, `WP.SYNC` of any older mark got `LOST`, which cannot be retried. Nothing was lost.

**Cause.** Two replicas that resume with no running witness announce a restart from disks, since either disk may be a backup. [A mark cannot outlive one](../../decisions/protocol/a-barrier-for-streams.md#losses). Replicas that had kept their memory did the same.

**Fix.** A replica that was active when it stopped, and has kept its memory since, says so in its answers. If its partner has too, or is active, the pair has only been paused, and announces nothing. Memory that was filled from a journal, and kept before its replica became active, does not count. The audit runs as before.

| other option | why not |
| --- | --- |
| Also trust journals that were closed cleanly, or are provably current | A stopped node's machine can be put back with its memory, and its journal then [passes for current](../../decisions/restarts/copied-journals.md#copies-from-the-same-run). Only the restart's name protects tokens and marks there. |
| Announce the restart, and mark its name as harmless | Groups share a name, so one that was restored would have to spread and journal a correction first. |

**Cost.** One flag between peers. Tokens no longer grow at such a restart.

**Tests.** `TestAMarkOutlastsARestartOfAllNodesTogether` fails without the fix, and the finder's script passes with it. `TestAPlannedRestartHidesNoRestoreFromAMark` guards the other side. On nine real processes, a mark outlasted five such restarts, and 20 sessions that hopped between regions meanwhile made 6,518 reads with none wrong and no `LOST`.

**What is left.** A mark still ends when two nodes of a group replay their journals together: after a stop or a kill of both, an upgrade with `--together`, or a restart that could not keep the memory.
