# A group that was down hid a third region's writes

- About: hidden writes beside a group that is down
- State: open
- Commit: 6df116be
- Test: `TestAGroupThatIsDownHidesNoThirdRegionsWrites`, `TestOneRegionsPartOfAGapClosesUnlessItEndsInAnothers`, `TestAGapOfAnEarlierReleaseHasOneEndForEveryRegion`

**Found by** an independent test of the regional cut, by a model. It is fixed, but for the case at the end.

**How it shows.** One group of region p is down, and its others take writes. Region q is then cut off for 4 s, or one of its nodes restarts. From then on q shows no new write of the healthy region r: 20 of 20 keys were old, and 7 of their writers' tokens got `TRYAGAIN`. Sessions that leave r cannot write in q. It ends when p is whole or retired. No token reads stale, and nothing is lost.

[Keeping the cut out of an outage](a-region-that-returns-in-parts.md) makes it last longer. With p back in part, the writes stayed hidden in 5 of 6 runs, against 1 of 6 before.

**Cause.** The [compacted backlog](../../decisions/repair/compacted-backlogs.md) of p's live groups opens a gap that ends beyond where its dead group stopped. The gaps of all regions are merged, and the cut steps over them at once, so it stays at the start of r's too.

| tried | outcome |
| --- | --- |
| The aggregator steps over each region's part alone | Worse. A replica's gaps are merged too, so a session that never left q got `TRYAGAIN`, in 20 of 20 stories. |
| No backlog is compacted while a third region's cut for its origin stands still | Six lines. It cured 10 of 10 stories, and the finder's script with a cut and with a restart, in one run each. With logs that the backlog outruns, 10 of 10 still failed. By reading, an old report of a stall could also leave a sound region's backlog uncompacted. |
| A gap keeps an end for each region | It cured all 20 of those stories, and both runs of the script. But a gap is in the journal, and the trial changed that format with no way to read the released one. It left seams and retirements going by the merged end. |

The last two each passed 1,000 random schedules. The last was then finished.

**Fix.** A gap keeps an end for each region, in replicas and aggregators alike. The cut steps over a part once it covers that part's end, and a replica then forgets it. One part's end may lie inside another, which may have left out the very replacement. So a view that enters one part must also cover each part that this leads into, and no part is forgotten while it ends inside the rest. Seams are kept for each region too. Retirements still go by the end of all parts together, which errs towards copying. A released journal's single end counts for every part.

**Cost.** A gap takes 448 more bytes in memory, and a read copies it only while it is open. Messages and journals grow only then.

**Tests.** `TestAGroupThatIsDownHidesNoThirdRegionsWrites` was an expected failure, and passes. `TestOneRegionsPartOfAGapClosesUnlessItEndsInAnothers` and `TestAGapOfAnEarlierReleaseHasOneEndForEveryRegion` cover the two rules. On 18 real processes, a cut of 4 s beside a group that was down then hid 40 of 40 new writes in 2ca5181a, and none with the fix, in one run each.

**What is left.** If p's group goes down while q is already cut off, r's writes depend on times inside p's part, and stay hidden with it. `TestAGroupThatFailsDuringACutHidesNoThirdRegionsWrites` is expected to fail.
