# A lost history, after a further restart

- About: a stale read after a restore and a restart
- State: fixed
- Commit: 76aa31e9
- Test: `TestASessionOfALostHistoryStaysLostThroughFurtherRestarts`, `TestALostHistoryThatLeadsTheClocksGetsLost`, `TestALostHistoryIsRefusedWhenJoinedAfterFurtherRestarts`

**Found by** reading, for a limit that [was known of merges](../../decisions/restarts/backups.md#what-is-not-told), and shown by a story in the simulator.

**How it showed.** One group was restored, and that was found out. A session whose write it had destroyed rightly got `LOST` there. The session read another shard, the cluster was restarted, and it read that shard again. Then it was shown the value that it had replaced, and its writes were taken. No merge was needed.

## The cause

A loss that hides nothing refuses only tokens with a time between the two histories. A token keeps its old times apart across one restart, and the next put later ones in their place.

## The fix

A session from before such a loss, whose kept times are from after it, can no longer show that it had none of the destroyed ones. It gets `LOST` from the shard, and for its writes anywhere. That holds after a merge too, which keeps the later times and the older era.

**A wrong guess:** that any later restart would do for reads. A refounding from torn disks names one itself, so sessions that had begun behind the cut got `LOST` on healing. For reads only a restart after the loss counts.

## A history that leads the clocks

If the clocks were also set back, a token of the lost history got `BADTOKEN`, or `TRYAGAIN` until they had caught up. It names a restart that nobody knows, or a time that nobody gave before the next one. So it now gets `LOST` once every node has spoken since the last restart.

## Joined tokens

A restore of every disk leaves no record of a loss, so only the token's own times give it away. A merge with a session that has lived through two later restarts replaces them. But servers get most tokens joined, and merge them themselves. They now also check each part whose times the merge has dropped (`token.Dropped`).

The Go client merges by itself, which [has a fix of its own](a-merge-in-the-go-client.md).

## Tests

`TestASessionOfALostHistoryStaysLostThroughFurtherRestarts`, `TestALostHistoryThatLeadsTheClocksGetsLost` and, on real processes, `TestALostHistoryIsRefusedWhenJoinedAfterFurtherRestarts`.

## Cost

A sound session that outlives both such a loss and a later restart gets `LOST`, as it would at once after a loss that hides values. A joined text is parsed twice if it has lived through two restarts. No format changes.
