# Writes that were hidden after a failover

- About: writes that were hidden after a failover
- State: open
- Commit: 9ba7e538
- Test: `TestWhatDependsOnAGoneRegionIsNeverShown`

**Found by** an independent test of membership and recovery, by a model.

**How it showed.** A scope was kept in us-west and eu-west. eu-west died, and its sessions went on in us-east, with keys outside the scope. Those of its last 25 ms got `OK` for writes that no new session saw, and that the retirement dropped. If a plain read had shown one, the retirement emptied the scope instead.

## The cause

A write began once some replica in reach had its past. But it is shown only once the floor has that, and a dead region's history ends at the floor. A scope widens the gap between the two, since regions outside it [hold their floor back](a-scopes-dead-region.md).

**A wrong guess:** that this took a scope. With none, it is enough that one group of the dying region stops before another. A far write did not wait for its past at all, which is also why a listing of a scope could miss it.

## The fix

A write is logged only once its past is within the floor of the region that logs it. There is no timer in that: a silence only makes the refusal come sooner.

- A write with an ID waits at its entry server, so a refusal can say that nothing was written.
- A far write waits at its replica, whose floor is the one that counts. So does a write without an ID, which gets its version first, so that the wait cannot make it undo a later write.
- A write whose past has not even reached the node is refused after 88 ms, as before. One that only awaits the floor gets up to 500 ms while that rises, since it may go round through a scope's other region. The wait does not count as overload.

Every write of a region can now be shown to its plain reads and listings at once. So these went: the poll for the cut, far reads that insisted, the listing's look ahead, and both special cases for a silent region. No plain read relies on [one replica](viewed-too-far.md) any more.

| earlier attempt or option | why not |
| --- | --- |
| Go by the floor once a region is late | This was the first fix. Writes of the 30 ms before that were still taken, and all of them while only the scope's own link was cut. |
| Apply the rule only to regions of a scope | It leaves the case with no scope. |
| End the history at the floor, whatever was read | The scope would stay whole, but a session that never left its region could get `LOST`. |

## Tests

`internal/lab/sim/dyingregion_test.go` has the stories: inside and outside the scope, far and plain writes, a count, and the case with no scope. All but the one of a healthy scope fail without the fix. Random schedules now owe a plain read every acknowledged write, and keep one that a surviving region acknowledged through a retirement. `TestWhatDependsOnAGoneRegionIsNeverShown` used to demand `OK` for such a write, and now demands that it gets none. Half of the schedules still switch the rule off, since old journals have such entries. Of those in which a region of three dies with no other fault, 14 of 400 failed before the fix, and none of 1,200 after it.

On real processes, with 400 sessions a run hopping out of eu-west until it was cut off and retired, the old code lost a write that us-west had taken. In 17 runs of the new, the three writes that went were far ones that eu-west itself had taken.

## Cost

A session's first write after a move waits longer, and so does one after a far call. In the simulator, for sessions that write as soon as their token can have come:

| mean, and the longest of 50 | before | after |
| --- | --- | --- |
| No scope | 10 ms, 16 ms | 32 ms, 39 ms |
| Leaving a scope's region, with a way round of 100 ms in place of 5 | 10 ms, 17 ms | 132 ms, 146 ms |

A write that would have stayed hidden now gets `TRYAGAIN`. That includes far writes while a backlog or a cut keeps their past from the scope's region. The peer protocol loses the poll's fields. No stored format changes.
