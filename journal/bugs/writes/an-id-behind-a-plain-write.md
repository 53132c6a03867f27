# A write with an ID lost to the plain write ahead of it

- About: a write that lost to the plain one ahead of it
- State: fixed
- Commit: 5e3c11c3
- Test: `TestAWriteWithAnIDDoesNotLoseInSilenceToAPlainOneAheadOfIt`

**Found by** reading, and listed as a limit. An independent test of the known limits, by a model, showed it on real processes.

**How it showed.** One connection sent `SET fare 399` and then `WP.SET fare 455` with an ID. Both were acknowledged, and the fare was 399, even for the second write's token. It took a pipeline, or an earlier writer whose ID led the clock.

**Cause.** The plain write gets its version when it runs, above whatever the key holds. The ID was made before that, or by a clock that is behind that version. It cannot be lifted, since it must make the same write on every connection.

**Fix.** A connection remembers how high its plain writes went. A write whose ID is not above that [reads its keys' versions](stale-for-no-write.md), and gets `BADID` if it would lose to one that old. A write of any other key goes ahead.

**Test.** `TestAWriteWithAnIDDoesNotLoseInSilenceToAPlainOneAheadOfIt`.

**Cost.** One more round for such a write. A copy that is sent again on the same connection, after a plain write of its key, now gets `BADID` where it got OK. Waypoint's clients send no plain writes.
