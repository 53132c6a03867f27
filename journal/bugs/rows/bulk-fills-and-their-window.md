# Bulk fills cached old rows

- About: warming over a forgotten delete
- State: replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md)
- Commit: ef77ac1d

**Found by** independent tests of the Go client, of backups and of open leads, by a model.

A bulk fill has no miss, so a probe asks whether its key has changed since the row was read. That question had four holes. The rule is now: the fill is made only if the replica remembers its whole window, and nothing changed the key in it.

| how it showed | cause | fix |
| --- | --- | --- |
| `Warm` cached a standby's old row over a delete of the last minute. | The window of such a row opens a minute before it was read, but only the time since was checked against the purge. | The probe says how far back its replica remembers, and a longer window gets `BADID`. All three clients first send `WP.RETAIN STANDBY`. |
| A session that had fallen back was given the old row of a long `waypoint fill`. | The row was dated by its probe. | It is dated by its ticket. |

Imports had [the other two](imports-and-their-window.md).

**Why a second lease.** `WP.RETAIN` stops the purge, and only the default user may send it. An application that warms a range every half minute would have kept every tombstone for ever. The new lease only makes the purge trail by a minute more, so any writer may take it, and one renewal lasts as long as a `Warm` may. Keeping two minutes of tombstones always would need no client's help, but would double their disk for everyone.

**A wrong guess.** A record's version was taken to have a time unless it stands for no write. A fill in a cluster that has never purged has none, and the simulator lost such a fill after an `EXPIRE`.

**Tests.** `TestAStandbysRowLosesToTheDeletesOfItsWholeWindow`, `TestABulkFillIsNoNewerThanItsRow`, `TestALeaseForAStandbyOnlyDelaysThePurge`, and a test of warming in each client.

**Cost.** A `Warm` from a standby begins with one write to each shard and a pause of 300 ms. An older client sends no lease, so its default `Warm` gets `BADID` after about half a second. The probe has four more fields in the peer protocol.
