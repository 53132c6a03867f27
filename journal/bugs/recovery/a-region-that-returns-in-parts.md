# A region that returned in parts had others refuse their sessions

- About: a cut that rested in an outage
- State: fixed
- Commit: 6df116be
- Test: `TestASessionThatBeganAfterARestoreIsServed`, `TestTheCutWaitsBeforeAnOutageOnlyWhileItWouldRestThere`

**Found by** a model, with a story in the simulator that looked for [a refused read](../../decisions/checking/final-check.md#one-plain-read-after-another-regions-restart). That read may have had this cause.

**How it showed.** A region's six nodes were killed, three of them 200 ms before the others. The first three were started again. In another region, 18 of 40 new sessions got `TRYAGAIN` for their second read, until the rest were back. With the other three started first, none did.

**Cause.** The cut for the dead region rested where its first groups had stopped. Once those were back, it moved on to where the others had stopped. That time lies in the first groups' outage, and only the nodes that were still down could explain it. So every session took on a time that some shards refuse.

**Fix.** Nodes report the refused times that lie beyond the cut, and the cut stays before any in which it would rest (`cut/outages.go`). That is where it was while the whole region was down. No replica refuses less than before. Six runs then had no refusal.

| tried first | outcome |
| --- | --- |
| Report the outage as a gap | It cured the story. But gaps of all regions are merged, so a compacted backlog of a third would wait for the dead nodes too. |
| Let each region decide alone | A third region that was not told of the outage entered it, and its writes then stayed hidden in the one that waited. So replicas tell their counterparts where the cut stands still, and no region waits before an outage that another has entered. |

That third region is told too, now that [refusals come with the watermark](a-watermark-without-its-refusals.md).

**What stays.** By reading, a cut that had passed the first groups before they returned, as for lack of room, still rests in their outage. An independent test of this fix, by a model, found an order of returns that still gets second reads refused, as it did before. It also found that [a third region's writes can stay hidden](a-gap-that-hid-a-third-region.md) for longer now.

**Tests.** `sim/partreturn_test.go`, where `TestASessionThatBeganAfterARestoreIsServed` had been expected to fail, and `TestTheCutWaitsBeforeAnOutageOnlyWhileItWouldRestThere`.

**Cost.** The last writes of the groups that are still down show in other regions only once one of their nodes is back. Two messages between nodes have an optional field. No stored format changes.
