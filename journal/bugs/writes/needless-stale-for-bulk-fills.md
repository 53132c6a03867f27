# Needless STALE for bulk fills

- About: two causes, of which one is fixed
- State: replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md)
- Commit: 6c7a7444

There are two causes. Each only leaves a row uncached.

## A fill that ended before the row was read

This is **open**. The simulator found it, with seeds 110015904, 110044946 and 113106107 at 4afd8797, and with `-scopes` 73002263 at 6d50a7ee and 95037089 at e35964b4.

A bulk fill is refused if its key's last value ended after the row was read, or up to 250 ms before. A fill's tombstone must outlast lower fills, so it is dated by when it settled or was freed. In these seeds that was 14 to 190 ms after the fill had ended. `TestAFillThatHadEndedRefusesNoLaterRow` shows it.

An earlier date would purge the tombstone sooner, and risk an old row. Keeping both times would change stored records, to save one miss. We did neither.

## A fill from a region that was not heard

We first blamed two of those seeds on this. They failed as before with it fixed, but a story shows that it was a bug too.

If a row is read while another region's cut is over 250 ms behind, that region's clocks may be behind too. So all that it had yet to send counts as written later. That included its fills, though a fill whose value stands is otherwise no reason for `STALE`.

If the key has had only fills, and the row would not replace its value, the answer is now the same as with the region heard: success, with nothing changed. `TestAFillFromBehindACutIsNoWriteToABulkFill` fails without that. It costs nothing.
