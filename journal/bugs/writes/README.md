<!-- Generated by: go test ./test/manual -rewrite -->

# Bugs: writes and messages

57 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [Writes of new keys were refused once tombstones were on disk](a-bound-taken-for-a-write.md) | refusals once tombstones were on disk | fixed |
| [A burst of atomic writes](a-burst-of-atomic-writes.md) | taking turns on a key | fixed |
| [A busy connection's prompt writes were refused](a-busy-connection-that-seemed-late.md) | prompt writes that were refused for having waited | fixed |
| [A change of TTL just after a prefix gets a home misses its region's write](a-change-of-ttl-just-after-a-prefix-gets-a-home.md) | a plain `EXPIRE` or `GETEX` that reads in a new home before that has the other regions' writes | fixed |
| [A far snapshot took on a forged time](a-claim-in-a-far-snapshot.md) | a forged time that reached honest sessions through a scope | fixed |
| [A late copy of a replaced write erases a fill](a-copy-of-a-replaced-write.md) | a retried set that erases a later fill | fixed, up to a limit |
| [A `DEL` got `ERR` and deleted some keys](a-delete-that-was-refused-in-part.md) | `ERR` with some keys deleted | fixed |
| [A transaction that extended a TTL showed a disputed row](a-dispute-that-an-extension-skipped.md) | an old row from a commit record | replaced by [values and hints](../../../docs/design.md#rows-of-a-database) |
| [A queue's hiccup let an earlier message win](a-hiccup-that-reordered-messages.md) | a stamp and a timestamp that part | replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md) |
| [An atomic write that was finished late erased a fill](a-late-value-that-erased-a-fill.md) | an atomic write that was finished late | fixed, up to a limit |
| [A late write got through behind another write](a-late-write-behind-another.md) | a wait that began again at each write | fixed |
| [One pause refused the rest of a load](a-load-refused-after-a-pause.md) | one pause that refused the rest of a load | fixed |
| [A message from a fast clock was refused](a-message-from-a-fast-clock.md) | `BADID` that no client could correct | replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md) |
| [A message's write hid how far its past led](a-message-that-hid-its-past.md) | a write that lost to its own past | fixed |
| [A message took the ID of the one whose headers it had copied](a-message-with-two-stamps.md) | a message that took another's ID | fixed |
| [A pipeline was refused for its own write](a-pipeline-refused-for-its-own-write.md) | an expiry that changed nothing, among a connection's writes | fixed |
| [go-redis made a pipeline's increments twice](a-pipeline-that-go-redis-resent.md) | writes behind a read that a stock client resends | fixed, but for pipelines that arrive in pieces |
| [A plain write that waited behind reads, and what is left](a-plain-write-behind-slow-reads.md) | an abandoned write that lands late, and why no fix is complete | open |
| [A plain write that waited in a short stall](a-plain-write-in-a-short-stall.md) | dating a write by its arrival | open |
| [A sender that had only read stamped by its wall clock](a-reader-that-stamped-by-its-wall-clock.md) | a Python sender that had only read | replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md) |
| [A redelivery got STALE after two fills](a-redelivery-after-two-fills.md) | a needless `STALE` for a message | fixed |
| [A redelivery erased a later fill](a-redelivery-that-erased-a-fill.md) | reading before a message's write | fixed |
| [A snapshot that asked a shard twice](a-snapshot-that-asked-a-shard-twice.md) | `WP.MGET` gave two versions of a key that it named twice | fixed |
| [A retry after a fallback was another write](a-version-that-moved-after-a-fallback.md) | a retry that was another write | fixed |
| [A write lost to its session's earlier, unanswered one](a-write-after-an-unanswered-one.md) | a cancelled write that beat its session's next | fixed |
| [A write that waits behind far decisions undoes later ones](a-write-behind-far-decisions.md) | an abandoned pipeline that undoes later writes | fixed |
| [A replica showed a write without the one that beat it](a-write-that-its-past-beats.md) | a stale read at a replica that was behind the floor | fixed |
| [A write that was held for ever](a-write-that-was-held-for-ever.md) | a write that got no answer while its shard lacked room | fixed |
| [A write yielded to one that nobody could read](a-yield-to-a-hidden-write.md) | what may end a wait after a stall | fixed |
| [A plain read missed a write that a redelivery had acknowledged](acknowledged-by-a-redelivery.md) | a plain read missed a write that only a peer had confirmed | fixed |
| [An atomic write was born expired](an-atomic-write-born-expired.md) | a slow clock, and `LATE` | fixed |
| [An atomic write inherited the dispute of the value that it replaced](an-atomic-write-that-inherited-a-dispute.md) | a load that replaced an atomic write | replaced by [values and hints](../../../docs/design.md#rows-of-a-database) |
| [An `EXPIRE` that waited, and ended a later value](an-expire-that-waited.md) | an `EXPIRE` that ended a later value | fixed |
| [An expired key that an extension brings back](an-expiry-against-an-extension.md) | an expired key that comes back, and why no fix keeps the other promises | fixed for most cases with no fault |
| [A transaction that changed a TTL made a sound value disputed](an-extension-that-disputed-a-sound-value.md) | a load that replaced a value with a sliding TTL | replaced by [values and hints](../../../docs/design.md#rows-of-a-database) |
| [A write with an ID lost to the plain write ahead of it](an-id-behind-a-plain-write.md) | a write that lost to the plain one ahead of it | fixed |
| [A redelivery without a stamp got STALE](an-unstamped-redelivery.md) | `STALE` for a step that the key had had | replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md) |
| [Writes behind one that yields, and later changes of TTL](behind-a-write-that-yields.md) | an unguarded wait, and changes of TTL | open |
| [A late plain write loses, and is not refused](dated-by-arrival.md) | a late plain write loses, and is not refused | open: behind reads |
| [Final errors from a node that had yet to follow a leap](errors-around-a-leap.md) | final errors from a node whose time was behind | open |
| [Expiries in a transaction](expiries-in-a-transaction.md) | an `EXEC` that half applied | fixed |
| [Fills climbed over a message's next step](fills-that-climbed-over-a-step.md) | `STALE` for a message's next step | fixed |
| [Gaps beside the late fixes](gaps-beside-the-late-fixes.md) | misdated plain writes | open: through the stalled node, and two deletes' counts |
| [Abandoned writes that pass the guard of a short stall](gaps-in-the-stall-guard.md) | abandoned pipelines that undid a later change | fixed |
| [Two messages with the same headers were ordered by a hash](headers-that-were-used-twice.md) | two messages with one stamp | replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md) |
| [A transaction's lasting keys gained a TTL](lasting-keys-that-gained-a-ttl.md) | a transaction that waited through a stall | fixed |
| [Listings and atomic writes](listings-and-atomic-writes.md) | counts that missed a write, and listings of a failed one | fixed |
| [Marks from many regions](marks-from-many-regions.md) | dividing a key's room for marks | fixed |
| [The marks of refused writes](marks-of-refused-writes.md) | marks that stalled nodes with room | fixed |
| [Two messages shared one ID](messages-that-shared-an-id.md) | stamps that tell messages apart | replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md) |
| [Needless STALE for bulk fills](needless-stale-for-bulk-fills.md) | two causes, of which one is fixed | replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md) |
| [Plain reads that missed an acknowledged write](plain-reads-that-missed.md) | a visitor's write, a far one, and a closing region's | fixed |
| [Sound plain writes were refused in a short stall](refused-in-a-short-stall.md) | sound writes that were taken for abandoned ones | open |
| [`STALE` for a write that nobody made](stale-for-no-write.md) | `STALE` for a write that nobody made | fixed |
| [A transaction of the largest size spoiled its node's journal](the-largest-transaction.md) | a record that outgrew its limit and spoiled a journal | fixed |
| [A transaction whose expiries do not fit](transactions-that-were-refused.md) | expiries that do not fit in one atomic write | fixed |
| [TTLs of writes with old IDs](ttls-and-old-ids.md) | TTLs that counted from the token | fixed, but ended values [need `LATE`](an-atomic-write-born-expired.md) |
