<!-- Generated by: go test ./test/manual -rewrite -->

# Decisions: commands

21 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A sync is not silence](a-sync-is-not-silence.md) | a needless fallback after a stream | current |
| [Five faults around atomic writes](atomic-writes-under-load.md) | marks that erased fills, full keys and large records | current; its [bursts](../../bugs/writes/a-burst-of-atomic-writes.md) and [crowds of reads](../../bugs/storage/tokens-that-nobody-can-cover.md) are fixed |
| [Atomic writes](atomic-writes.md) | writing keys on several shards together | current, but [listings](../../bugs/writes/listings-and-atomic-writes.md) and [expiries](../../bugs/writes/expiries-in-a-transaction.md) now follow them |
| [Changing a TTL](changing-a-ttl.md) | `EXPIRE` that revives nothing | open: [a late extension](../../bugs/writes/an-expiry-against-an-extension.md) |
| [Decisions side by side](decisions-side-by-side.md) | a connection's plain decisions share their trips, and which of them may pass each other | current |
| [Writes that race a load](disputed-writes.md) | a write that races a load | replaced by [values and hints](../../../docs/design.md#rows-of-a-database) |
| [Errors that clients resend](errors-that-clients-resend.md) | why a write without an ID gets `TIMEOUT` | current, but [`EXEC` is now whole](../../bugs/writes/expiries-in-a-transaction.md) |
| [Export and import](export-and-import.md) | backups and migration beside live writes | current |
| [Fills that never ended](fills-that-never-ended.md) | slow loads that cancelled each other | current |
| [Groups and bulk fills](groups-and-bulk-fills.md) | invalidating many keys, and warming in bulk | replaced in part by [tickets-before-rows](tickets-before-rows.md) |
| [Writes that waited in a paused node](late-plain-writes.md) | writes that waited in a paused node | open: [what no node can see](../../bugs/writes/a-plain-write-behind-slow-reads.md) |
| [One load for a crowd of misses](leases-on-misses.md) | one load for a crowd of misses | current |
| [One function judges a late write](one-judge-of-late-writes.md) | one function for abandoned plain writes | current |
| [Pages, slow loaders and silent fallbacks](pages-and-slow-loaders.md) | one load for a page, and renewed leases | current |
| [Pipelines of plain commands](plain-pipelines.md) | making pipelines of plain commands fast | current |
| [Reading all of a Redis cluster](reading-a-redis-cluster.md) | a migration that misses no shard | current |
| [Revisions: a row from a lagging standby](revisions.md) | rows from a lagging standby | current |
| [Rows that never go back](rows-that-never-go-back.md) | racing loads, fallbacks and warming from a standby | current, but [digests are longer](../../bugs/rows/rows-with-one-digest.md) |
| [A fill that cannot bring back an old row](safe-fill.md) | a fill that cannot bring back an old row | current |
| [Tickets before rows](tickets-before-rows.md) | why bulk fills get their tickets first | current |
| [A Set is a value, and a SetRow is a hint](values-and-hints.md) | a `Set` that a racing load replaced | current |
