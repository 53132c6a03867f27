# A writer whose write went with a retired region

- About: a writer whose write went with its region
- State: fixed
- Commit: 5d350b75
- Test: `TestAWriteThatARetirementLosesEndsItsWritersSession`

**Found by** reading, after [the same fault](writers-after-a-loss.md) in a destroyed group.

**How it showed.** In a story, a session wrote a scope's key that never left its region. That region was retired, and the scope's shard recorded a loss. The session's time was within the region's history, so every other shard went on taking its writes.

## The cause

A replica that gave up a retired region's writes told no other shard.

## The fix

It announces those times, as a refounded group does. They have no end, which marks them as a retirement's. Only sessions that have been in that region are refused for them, since no surviving replica ever had the writes.

**Not chosen:** refusing every older session, as after a refounding. Every floor ends among those times, so one lagging scope would have ended every session of the cluster.

The test is `TestAWriteThatARetirementLosesEndsItsWritersSession`.

## Cost

A write's request has one more byte. A session that was in the region and has since read anything gets `LOST` at its next write, if any shard lost writes with that region. One that only read a dependent elsewhere is not told, and gets a miss as a new session does.
