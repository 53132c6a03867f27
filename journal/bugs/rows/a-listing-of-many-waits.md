# `KEYS` was refused in an idle cluster

- About: `TRYAGAIN` for `KEYS` in an idle cluster
- State: fixed, but for a starved machine
- Commit: 28017a3e
- Test: `TestAListingWaitsForOnlyOneReportOfItsPeers`, `TestEachListingShowsTheWritesFromBeforeItBegan`

**Found by** a model that ran the scripts of earlier bugs again.

**How it showed.** Three nodes held 512 replicas each, on a busy machine. Nearly every `KEYS` got `TRYAGAIN`, though nothing was written.

**A wrong guess.** We had blamed [dearer ticks](../../measurements/what-the-fixes-of-decisions-cost.md#nodes-with-hundreds-of-replicas). So 51010681 and 92192ddb were run at the same time, on the same four cores. Their idle nodes took 0.38 and 0.40 of a core, and both refused each of ten calls. The earlier figures were from different minutes on a noisy host.

**Cause.** `KEYS` read about 600 pages in turn. Each waited for a fresh report from a peer, behind the heartbeats of all the other replicas, and each had its own 100 ms. One late report ended the call.

| option | verdict |
| --- | --- |
| Ask again for a late page | Pages took about 100 ms each there, so the call would have taken a minute. |
| One `WP.SYNC`, and then pages that do not wait | A token does not cover what a far decision has announced, and the session would depend on every shard. |
| Longer heartbeats for nodes with many replicas | That changes the latency of every write. |
| **One report for each replica, all asked for at the start** | Chosen. |

**Fix.** A `KEYS` gives its pages a random name. A replica remembers which report it asked for when it first saw that name. The call had begun by then, so that report covers all that any of its pages must show. With the first page, the gateway sends the name to every shard. A replica that has not seen the name, or has forgotten it, waits as before.

**What is left.** With twelve busy loops on the nodes' four cores, 7 of 12 calls now succeed, and none did before. The one report can still be late, as for any plain read on such a machine. `SCAN` waits once for each page, since a cursor does not say when its listing began.

**Cost.** Eight bytes in a request for a page, 128 in a replica, and one more request to each shard. A `KEYS` may now leave out more of the writes that are made while it runs.

**Tests.** `TestAListingWaitsForOnlyOneReportOfItsPeers`. `TestEachListingShowsTheWritesFromBeforeItBegan` fails if a replica uses another listing's report.
