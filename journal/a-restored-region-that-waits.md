# A restored region that waits has another refuse its sessions

**Found by** an independent test of restores, by a model. It is in 7bc46f7 too.

**How it shows.** A region's disks are rolled back, and it starts behind a cut. A node of a third region is down when that heals, so the restored groups wait, as `awaits nodes`. In the sound region, every new session then gets `TRYAGAIN` from its second call on, until that node is back. `waypoint token` says that such a token gets `LOST`.

**Cause, by reading.** The restored group tells the other regions of its outage just before it learns of the fork, and then says no more. Their cut for it rests inside that outage, so each token takes on a time that they refuse.

**Fix.** None has been tried. Since [those times are journalled](a-lost-history-and-a-later-recovery.md#a-write-just-after-the-backup), a restart of the sound region no longer ends it.

**Test.** `TestARegionServesWhileARestoredOneAwaitsNodes` is expected to fail.
