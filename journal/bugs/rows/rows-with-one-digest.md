# Two rows with one digest

- About: racing fills that did not cancel
- State: fixed
- Commit: ef77ac1d
- Test: `TestRowsWithOneShortHashAreRivals`, `TestAFillWithAShortDigestStillShows`

**Found by** an independent test of the recorded limits, by a model, with two rows from a birthday search.

**How it showed.** Two loads overlapped, and their rows had the same 32-bit digest. The fills did not cancel, and the session with the newer row was given the older, for 26 of 30 keys.

**Cause.** The digest was 32 bits of xxHash.

**Fix.** It is 96 bits of SHA-256. All 64 bits of xxHash would do against chance, but its collisions can be computed. A history stores the extra 64 bits once for each run of equal digests. Old digests are read as they are, and equal no new one, which can only cause a load. A read-through hashes a value only if some row might dispute it.

**Tests.** `TestRowsWithOneShortHashAreRivals`, and `TestAFillWithAShortDigestStillShows` with a history that 7bc46f7 wrote.

**Cost.** By arithmetic, 9 bytes more for a filled key. Each fill takes a SHA-256 of its value, where it took an xxHash. Not timed.
