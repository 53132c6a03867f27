# Writes that were hidden after a failover

**Found by** an independent test of membership and recovery, by a model.

**How it showed.** A scope was kept in us-west and eu-west. eu-west died, and its sessions went on in us-east, with keys outside the scope. Those of its last 25 ms got `OK` for writes that no new session saw, and that the retirement dropped. If a plain read had shown one, the retirement emptied the scope instead.

## The cause

us-east [holds its floor back](a-scopes-dead-region.md) to what us-west has of eu-west, and admitted writes by its cut. When eu-west dies, the floor stays behind for good.

## The fix

Once a region is late, the writes of sessions that have been there are admitted by the floor. The others get `TRYAGAIN`, as those just after them always did, and `LOST` if the region is retired. If the scope was idle, the floor catches up and nobody is refused.

The test is `TestAWriteAfterAFailoverIsRefusedOrShownAndKept`.

## What stays

A write that comes before the silence is noticed, 30 ms or more after the last message, is still taken. Two stories in `sim/open_test.go` show both outcomes.

| option, by reasoning | why not |
| --- | --- |
| Always wait for the floor | It trails by the way round through the scope's other region, which can be longer than a write waits. A healthy cluster would refuse visitors. |
| Wait until the region has been heard some time past the token | That time is the difference of two latencies, so the wait is about as long. |
| End the history at the floor, whatever was read | The scope would stay whole, but a session that never left its region could get `LOST`. |
