# Far reads of a scope whose regions are parted

- About: snapshots that were refused while a scope's regions were parted
- State: fixed
- Commit: 24f79446
- Test: `TestAPartedScopeServesAnOutsidersReads`

**Found by** an independent test of the core, by a model.

**How it showed.** A scope's two regions were cut from each other. In a third, which reached both, 16 of 30 snapshots of its keys got `TRYAGAIN`, though their sessions were new.

**The cause.** Each round went to the region whose writes were freshest at that moment. One region raised the view to its present, and the next round went to the other, which could not cover that. A session's next call did the same.

**The fix.** A call goes first to a region whose time it needs beyond the floor, if the floor for that region has been held back for over 500 ms. Routes in a sound cluster do not change.

**The test.** `TestAPartedScopeServesAnOutsidersReads`, which fails in every timing without the fix.

**What is left.** Such calls can be refused in the cut's first half second, and throughout for a session that has late times of both regions.
