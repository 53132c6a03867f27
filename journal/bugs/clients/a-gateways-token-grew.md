# A gateway's token grew with each restart

- About: remnants that nothing removed
- State: fixed in part
- Commit: cadc0807
- Test: `TestAGatewaysTokenDoesNotGrowWithRestarts`, `TestACallersTokenDoesNotGrowWithRestarts`, `TestACachesCopyOfAResponseHidesNoLostHistory`

**Found by** an independent test of the clients, by a model. No release had it.

**How it showed.** Behind a Go gateway that made no cache call, an active browser's token grew by 55 characters with each restart of the cluster. After 33 it got `BADTOKEN`.

**Cause.** A merge across two restarts [keeps a remnant](../recovery/a-merge-in-the-go-client.md) for a server to judge. Only a cache call's reply removed it, and only if no other branch had changed the session meanwhile.

**Fix.** A reply sheds the remnants whose very times were in the request, and which it has left behind. A cache's copy of another's response must not do that, nor a released client's, which drops them unjudged. So a Go request has a hash of its token in `waypoint-sender`, which the three middlewares already send back. A gRPC server puts that hash in its trailer.

**Tests.** `TestAGatewaysTokenDoesNotGrowWithRestarts`, `TestACallersTokenDoesNotGrowWithRestarts`, `TestACachesCopyOfAResponseHidesNoLostHistory` and `TestSheddingHidesNothingThatNoServerHasSeen`.

**Cost.** About 30 bytes and a hash in each request and response; not measured. No format changes. A service without our middleware must send the header back, or its Go callers shed nothing until their own next call.

## What no merge can do

Until a server has seen it, a merge across two restarts is still several tokens, joined, each within 128 bytes. It cannot be one.

After a restore of every disk, nothing but a token's own times tells the lost history from a sound one, and each region's is judged by itself. Which restart was a restore, and where its disks ended, is unknown to the client. So a merge of tokens from n restarts must keep n times for each region, and no fixed size holds those. It must do one of three things.

| option | verdict |
| --- | --- |
| Drop times, as 7bc46f7 did | A session of a lost history reads what it had replaced. |
| Widen them to a range, or mark the token for `LOST` | Sound sessions end for good. The range of one that was active while a single region restarted spans that outage, and with six regions any such merge would be marked. |
| Stay joined until the next call, as Node.js and Python do after every merge | Kept. `TestAMergeWithAnOldTokenFitsWithSixRegions` is expected to fail. |
