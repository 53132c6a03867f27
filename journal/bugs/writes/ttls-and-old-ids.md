# TTLs of writes with old IDs

- About: TTLs that counted from the token
- State: fixed, but ended values [need `LATE`](an-atomic-write-born-expired.md)
- Commit: 9d4ad8be
- Test: `TestATTLCountsFromTheIDAndNotTheToken`, `TestAnAtomicWriteIsMadeThoughOneOfItsTTLsHasEnded`

**Found by** independent tests of the commands and of the Go client, by models.

**How it showed.** A write with a TTL of 5 s and an ID 30 s old was stored for 5 s more, if its token was newer than the ID. And an atomic write whose shortest TTL ended during an outage was refused for good, with all its other keys: its client resent the same ID until the timeout.

**Cause.** A TTL counted from the version, which the token can lift above the ID. And one ended value refused the whole atomic write, for which clients have no delete to send in its place.

**Fix.** A TTL counts from the ID. A commit record's TTLs still count from its version, so the entry server takes the difference off them, the same in every copy. An atomic write takes values that have ended. They replace what their keys held, and read as misses.

**Tests.** `TestATTLCountsFromTheIDAndNotTheToken` and `TestAnAtomicWriteIsMadeThoughOneOfItsTTLsHasEnded`. Random schedules no longer excuse `BADID` for such an atomic write.

**Cost.** A session whose token leads the clock sees its own values end that much early, as it does all others. A client whose clock is slow by more than a TTL is no longer told so by an atomic write, but by its next reading of the time.
