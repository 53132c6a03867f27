# A planned retirement refused syncs, and ended streams

- About: a planned retirement refused syncs, and ended streams
- State: fixed
- Commit: 15fd4cb2
- Test: `TestASyncOfAClosedRegionGivesATokenThatOutlastsIt`, `TestAMarkOfARetiredRegionIsLostOnlyIfThatIsGone`

**Found by** two independent models, one testing membership and one the Go client, on real processes.

**How it showed.** While a planned retirement had a region closed, `WP.SYNC ... ALL` was refused everywhere else: for over 2 s, and for good if the command was interrupted. Afterwards every mark of that region got `LOST`, though nothing was lost.

**Cause.** A closed region refused every request, polls too. And any retired region counted as one that could no longer be asked.

**Fix.** A closed region answers polls. Its times go on while it is closed, and its history could end before one of them. So the caller takes an answer only if its own region's cut has passed that time.

The mark of a region that has wound down is resolved by a poll of the caller's own region. The token must pass the retired region's final time in every live region, so that it covers the last writes and their pasts. Until the final time is agreed, the call gets `TRYAGAIN`.

**Not chosen:** to skip a closed region. It may be opened again, or some of its nodes may not have heard, and then it takes writes that the caller would miss.

**What stays.** If any region of the cluster was ever retired with `--gone`, the mark still gets `LOST`, since its writes may have depended on lost ones. A sender cannot pin in a retired region, so a stream whose session moves on is aborted.

**Cost.** None on other paths.

**Tests.** `TestASyncOfAClosedRegionGivesATokenThatOutlastsIt` and `TestAMarkOfARetiredRegionIsLostOnlyIfThatIsGone`.
