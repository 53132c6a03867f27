<!-- Generated by: go test ./test/manual -rewrite -->

# Bugs: rows and transfers

67 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A bulk row with no revision](a-bulk-row-with-no-revision.md) | an older row after a warmed or imported one | fixed |
| [A fill erased one key of an atomic write](a-fill-above-an-old-mark.md) | a bulk fill that erased a late atomic write's key | fixed |
| [A fill in a region that evicts](a-fill-in-a-region-that-evicts.md) | rows over values that other replicas had kept | replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md) |
| [A fresh import over evicted values](a-fresh-import-over-evicted-values.md) | the same, by an import with no flag | fixed |
| [A cluster that comes from an export grants a hold again](a-hold-after-an-import.md) | a hold from after the export, and rows that undid deletes | fixed |
| [A fill failed a minute after its first nodes were replaced](a-lease-at-old-addresses.md) | a fill that outlasted its first nodes | fixed |
| [`KEYS` was refused in an idle cluster](a-listing-of-many-waits.md) | `TRYAGAIN` for `KEYS` in an idle cluster | fixed, but for a starved machine |
| [A lost fill made replicas disagree on the next](a-lost-fill-below-a-purged-tombstone.md) | replicas that disagreed after a long cut | fixed |
| [A migration left out the sessions that were in use](a-migration-and-sliding-expiries.md) | sessions in use that a migration left out | replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md) |
| [A migration that lost data and exited 0](a-migration-proves-its-result.md) | ways to lose data and exit 0 | fixed |
| [A missing row hid other keys' values](a-missing-row-that-hid-other-keys.md) | recording an absence in the cache | fixed |
| [A backup did not fit into an identical cluster](a-restore-needs-more-memory.md) | a backup that does not fit where it came from | fixed |
| [A restore of rows ended their readers' fallback](a-restore-that-ended-the-fallback.md) | `UNAVAILABLE` for an application of rows | fixed |
| [A late atomic write gave a session an older row](a-row-forgotten-beside-a-mark.md) | an older row from a late atomic write | fixed |
| [A row that a decision touched was no longer cached](a-row-that-a-decision-touched.md) | rows that were no longer cached, and results that were not compressed | open: a minute without fills |
| [A migration deleted its own copies, and exited 0](a-source-that-failed-over.md) | a migration that deleted its own copies | fixed |
| [A retirement called a healthy region down](a-survey-by-a-stopping-node.md) | advice to give `--gone` for a healthy region | fixed |
| [An `EXPIRE` was lost when two regions restored one value](a-value-that-two-regions-restored.md) | an `EXPIRE` with no effect | fixed |
| [A fill stepped over a write](a-write-just-above-a-miss.md) | a fill that stepped over a write | open |
| [A loader's error erased a written value](an-error-that-erased-a-row.md) | an absence that replaced a written value | fixed |
| [An expired row let an older one in](an-expired-row-let-an-older-one-in.md) | joined backups that restored a replaced value | fixed |
| [An export lacked keys that only one replica had evicted](an-export-beside-evictions.md) | a backup without keys that one replica had evicted | fixed |
| [An export read another region's node](an-export-from-a-stranger.md) | keys missing after an address was reused | fixed |
| [A fresh export from behind a cut undid a delete](an-export-from-behind-a-cut.md) | a fresh export with old rows | fixed |
| [An export is one snapshot, while there is room](an-export-is-one-snapshot.md) | a file with a write but not its dependency, or without a region's writes | fixed; it fails if there is no room |
| [An export through a node that had just woken lacked recent keys](an-export-through-a-node-that-lags.md) | a backup without another region's last writes | replaced by [one-token-for-an-export](one-token-for-an-export.md) |
| [An export through a stalling node](an-export-through-a-stalling-node.md) | evicted keys left out, and silent HTTP ports | fixed by [one-token-for-an-export](one-token-for-an-export.md) |
| [An import after a recovery restored nothing](an-import-after-a-recovery.md) | an import that restored nothing | fixed |
| [An import missed two kinds of expiry](an-import-and-expiries-that-it-missed.md) | TTLs that had ended, or were given behind a cut | fixed |
| [An import beside a parted scope](an-import-beside-a-parted-scope.md) | expired keys that came back | fixed |
| [An import replaced values that only its own region had evicted](an-import-in-a-region-that-evicts.md) | values that only the importing region had evicted | replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md) |
| [An import that crashed nodes](an-import-that-crashed-nodes.md) | a refused `WP.RETAIN` that ended its node | fixed |
| [A restore of several files was refused half way](an-import-that-met-its-own-rows.md) | a restore of several files that stopped half way | fixed |
| [An old export undid deletes](an-old-export.md) | an import that undid forgotten deletes | replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md) |
| [`import --overwrite` crawled on decided rows](an-overwrite-that-crawled.md) | decided rows that were imported one by one | fixed |
| [Benchmarks that overlapped counted right answers as wrong](benchmarks-that-overlap.md) | right answers that were counted as wrong | fixed |
| [A bulk fill undid a delete from a region whose clock was behind](bulk-fills-and-parted-clocks.md) | a delete in a region that missed a leap | replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md) |
| [Bulk fills cached old rows](bulk-fills-and-their-window.md) | warming over a forgotten delete | replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md) |
| [A migration kept a counter that had started from nothing](decisions-beside-a-migration.md) | a counter or hash that started from nothing | fixed |
| [Replicas differ on a dispute after an upgrade](disputes-after-an-upgrade.md) | replicas that differ on an old record's dispute | replaced by [values and hints](../../../docs/design.md#rows-of-a-database) |
| [Replicas disagreed on a dispute after a long cut](disputes-and-the-purge-line.md) | replicas that disagreed on a dispute after a long cut | replaced by [values and hints](../../../docs/design.md#rows-of-a-database) |
| [A disputed value in an export](disputes-in-an-export.md) | an outdated row that a backup made good | fixed |
| [Writes that waited on disk disputed nothing](disputes-on-disk.md) | older rows while writes waited on disk | replaced by [values and hints](../../../docs/design.md#rows-of-a-database) |
| [An export left out a scope that its node had not heard of](export-by-an-old-map.md) | a scope that was left out | fixed |
| [An export read another region than the one asked](export-of-another-region.md) | which region a transfer uses | fixed |
| [Replicas disagreed on fills after an upgrade from 4eca8de](fills-after-the-first-upgrade.md) | replicas that disagreed after 4eca8de | fixed |
| [An upgrade turned a SetRow into a lasting value](hints-of-earlier-releases.md) | an upgrade that served a deleted row | fixed |
| [An export left out holds just after a healing](holds-that-a-listing-missed.md) | an export just after a healing | fixed |
| [An import undid expiries and evictions](imports-and-their-window.md) | an import that undid expiries and evictions | replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md) |
| [A restore changed what its keys were](kinds-in-a-backup.md) | a restore that made values of rows, and rows of values | fixed |
| [A write whose ID led took a row back](leading-ids-and-disputes.md) | a write whose ID led, and took a row back | replaced by [values and hints](../../../docs/design.md#rows-of-a-database) |
| [A migration dated TTLs by the importer's clock](migration-by-the-wrong-clock.md) | TTLs by the importer's clock | fixed |
| [A migration read one server of a cluster](migration-of-one-shard.md) | a cluster that passed for one server | fixed |
| [One token for an export](one-token-for-an-export.md) | a backup that is whole as of its start | fixed |
| [A late write beat a revision that had moved to disk](revisions-on-disk.md) | a late write that beat an archived revision | fixed |
| [An old row was taken for a key whose write a retirement had lost](rows-after-a-lost-region.md) | an import took a used key for unused | fixed |
| [Rows that were read before the pause](rows-read-before-the-pause.md) | warming rows that were already in hand | fixed in part |
| [A deleted row came back after "no row"](rows-that-are-gone.md) | a deleted row after "no row" | fixed |
| [fill changed text that was not UTF-8](rows-that-are-not-utf-8.md) | text that `fill` changed | fixed |
| [A late `SetRow` beside calls that give no revision](rows-with-no-revision.md) | a late `SetRow` beside calls that give none | fixed |
| [Two rows with one digest](rows-with-one-digest.md) | racing fills that did not cancel | fixed |
| [A write among 17 falling revisions was trusted](seventeen-falling-revisions.md) | a write that was lent the highest revision | fixed |
| [A full cache gave the standby's row](standby-row-from-a-full-cache.md) | a fallback that skipped the primary | fixed |
| [Transfers that stay open](transfers-that-stay-open.md) | what was tried for each | open |
| [No backup with `plain-clients`](transfers-with-plain-clients.md) | no backup of a cluster with `plain-clients` | fixed |
| [Rows that cancelled each other were counted as cached](two-rows-for-a-key.md) | rows that cancelled each other, and counted as cached | fixed |
| [Three limits that rest on what a cache cannot know](what-no-cache-can-tell.md) | far standbys, unstamped messages, and keys that share a fallback's bit | open |
