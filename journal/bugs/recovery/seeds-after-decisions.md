# Seven failing seeds of 2ca5181a

- About: seven failing schedules, traced
- State: open: a needless loss and a refusal
- Commit: 238c7935
- Test: `TestAnOutsiderServesAfterItsBacklogThoughAScopeIsParted`, `TestAScopeThatWasPartedFromALostRegionKeepsItsValuesAfterAnOutsidersBacklog`, `TestASessionThatOvertakesItsWritesIsNotRefused`

**Found by** the simulator. Each was traced at that commit.

| seed | verdict | cause |
| --- | --- | --- |
| 42021766 `-scopes` | a used key was taken for unused | [A real bug](../rows/rows-after-a-lost-region.md), fixed. |
| 77007706 `-scopes` | a wrong error | [A real bug](a-scope-in-an-unknown-region.md), fixed. |
| 42072947 `-scopes` | a needless loss | A real bug, still open; see below. |
| 42084648 | a needless refusal | A real bug, still open; see below. |
| 77004545 | a wrong deadline | The oracle. |
| 77002867 `-decisions` | a needless `LOST` | The oracle. |
| 77008922 `-decisions` | a needless refusal | The oracle. |

## The oracle's three

With these changes, each seed passes at 2ca5181a. None was kept, since each also excused other answers, so such schedules can still fail.

- **77004545.** A change of TTL holds for a fill's [twin](../../decisions/storage/a-ttl-change-beside-a-fill.md), which is a fill whose miss did not see the first. The oracle took a miss to have seen everything up to its session's latest write. But a token lists such a write so that reads need not wait for its time. The change went by the token's cut, except for fills in the session's own past.
- **77002867.** A read met the mark of an open atomic write, whose commit record was on a shard that had given up its values. The session might have depended on that record, so `LOST` was right. The change allowed it for keys of any atomic write with its record there.
- **77008922.** A token named a restart that only a lost region knew of. It gets `TRYAGAIN` until every node has spoken, and then `LOST`. All nodes had just restarted, and the oracle gave them a second. The change gave that refusal the 4 s more that the same roll has after a restore.

## A floor that stepped over a gap

In 42072947 a scope's two regions were parted, and one was then lost. An outside region [holds its floor back](a-scopes-dead-region.md) to what the survivor has. But it had caught up on the lost region by a backlog, which leaves out replaced versions, and a floor may not rest inside such a gap. So the floor stepped to the gap's end, past what the scope had. The final time had to cover that, and the scope dropped its values.

**Tried:** holding that region's floor at the gap's start. It cured the story, and passed 1,500 schedules with scopes. But one gap spans the backlogs of all regions, and the floor for the scope's other region went on into it. Every session of the outside region was then refused its second read, on any shard, for as long as the scope was parted. That takes one fault fewer than the loss, so the change was dropped. `TestAnOutsiderServesAfterItsBacklogThoughAScopeIsParted` fails with it. Holding every region's floor would stop the outsider from showing any other's new writes for as long, and was not built.

`TestAScopeThatWasPartedFromALostRegionKeepsItsValuesAfterAnOutsidersBacklog` is expected to fail.

## A write that overtakes its past

In 42084648 a session went from C to B by way of A in 9 ms, while C's writes took 110 ms. A write waits longer than a read only if its past has reached its node. A node with no replica cannot see that, and refused after 88 ms. A retry works. No fix was tried. `TestASessionThatOvertakesItsWritesIsNotRefused` is expected to fail.

## A sweep of a19eb0d5

6,000 schedules from seed 91000000 were run in each of four ways: plain, with scopes, with decisions, and with both. Two failed.

- **91004670, with both: "diverged".** One region evicted the key, on nodes that evict and were short of memory. That miss is allowed. Decisions had filled the node, and the oracle knew only of its own floods. It now takes a node's evictions for one if that node's journal is also over an eighth of its memory.
- **91002998, with scopes: a wrong error.** A node that was cut off had an old table of scopes, and told an atomic write with `ERR` that its keys were in different scopes. It should have said `TRYAGAIN`. [It is fixed](an-error-from-an-old-table.md).

Seed 88500509 with decisions failed at f11cfbd8. Two messages crossed one hold, and the hold was erased.

## A sweep with the narrower oracle

About 20,000 schedules were run just before c93ea9b3, 2,470 of them disasters with decisions. Two failed, both with decisions, and both also fail at dfa2cb89. Neither was traced to its end, and later commits give those seeds other schedules.

- **8712: a needless refusal.** A region was restored behind a cut, had three blackouts, and was given up. A read was refused 0.6 s after that.
- **13856: an ID was decided twice.** The only region lost its data, and came back with clocks that were 5 s slow. The known issues have that case.

## A sweep of 4776dc37

8,000 schedules from seed 210000000 were run in each of the four ways. Eight failed, and none was traced to its end.

| seeds | flags | verdict |
| --- | --- | --- |
| 210000804 | `-decisions` | Not linearizable. A delete from another region erased a hold that was granted after it, and the hold was granted again. |
| 210003616, 210007742 | both | Not linearizable. |
| 210007155 | `-scopes` | A row has the deadline that its twin was given. That looks like one of [the oracle's three](#the-oracles-three). |
| 210003529 | `-scopes`, and both | A plain `DEL` is refused needlessly. |
| 210002556, 210003870 | both | The same. |

The first three are [fixed](../decisions/crossings-that-were-forgotten.md). Seed 210007155 is the oracle's mistake of 77004545 again. The second fill's miss had a cut from before the first fill, and only its session's latest write was later. So the two were twins, and the change of TTL held for both.
