# A restored region that waits has another refuse its sessions

- About: refusals in a sound region
- State: fixed
- Commit: 0d6f30e8
- Test: `TestARegionServesWhileARestoredOneAwaitsNodes`, `TestAnOutageIsShortenedOnlyByAWatermarkWithinIt`

**Found by** an independent test of restores, by a model. It is in 7bc46f7 too.

**How it showed.** A region's disks are rolled back, and it starts behind a cut. A node of a third region is down when that heals, so the restored groups wait, as `awaits nodes`. In the sound region, every new session then gets `TRYAGAIN` from its second call on, until that node is back. `waypoint token` says that such a token gets `LOST`.

**Cause.** The restored group tells the other regions of its outage just before it learns of the fork, and then says no more. Their cut for it rests inside that outage, so each token takes on a time that they refuse.

**Fix.** A replica whose watermark for a region rests inside an outage of which it is told takes on only the rest of that outage (`withoutHeld`). It holds the earlier history up to there, and served those times a moment before. The group's audit would have vouched for the same, had it not stopped at the fork. Times that the replica already refused stay so, since they may be of another lost history. Once the watermark has left the outage, the group's word counts in full again.

**Not chosen:** to have a waiting group go on reporting. It may be cut off again just after its first word.

**Tests.** `TestARegionServesWhileARestoredOneAwaitsNodes`, which passes 40 timings, and `TestAnOutageIsShortenedOnlyByAWatermarkWithinIt`. On real processes, the script that showed it got 50 of 50 second reads answered.

**Cost.** None in speed or format.
