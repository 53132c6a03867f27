# Rows that cancelled each other were counted as cached

- About: rows that cancelled each other, and counted as cached
- State: fixed
- Commit: ef77ac1d

**Found by** an independent test of open leads, by a model.

**How it showed.** `waypoint fill` was given each key twice, with revisions 1 and 2. It printed "200 cached", and no key had a value.

**Cause.** Both probes missed, and fills that race with different values cancel each other.

**Fix.** All three clients keep one row for a key in each batch: the highest revision, or else the first. A batch waits for the earlier ones that share a key with it. The probe is a fresh read, so it sees their fills. That alone would have left revision 1 cached where there had been a miss. So a row replaces a fill of a lower revision that was made since the rows were read. Values from before are left alone, as they were.

**A check that changed.** The simulator's oracle took any fill that was sent after a bulk fill's reading for the newer row. It now believes their revisions, if both have one.

**Tests.** `TestABulkFillKeepsTheHigherOfItsRevisions`, and a test of warming in each client.

**Cost.** Each probe waits for a peer's report. The Go client copies each row once more. Two separate bulk fills of different rows can still cancel, and both count them.
