# Two messages with the same headers were ordered by a hash

- About: two messages with one stamp
- State: replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md)
- Commit: bd1edbe7

**Found by** an independent test of the fixes to messages and plain writes, by a model. The last release did not have it.

**How it showed.** A worker passed a message on, headers and all. The second message's write got `STALE` in 19 of 40 bookings.

**Cause.** Both had [one stamp](messages-that-shared-an-id.md), and so one time and rank. What was left to order them was a hash.

**Fix.** That part of the version is now a smaller hash, of the stamp and the token, plus the milliseconds from the stamp to the queue's timestamp. Adding to the time instead would let a message beat its sender's next write.

**Test.** `TestMessagesWithTheSameHeadersAreOrderedByTheirTimestamps`.

**Cost.** Messages of one microsecond and count are told apart by 9 bits, not 11. Steps still come first: within a second of the stamp, the later message gets `STALE` if the earlier wrote the same key at a higher step. Fresh headers avoid that.
