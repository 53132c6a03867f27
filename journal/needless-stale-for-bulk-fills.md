# Needless STALE for bulk fills

The simulator found two causes. Each only leaves a row uncached.

## A fill from a region that was not heard

Seeds 73002263 at 6d50a7ee, with `-scopes`, and 110044946 at 4afd8797. If a row is read while another region's cut is over 250 ms behind, that region's clocks may be behind too. So all that it had yet to send counts as written later. That included its fills, though a fill whose value stands is otherwise no reason for `STALE`.

If the key has had only fills, and the row would not replace its value, the answer is now the same as with the region heard: success, with nothing changed. `TestAFillFromBehindACutIsNoWriteToABulkFill` fails without that. It costs nothing.

## A fill that ended before the row was read

Seeds 95037089 at e35964b4, with `-scopes`, and 110015904 at 4afd8797. This is **open**. A fill's tombstone must outlast lower fills, so it is dated by when it was freed, and not by when it expired. A row that is read in between counts as older than that end. Keeping both times would change stored records, to save one miss. `TestAFillThatHadEndedRefusesNoLaterRow` shows it.
