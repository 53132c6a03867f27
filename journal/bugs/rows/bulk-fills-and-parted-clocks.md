# A bulk fill undid a delete from a region whose clock was behind

- About: a delete in a region that missed a leap
- State: replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md)
- Commit: 0b387c4f

**Found by** reading, and listed as a limit. It was then shown on real processes.

**How it showed.** One of three regions was cut off, and the other two leapt by 20 s. A row was read in one of those. The cut-off region then deleted its key. After healing, the fill cached the old row.

**Cause.** [The probe](bulk-fills-and-their-window.md) compares a write's stamp with the row's time, and the delete's was nearly 20 s earlier.

**Fix.** Clocks can part that far only while regions do not hear each other. So a node keeps the spans in which its regional cut for a region trailed by over 250 ms, and where the cut stood. For a row from such a span, each write of that region beyond the cut counts as later, whatever its stamp. If the clock leapt in the span and such a write may have been forgotten, the fill gets `BADID`.

A view in place of the row's time would be exact, but needs a new ticket in the tools and all three clients.

**Test.** `TestABulkFillLosesToADeleteInARegionThatMissedALeap`.

**Cost.** A row that was read during a cut is skipped if its key was written beyond the cut, even before the reading.

The spans are in memory, so a node that had restarted since the reading went by clocks alone, as `TestABulkFillThroughARestartedNodeLosesToADeleteOnASlowClock` showed. For a row from before its start, it now counts other regions' writes of the minute before as later, if the key has no value. That skips some rows which were good.

**What is left.** Such a node is still wrong if the clocks were over a minute apart. Such a delete's tombstone is purged as it arrives, so the node would have to refuse every row from before its start. That was not built: an import's rows claim to be 45 s old, so none would load into a new cluster of several regions. One in another region than that whose `TIME` dated the row goes by clocks alone. A change of TTL in the slow region is still judged by its stamp.
