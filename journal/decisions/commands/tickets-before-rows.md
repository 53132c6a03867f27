# Tickets before rows

- About: why bulk fills get their tickets first
- State: current
- Commit: 032ffe02
- Test: `TestAFilesRowIsNotGivenToASessionThatFellBack`

## Problem

A bulk fill said when its row was read (`@time`, or `~time` from a standby), and a server compared that with the times of writes. With clocks over a minute apart it undid a delete. Each copy of it made its own miss, so a late copy undid a change of TTL. An import into a cluster with no keys brought back deleted ones, and one beside `evict` replaced values that one replica had kept. Margins, a record of unheard regions, a second lease and asking every replica had each closed only a case.

## Decision

1. Get the ticket, then read the row. `Warm`, `fill -- QUERY` and `import --from` are ordinary fills in batches.
2. A file's row cannot be read again. But a key that has never been written would have got the same ticket at any earlier time. `WP.LOAD ... UNUSED` gives a ticket only for such a key, at a replica that has purged and lost nothing. That is one bit, which a checkpoint and a copy carry. Journals record its opposite, so those of earlier releases count as having forgotten.

The cost is two commands for each row.

## Options and wrong guesses

- **Deleting the retention lease** was planned. But the rows of a long restore expire, their tombstones are purged a minute later, and the restore would refuse its own remainder. `WP.RETAIN` stays to put purges off. No answer depends on it: if it lapses, rows are refused. Loading rows in falling order of deadline would also work, but needs the whole file sorted.
- **The existing bit for `evict`** is set by the setting, so a new cluster that evicts could take no backup. An eviction leaves a tombstone, so the purge of that is enough.
- **Checking only the row's own shard** misses a key's history from before its scope was added, and fails half-way. So the commands first look at every node's report.
- **Correcting a migrated TTL with `PEXPIREAT`** could shorten a client's newer value. The migration instead cancels its own fill with `ABSENT` on the same ticket, and copies the key again.
- **A replica as the source** reports a link that is up for a minute of silence, so it is refused.
- A source was asked for 8 MiB of replies at once, which count against its `maxmemory`. It is now asked for 64 KiB, one exchange at a time.

## A file's row passed for a new one

A session that has fallen back to its database takes only rows that were read later. A file's row was dated by its ticket, which it gets after it was read. So a piped fill that reached the row a minute after the fallback gave that session 480 after 399. `TestABulkFillIsNoNewerThanItsRow` had guarded against this, and was removed with the dated fills.

Sending such rows as hints would have every caller load them again, which defeats warming. So `import`, `import --from` and a piped `fill` send `OLD`, and only sessions that fell back pass over those rows. The mark is a load time equal to the miss's own, which needs no new stored format. The test is `TestAFilesRowIsNotGivenToASessionThatFellBack`.
