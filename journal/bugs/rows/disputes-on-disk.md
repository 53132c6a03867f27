# Writes that waited on disk disputed nothing

- About: older rows while writes waited on disk
- State: replaced by [values and hints](../../../docs/design.md#rows-of-a-database)
- Commit: adcda64e

**Found by** an independent test of the Go client, by a model.

**How it showed.** A region was cut off with a large backlog. One side made `DelRow` of revision 2 and loaded the row, and the other a late `SetRow` of revision 1. A session that crossed as the cut healed was given the new row and then the old, in 93 of 120 bookings.

**Cause.** `findHeld` brought a key's spilled entries back only if the winner was a fill or had marks. For `WP.ROWS` of a set, `Store.Disputed` then saw no spilled delete, fill or revision that had lost to it.

**Fix.** Every read-through first recalls the spilled entries of its key that its view shows. A session's own rows are in its view. Recalling all of them would have spread [another bug](../storage/read-through-and-memory.md) to every read-through.

**Test.** `TestASpilledRevisionDisputesALateWrite`.

**Cost.** While a view may show spilled entries, `WP.ROWS` walks its key's list on disk twice. Not timed.
