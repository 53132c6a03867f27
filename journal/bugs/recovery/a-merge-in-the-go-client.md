# A merge in the Go client hid a lost history

- About: a merge that hid a lost history
- State: fixed
- Commit: 280e2594
- Test: `TestASetShowsALostHistoryJustIfOneOfItsTokensDoes`, `TestAMergeWithAnOldTokenFitsWithThreeRegions`, `TestARemnantKeepsTheTimeOfEveryRegion`

**Found by** reading, as what [the servers' fix](a-lost-history-and-a-further-restart.md#joined-tokens) left, and shown by a story in the simulator.

**How it showed.** Every disk was restored, and the cluster was later restarted. The Go client merged a token of the lost history with a sound one, and the session read the value that it had replaced. Reading found the same mistake in servers, which merge the tokens of *other* clusters unchecked. That could hit any client with several clusters.

## The cause

A token keeps its times apart across one restart. A merge that spans two drops the older ones, and only those give the lost history away.

## The fix

`token.Set`, which both use, leaves a remnant of each dropped token joined to the merge. That is an ordinary token with the names of its restarts and each region's time under them, which is all that a history is judged by. A server of its cluster checks it like any dropped part, and replies without it.

The merge lists fewer recent writes if that keeps the whole within 171 characters.

**A wrong guess:** that the latest time would do for all regions, which fitted with six. But [replicas judge each region's](a-joined-token-from-just-after-a-backup.md), so a later sound time could hide a lost one.

## Tests

`TestASetShowsALostHistoryJustIfOneOfItsTokensDoes`, `TestAMergeWithAnOldTokenFitsWithThreeRegions`, `TestARemnantKeepsTheTimeOfEveryRegion`, `TestAMergeHidesNoLostHistory`, which was expected to fail, and on real processes `TestALostHistoryIsRefusedWhenJoinedAfterFurtherRestarts`.

## Cost

Between such a merge and the session's next call, its export is several tokens, as in Node.js and Python after any merge. In the test they fit in 171 characters with up to three regions. With four they took up to 209, and with six 257. Tokens from several old restarts take more. No format changes.

A gateway that makes no cache call [never shed them](../clients/a-gateways-token-grew.md).
