# A joined token from just after a backup read stale

- About: dropped times that no replica saw
- State: fixed
- Commit: 707fefad
- Test: `TestAJoinHidesNoWriteFromJustAfterABackup`

**Found by** an independent test of restores, by a model, in what [the check of joined tokens](a-lost-history-and-a-further-restart.md#joined-tokens) had left.

**How it showed.** A session wrote 455 over 399, a tenth of a second after every directory was copied. The copies were restored, and the cluster was later restarted. That token got `LOST` alone, but 399 when joined with a sound one.

**Cause.** Only the entry server checked the tokens that a merge drops. It passes any time under the restart's ceiling, which leads the disks by up to 400 ms. Replicas refuse those times, and never saw them.

**Fix.** A request carries the dropped times, one vector for each restart, and replicas judge them with the token's own. `WP.MERGE` of such a text makes a read, so that a replica sees it before the parts are gone.

| option | verdict |
| --- | --- |
| Judge by the entry server's own replicas | It may have none, or none that is active. |
| Make a read with each part first | It would hold up the whole connection, just when a restart has made such tokens common and reads slow. |

**Test.** `TestAJoinHidesNoWriteFromJustAfterABackup`. The simulator's joined tokens now carry those times too.

**Cost.** One byte in each request between nodes. Such a `WP.MERGE` can be refused as a read can. A text with dropped times from over 32 restarts gets `BADTOKEN`. No stored format changes.
