# A bulk row with no revision

- About: an older row after a warmed or imported one
- State: fixed
- Commit: 60f9eaa2

**Found by** an independent test of the clients on PostgreSQL with a lagging standby, by a model.

**How it showed.** The primary's row was cached by `warm`, `fill` or a migration, with no revision, and a session read it. It expired, or a slow writer's `SetRow` arrived, and that session was given an older row.

**Cause.** Bulk fills send `REV 0` for none, so that any known revision refuses them. The server then took the row for the oldest possible, and trusted whatever came after it.

**Fix.** A dated fill of revision 0 also counts as one with no revision. For a minute, its key's loads go to the primary, and a `SetRow` is not trusted. That is done in the server, so it covers every client. Leaving `REV` out would have let such a row pass a known revision, and Go's rows cannot tell 0 from none.

A row of the same bulk fill with a higher revision still replaces it, but as a disputed value, which read-through calls load again. At first only the very next row could. An independent test of that, by a model, filled revisions 0, 2 and 3, and 2 stayed: `TestTheHighestRevisionIsKeptAfterARowWithNone`. Letting any bulk row do so showed a plain read a row that may have been older than a load's (seed 111000691 at ebcbac79). So the item's time is rounded to the fill's own steps of 66 ms. One load in 65,536 passes for such a row, and then only the dispute guards it.

A third test found two faults in that. Rounding down put the time before an overlapping fill's window, so it is rounded up: `TestAnOverlappingWarmReplacesNoRowWithoutARevision`. And a key's earlier load kept a fill from knowing its own row.

**Test.** The story "a warmed row with no revision is followed by no older one".

**Cost.** Such a row's history has one more item, of an existing kind.
