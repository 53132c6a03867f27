# Bugs in the journal

Each entry records one bug: how it was found, its cause, its fix and its test. [The main index](../README.md) has the decisions.

**Fixed** means that the code has the entry's fix. **Replaced** means that a later design took over. **Open** means that the entry left a part unsolved. [Known issues](../../docs/reference/known-issues.md) says which bugs remain today, and [Guarantees](../../docs/reference/guarantees.md) which have proved to be limits of any design.

## Writes and messages

| entry | about | state |
| --- | --- | --- |
| [a-version-that-moved-after-a-fallback](writes/a-version-that-moved-after-a-fallback.md) | a retry that was another write | fixed |
| [an-expire-that-waited](writes/an-expire-that-waited.md) | an `EXPIRE` that ended a later value | fixed |
| [a-write-that-was-held-for-ever](writes/a-write-that-was-held-for-ever.md) | a write that got no answer while its shard lacked room | fixed |
| [an-expiry-against-an-extension](writes/an-expiry-against-an-extension.md) | an expired key that comes back, and why no fix keeps the other promises | fixed for most cases with no fault |
| [ttls-and-old-ids](writes/ttls-and-old-ids.md) | TTLs that counted from the token | fixed, but ended values [need `LATE`](writes/an-atomic-write-born-expired.md) |
| [an-atomic-write-born-expired](writes/an-atomic-write-born-expired.md) | a slow clock, and `LATE` | fixed |
| [an-id-behind-a-plain-write](writes/an-id-behind-a-plain-write.md) | a write that lost to the plain one ahead of it | fixed |
| [a-plain-write-behind-slow-reads](writes/a-plain-write-behind-slow-reads.md) | an abandoned write that lands late, and why no fix is complete | open |
| [a-write-behind-far-decisions](writes/a-write-behind-far-decisions.md) | an abandoned pipeline that undoes later writes | open; two fixes refused sound writes |
| [a-plain-write-in-a-short-stall](writes/a-plain-write-in-a-short-stall.md) | dating a write by its arrival | open |
| [refused-in-a-short-stall](writes/refused-in-a-short-stall.md) | sound writes that were taken for abandoned ones | open |
| [acknowledged-by-a-redelivery](writes/acknowledged-by-a-redelivery.md) | a plain read missed a write that only a peer had confirmed | fixed |
| [a-write-that-its-past-beats](writes/a-write-that-its-past-beats.md) | a stale read at a replica that was behind the floor | fixed |
| [a-redelivery-after-two-fills](writes/a-redelivery-after-two-fills.md) | a needless `STALE` for a message | fixed |
| [a-claim-in-a-far-snapshot](writes/a-claim-in-a-far-snapshot.md) | a forged time that reached honest sessions through a scope | fixed |
| [needless-stale-for-bulk-fills](writes/needless-stale-for-bulk-fills.md) | two causes, of which one is fixed | replaced by [tickets-before-rows](../decisions/commands/tickets-before-rows.md) |
| [gaps-in-the-stall-guard](writes/gaps-in-the-stall-guard.md) | abandoned pipelines that undid a later change | fixed |
| [dated-by-arrival](writes/dated-by-arrival.md) | a late plain write loses, and is not refused | open: behind reads |
| [a-bound-taken-for-a-write](writes/a-bound-taken-for-a-write.md) | refusals once tombstones were on disk | fixed |
| [a-yield-to-a-hidden-write](writes/a-yield-to-a-hidden-write.md) | what may end a wait after a stall | fixed |
| [behind-a-write-that-yields](writes/behind-a-write-that-yields.md) | an unguarded wait, and changes of TTL | open |
| [lasting-keys-that-gained-a-ttl](writes/lasting-keys-that-gained-a-ttl.md) | a transaction that waited through a stall | fixed |
| [a-pipeline-refused-for-its-own-write](writes/a-pipeline-refused-for-its-own-write.md) | an expiry that changed nothing, among a connection's writes | fixed |
| [a-busy-connection-that-seemed-late](writes/a-busy-connection-that-seemed-late.md) | prompt writes that were refused for having waited | fixed |
| [a-late-write-behind-another](writes/a-late-write-behind-another.md) | a wait that began again at each write | fixed |
| [a-load-refused-after-a-pause](writes/a-load-refused-after-a-pause.md) | one pause that refused the rest of a load | fixed |
| [plain-reads-that-missed](writes/plain-reads-that-missed.md) | a visitor's write, a far one, and a closing region's | fixed |
| [messages-that-shared-an-id](writes/messages-that-shared-an-id.md) | stamps that tell messages apart | replaced by [servers-stamp-messages](../decisions/protocol/servers-stamp-messages.md) |
| [a-hiccup-that-reordered-messages](writes/a-hiccup-that-reordered-messages.md) | a stamp and a timestamp that part | replaced by [servers-stamp-messages](../decisions/protocol/servers-stamp-messages.md) |
| [headers-that-were-used-twice](writes/headers-that-were-used-twice.md) | two messages with one stamp | replaced by [servers-stamp-messages](../decisions/protocol/servers-stamp-messages.md) |
| [an-unstamped-redelivery](writes/an-unstamped-redelivery.md) | `STALE` for a step that the key had had | replaced by [servers-stamp-messages](../decisions/protocol/servers-stamp-messages.md) |
| [a-reader-that-stamped-by-its-wall-clock](writes/a-reader-that-stamped-by-its-wall-clock.md) | a Python sender that had only read | replaced by [servers-stamp-messages](../decisions/protocol/servers-stamp-messages.md) |
| [fills-that-climbed-over-a-step](writes/fills-that-climbed-over-a-step.md) | `STALE` for a message's next step | fixed |
| [a-message-that-hid-its-past](writes/a-message-that-hid-its-past.md) | a write that lost to its own past | fixed |
| [a-message-from-a-fast-clock](writes/a-message-from-a-fast-clock.md) | `BADID` that no client could correct | replaced by [servers-stamp-messages](../decisions/protocol/servers-stamp-messages.md) |
| [stale-for-no-write](writes/stale-for-no-write.md) | `STALE` for a write that nobody made | fixed |
| [a-redelivery-that-erased-a-fill](writes/a-redelivery-that-erased-a-fill.md) | reading before a message's write | fixed |
| [expiries-in-a-transaction](writes/expiries-in-a-transaction.md) | an `EXEC` that half applied | fixed |
| [transactions-that-were-refused](writes/transactions-that-were-refused.md) | expiries that do not fit in one atomic write | fixed |
| [a-delete-that-was-refused-in-part](writes/a-delete-that-was-refused-in-part.md) | `ERR` with some keys deleted | fixed |
| [a-late-value-that-erased-a-fill](writes/a-late-value-that-erased-a-fill.md) | an atomic write that was finished late | fixed, up to a limit |
| [a-copy-of-a-replaced-write](writes/a-copy-of-a-replaced-write.md) | a retried set that erases a later fill | fixed, up to a limit |
| [a-dispute-that-an-extension-skipped](writes/a-dispute-that-an-extension-skipped.md) | an old row from a commit record | replaced by [values and hints](../../docs/design.md#rows-of-a-database) |
| [an-atomic-write-that-inherited-a-dispute](writes/an-atomic-write-that-inherited-a-dispute.md) | a load that replaced an atomic write | replaced by [values and hints](../../docs/design.md#rows-of-a-database) |
| [an-extension-that-disputed-a-sound-value](writes/an-extension-that-disputed-a-sound-value.md) | a load that replaced a value with a sliding TTL | replaced by [values and hints](../../docs/design.md#rows-of-a-database) |
| [listings-and-atomic-writes](writes/listings-and-atomic-writes.md) | counts that missed a write, and listings of a failed one | fixed |
| [a-burst-of-atomic-writes](writes/a-burst-of-atomic-writes.md) | taking turns on a key | fixed |
| [marks-of-refused-writes](writes/marks-of-refused-writes.md) | marks that stalled nodes with room | fixed |
| [marks-from-many-regions](writes/marks-from-many-regions.md) | dividing a key's room for marks | fixed |
| [errors-around-a-leap](writes/errors-around-a-leap.md) | final errors from a node whose time was behind | open |
| [the-largest-transaction](writes/the-largest-transaction.md) | a record that outgrew its limit and spoiled a journal | fixed |
| [gaps-beside-the-late-fixes](writes/gaps-beside-the-late-fixes.md) | misdated plain writes | open: through the stalled node, and two deletes' counts |
| [a-pipeline-that-go-redis-resent](writes/a-pipeline-that-go-redis-resent.md) | writes behind a read that a stock client resends | fixed, but for pipelines that arrive in pieces |
| [a-write-after-an-unanswered-one](writes/a-write-after-an-unanswered-one.md) | a cancelled write that beat its session's next | fixed |
| [a-message-with-two-stamps](writes/a-message-with-two-stamps.md) | a message that took another's ID | fixed |

## Decisions and scripts

| entry | about | state |
| --- | --- | --- |
| [a-results-date](decisions/a-results-date.md) | messages, late writes and a loss erased later decisions | replaced in part by [blind-writes-against-decisions](recovery/blind-writes-against-decisions.md) |
| [what-a-decision-must-see](decisions/what-a-decision-must-see.md) | decisions that missed acknowledged writes, or ran after their timeout | fixed |
| [writes-that-cross-a-decision](decisions/writes-that-cross-a-decision.md) | a message's write or an `EXPIRE` that crossed a decision | replaced in part by [blind-writes-against-decisions](recovery/blind-writes-against-decisions.md) |
| [a-decision-that-its-region-did-not-show](decisions/a-decision-that-its-region-did-not-show.md) | another node missed an answered `INCR` | fixed |
| [a-watch-between-two-replicas](decisions/a-watch-between-two-replicas.md) | two workers took one job, and retries never ended | fixed |
| [a-refused-watch](decisions/a-refused-watch.md) | an unguarded `EXEC`, and a spoilt connection | fixed |
| [halts-follow-a-key](decisions/halts-follow-a-key.md) | holds granted twice, and needless halts, after changes of home, scope or region | fixed |
| [a-release-that-overtook-its-results](decisions/a-release-that-overtook-its-results.md) | a move of a home lost a decision | fixed |
| [decisions-after-a-restore](decisions/decisions-after-a-restore.md) | a cluster from copied files went on deciding | fixed, but for snapshots of volumes |
| [a-halt-that-blamed-the-replicas](decisions/a-halt-that-blamed-the-replicas.md) | the wrong error for a plain decision | fixed |
| [receipts-that-kept-whole-replies](decisions/receipts-that-kept-whole-replies.md) | calls that changed nothing filled memory and disks | fixed, but for short replies |
| [a-pop-refused-with-a-push](decisions/a-pop-refused-with-a-push.md) | a needless `OOM` in a pipeline | fixed |
| [a-script-that-changed-the-libraries](decisions/a-script-that-changed-the-libraries.md) | one user's script read another's key | fixed |
| [work-that-scripts-did-not-pay-for](decisions/work-that-scripts-did-not-pay-for.md) | a short script froze nodes, and compiled ones filled memory | fixed |
| [a-walk-that-skipped-a-field](decisions/a-walk-that-skipped-a-field.md) | `pairs` after `table.remove` | fixed |
| [crossings-that-were-forgotten](decisions/crossings-that-were-forgotten.md) | holds that a restart, a move or a late copy of a delete erased | fixed in part |
| [late-and-early-writes-beside-decisions](decisions/late-and-early-writes-beside-decisions.md) | a delete that leads the clock, a delayed decision, and a write below a mend | open |
| [an-extension-of-an-overruled-message](decisions/an-extension-of-an-overruled-message.md) | a `GETEX` that took an earlier message's value | fixed |
| [a-slow-readers-decisions](decisions/a-slow-readers-decisions.md) | `BUSY` for a client that reads slowly | fixed |
| [five-ways-to-lose-a-decision](decisions/five-ways-to-lose-a-decision.md) | a decision that was given up, two deletes, a forgotten `EXPIRE`, and a message above a set | three fixed, one in part; one cannot be |
| [decisions-after-a-start-from-copies](decisions/decisions-after-a-start-from-copies.md) | writes and holds that were lost after directories were moved | fixed in part |
| [deletes-that-a-result-did-not-overrule](decisions/deletes-that-a-result-did-not-overrule.md) | a message's hold, and a decided delete, that an earlier `DEL` undid | the second is fixed; an attempt at the first failed |
| [a-watch-of-an-evicted-value](decisions/a-watch-of-an-evicted-value.md) | `EXEC` on a value that its `WATCH` had found missing | fixed |
| [a-home-whose-clock-lags](decisions/a-home-whose-clock-lags.md) | an earlier delete that erased a hold just after a restart | open; one attempt failed |
| [three-leads-that-were-no-bugs](decisions/three-leads-that-were-no-bugs.md) | a far `DEL`, a pipelined `WP.SET`, and a refusal's promise | no bugs |

## Rows and transfers

| entry | about | state |
| --- | --- | --- |
| [revisions-on-disk](rows/revisions-on-disk.md) | a late write that beat an archived revision | fixed |
| [disputes-after-an-upgrade](rows/disputes-after-an-upgrade.md) | replicas that differ on an old record's dispute | replaced by [values and hints](../../docs/design.md#rows-of-a-database) |
| [disputes-on-disk](rows/disputes-on-disk.md) | older rows while writes waited on disk | replaced by [values and hints](../../docs/design.md#rows-of-a-database) |
| [rows-with-no-revision](rows/rows-with-no-revision.md) | a late `SetRow` beside calls that give none | fixed |
| [leading-ids-and-disputes](rows/leading-ids-and-disputes.md) | a write whose ID led, and took a row back | replaced by [values and hints](../../docs/design.md#rows-of-a-database) |
| [rows-with-one-digest](rows/rows-with-one-digest.md) | racing fills that did not cancel | fixed |
| [rows-that-are-gone](rows/rows-that-are-gone.md) | a deleted row after "no row" | fixed |
| [a-missing-row-that-hid-other-keys](rows/a-missing-row-that-hid-other-keys.md) | recording an absence in the cache | fixed |
| [an-error-that-erased-a-row](rows/an-error-that-erased-a-row.md) | an absence that replaced a written value | fixed |
| [standby-row-from-a-full-cache](rows/standby-row-from-a-full-cache.md) | a fallback that skipped the primary | fixed |
| [bulk-fills-and-their-window](rows/bulk-fills-and-their-window.md) | warming over a forgotten delete | replaced by [tickets-before-rows](../decisions/commands/tickets-before-rows.md) |
| [bulk-fills-and-parted-clocks](rows/bulk-fills-and-parted-clocks.md) | a delete in a region that missed a leap | replaced by [tickets-before-rows](../decisions/commands/tickets-before-rows.md) |
| [seventeen-falling-revisions](rows/seventeen-falling-revisions.md) | a write that was lent the highest revision | fixed |
| [a-write-just-above-a-miss](rows/a-write-just-above-a-miss.md) | a fill that stepped over a write | open |
| [what-no-cache-can-tell](rows/what-no-cache-can-tell.md) | far standbys, unstamped messages, and keys that share a fallback's bit | open |
| [two-rows-for-a-key](rows/two-rows-for-a-key.md) | rows that cancelled each other, and counted as cached | fixed |
| [fills-after-the-first-upgrade](rows/fills-after-the-first-upgrade.md) | replicas that disagreed after 4eca8de | fixed |
| [a-fill-above-an-old-mark](rows/a-fill-above-an-old-mark.md) | a bulk fill that erased a late atomic write's key | fixed |
| [a-row-forgotten-beside-a-mark](rows/a-row-forgotten-beside-a-mark.md) | an older row from a late atomic write | fixed |
| [disputes-and-the-purge-line](rows/disputes-and-the-purge-line.md) | replicas that disagreed on a dispute after a long cut | replaced by [values and hints](../../docs/design.md#rows-of-a-database) |
| [a-lost-fill-below-a-purged-tombstone](rows/a-lost-fill-below-a-purged-tombstone.md) | replicas that disagreed after a long cut | fixed |
| [imports-and-their-window](rows/imports-and-their-window.md) | an import that undid expiries and evictions | replaced by [tickets-before-rows](../decisions/commands/tickets-before-rows.md) |
| [a-migration-and-sliding-expiries](rows/a-migration-and-sliding-expiries.md) | sessions in use that a migration left out | replaced by [tickets-before-rows](../decisions/commands/tickets-before-rows.md) |
| [an-import-in-a-region-that-evicts](rows/an-import-in-a-region-that-evicts.md) | values that only the importing region had evicted | replaced by [tickets-before-rows](../decisions/commands/tickets-before-rows.md) |
| [an-export-from-a-stranger](rows/an-export-from-a-stranger.md) | keys missing after an address was reused | fixed |
| [an-old-export](rows/an-old-export.md) | an import that undid forgotten deletes | replaced by [tickets-before-rows](../decisions/commands/tickets-before-rows.md) |
| [an-import-that-met-its-own-rows](rows/an-import-that-met-its-own-rows.md) | a restore of several files that stopped half way | fixed |
| [an-export-from-behind-a-cut](rows/an-export-from-behind-a-cut.md) | a fresh export with old rows | fixed |
| [an-expired-row-let-an-older-one-in](rows/an-expired-row-let-an-older-one-in.md) | joined backups that restored a replaced value | fixed |
| [an-import-and-expiries-that-it-missed](rows/an-import-and-expiries-that-it-missed.md) | TTLs that had ended, or were given behind a cut | fixed |
| [an-import-after-a-recovery](rows/an-import-after-a-recovery.md) | an import that restored nothing | fixed |
| [an-export-beside-evictions](rows/an-export-beside-evictions.md) | a backup without keys that one replica had evicted | fixed |
| [a-lease-at-old-addresses](rows/a-lease-at-old-addresses.md) | a fill that outlasted its first nodes | fixed |
| [a-restore-needs-more-memory](rows/a-restore-needs-more-memory.md) | a backup that does not fit where it came from | fixed |
| [an-export-through-a-node-that-lags](rows/an-export-through-a-node-that-lags.md) | a backup without another region's last writes | replaced by [one-token-for-an-export](rows/one-token-for-an-export.md) |
| [one-token-for-an-export](rows/one-token-for-an-export.md) | a backup that is whole as of its start | fixed |
| [benchmarks-that-overlap](rows/benchmarks-that-overlap.md) | right answers that were counted as wrong | fixed |
| [disputes-in-an-export](rows/disputes-in-an-export.md) | an outdated row that a backup made good | fixed |
| [export-of-another-region](rows/export-of-another-region.md) | which region a transfer uses | fixed |
| [export-by-an-old-map](rows/export-by-an-old-map.md) | a scope that was left out | fixed |
| [migration-of-one-shard](rows/migration-of-one-shard.md) | a cluster that passed for one server | fixed |
| [decisions-beside-a-migration](rows/decisions-beside-a-migration.md) | a counter or hash that started from nothing | fixed |
| [migration-by-the-wrong-clock](rows/migration-by-the-wrong-clock.md) | TTLs by the importer's clock | fixed |
| [rows-that-are-not-utf-8](rows/rows-that-are-not-utf-8.md) | text that `fill` changed | fixed |
| [rows-read-before-the-pause](rows/rows-read-before-the-pause.md) | warming rows that were already in hand | fixed in part |
| [a-bulk-row-with-no-revision](rows/a-bulk-row-with-no-revision.md) | an older row after a warmed or imported one | fixed |
| [transfers-with-plain-clients](rows/transfers-with-plain-clients.md) | no backup of a cluster with `plain-clients` | fixed |
| [a-fill-in-a-region-that-evicts](rows/a-fill-in-a-region-that-evicts.md) | rows over values that other replicas had kept | replaced by [tickets-before-rows](../decisions/commands/tickets-before-rows.md) |
| [a-fresh-import-over-evicted-values](rows/a-fresh-import-over-evicted-values.md) | the same, by an import with no flag | fixed |
| [an-import-beside-a-parted-scope](rows/an-import-beside-a-parted-scope.md) | expired keys that came back | fixed |
| [an-export-through-a-stalling-node](rows/an-export-through-a-stalling-node.md) | evicted keys left out, and silent HTTP ports | fixed by [one-token-for-an-export](rows/one-token-for-an-export.md) |
| [an-overwrite-that-crawled](rows/an-overwrite-that-crawled.md) | decided rows that were imported one by one | fixed |
| [a-migration-proves-its-result](rows/a-migration-proves-its-result.md) | ways to lose data and exit 0 | fixed |
| [kinds-in-a-backup](rows/kinds-in-a-backup.md) | a restore that made values of rows, and rows of values | fixed |
| [hints-of-earlier-releases](rows/hints-of-earlier-releases.md) | an upgrade that served a deleted row | fixed |
| [a-row-that-a-decision-touched](rows/a-row-that-a-decision-touched.md) | rows that were no longer cached, and results that were not compressed | open: a minute without fills |
| [rows-after-a-lost-region](rows/rows-after-a-lost-region.md) | an import took a used key for unused | fixed |
| [an-export-is-one-snapshot](rows/an-export-is-one-snapshot.md) | a file with a write but not its dependency, or without a region's writes | fixed; it fails if there is no room |
| [an-import-that-crashed-nodes](rows/an-import-that-crashed-nodes.md) | a refused `WP.RETAIN` that ended its node | fixed |
| [holds-that-a-listing-missed](rows/holds-that-a-listing-missed.md) | an export just after a healing | fixed |
| [a-source-that-failed-over](rows/a-source-that-failed-over.md) | a migration that deleted its own copies | fixed |
| [a-hold-after-an-import](rows/a-hold-after-an-import.md) | a hold from after the export, and rows that undid deletes | open |
| [a-value-that-two-regions-restored](rows/a-value-that-two-regions-restored.md) | an `EXPIRE` with no effect | fixed |
| [a-restore-that-ended-the-fallback](rows/a-restore-that-ended-the-fallback.md) | `UNAVAILABLE` for an application of rows | fixed |
| [a-listing-of-many-waits](rows/a-listing-of-many-waits.md) | `TRYAGAIN` for `KEYS` in an idle cluster | fixed, but for a starved machine |
| [a-survey-by-a-stopping-node](rows/a-survey-by-a-stopping-node.md) | advice to give `--gone` for a healthy region | fixed |
| [transfers-that-stay-open](rows/transfers-that-stay-open.md) | what was tried for each | open |

## Clients and middleware

| entry | about | state |
| --- | --- | --- |
| [refusals-beside-a-copy](clients/refusals-beside-a-copy.md) | "no write was made", of writes that were | fixed |
| [unseen-suspensions](clients/unseen-suspensions.md) | a write that was made twice | fixed |
| [the-wrong-cluster](clients/the-wrong-cluster.md) | a token that read with no past | fixed |
| [one-deadline](clients/one-deadline.md) | calls that outlasted their timeout | fixed |
| [an-outage-in-a-page](clients/an-outage-in-a-page.md) | a token of 35 KB | fixed |
| [copies-of-large-writes](clients/copies-of-large-writes.md) | hedges that choked a link | fixed |
| [copies-that-went-back-to-a-silent-server](clients/copies-that-went-back-to-a-silent-server.md) | a busy server ranked with a dead one | fixed |
| [copies-that-starved-each-other](clients/copies-that-starved-each-other.md) | one ration for second and third copies | fixed |
| [callers-who-leave](clients/callers-who-leave.md) | short deadlines that never left a paused node | fixed |
| [keys-in-spans](clients/keys-in-spans.md) | errors that quoted keys | fixed |
| [two-fakes](clients/two-fakes.md) | fakes that took each other's tokens | fixed |
| [fakes-and-late-messages](clients/fakes-and-late-messages.md) | messages' writes that only the fakes accepted | fixed in part |
| [a-freed-generators-session](clients/a-freed-generators-session.md) | a Python generator at a freed one's address | replaced by [python-never-guesses](../decisions/clients/python-never-guesses.md) |
| [a-resumed-generators-call-through-asgiref](clients/a-resumed-generators-call-through-asgiref.md) | `sync_to_async` behind a keep-alive wrapper | replaced by [python-never-guesses](../decisions/clients/python-never-guesses.md) |
| [unchecked-loads](clients/unchecked-loads.md) | what Node.js cached unchecked | fixed |
| [half-a-surrogate-pair](clients/half-a-surrogate-pair.md) | keys that collided in Node.js | fixed |
| [interrupted-python-calls](clients/interrupted-python-calls.md) | signals that shifted replies | fixed |
| [async-client-after-a-fork](clients/async-client-after-a-fork.md) | a connection shared with the parent | fixed |
| [a-socket-that-takes-nothing](clients/a-socket-that-takes-nothing.md) | a write that spun under gevent | fixed |
| [django-get-or-set](clients/django-get-or-set.md) | a default that replaced a saved value | fixed |
| [django-saves-in-a-cut](clients/django-saves-in-a-cut.md) | a save that spun | fixed |
| [django-saves-in-overload](clients/django-saves-in-overload.md) | bookings turned away at their save | fixed |
| [django-logout-on-a-full-cache](clients/django-logout-on-a-full-cache.md) | a logout that `OOM` stopped | fixed |
| [django-redis-increments](clients/django-redis-increments.md) | a refusal that the library cannot emulate | fixed |
| [calls-after-the-header](clients/calls-after-the-header.md) | responses whose token lacked their later calls | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [a-save-inside-end](clients/a-save-inside-end.md) | a login's cookie that lacked its session's save | replaced in part by [handles-in-nodejs](../decisions/clients/handles-in-nodejs.md) |
| [a-trailer-that-was-dropped](clients/a-trailer-that-was-dropped.md) | promising a trailer, so that a caller can miss it | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [a-python-server-mended-a-stream](clients/a-python-server-mended-a-stream.md) | broken streams that looked whole | fixed |
| [a-stamp-by-another-clock](clients/a-stamp-by-another-clock.md) | a message that beat its sender's next write | replaced by [servers-stamp-messages](../decisions/protocol/servers-stamp-messages.md) |
| [django-unpickled-what-a-writer-stored](clients/django-unpickled-what-a-writer-stored.md) | signing Django's values | fixed |
| [a-recovery-mended-a-broken-response](clients/a-recovery-mended-a-broken-response.md) | a `recover()` that let an old token through | fixed |
| [a-long-document-is-broken-off](clients/a-long-document-is-broken-off.md) | a write after 256 KiB with a length | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [a-token-that-stands-still](clients/a-token-that-stands-still.md) | reads that add nothing to a token | open |
| [a-flush-round-the-middleware](clients/a-flush-round-the-middleware.md) | a 402 that arrived as 200 | fixed |
| [tokens-in-grpc-replies](clients/tokens-in-grpc-replies.md) | a stream's header and replies | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [a-grpc-caller-without-a-token](clients/a-grpc-caller-without-a-token.md) | a stream that failed for an outside caller | fixed |
| [outdated-copies-of-the-header](clients/outdated-copies-of-the-header.md) | proxies that forwarded the token that came in | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [a-stored-incoming-header](clients/a-stored-incoming-header.md) | a request's own header, dropped or refused | fixed |
| [sessions-in-pools](clients/sessions-in-pools.md) | callbacks and trailers in another's session | replaced by [handles-in-nodejs](../decisions/clients/handles-in-nodejs.md) |
| [a-requests-own-callbacks](clients/a-requests-own-callbacks.md) | judging a socket by who writes to it | replaced by [handles-in-nodejs](../decisions/clients/handles-in-nodejs.md) |
| [a-dependency-that-ends-late](clients/a-dependency-that-ends-late.md) | FastAPI's writes after the response | open |
| [background-tasks-behind-middleware](clients/background-tasks-behind-middleware.md) | tasks that held a response up, or could not write | fixed |
| [a-dependencys-delete-was-refused](clients/a-dependencys-delete-was-refused.md) | `LATEWRITE` after a commit | open |
| [a-background-task-broke-its-response](clients/a-background-task-broke-its-response.md) | a replaced token that a fork brought back | fixed |
| [a-given-token-was-replaced](clients/a-given-token-was-replaced.md) | joining the sender's token | fixed |
| [celery-retries-grew-the-token](clients/celery-retries-grew-the-token.md) | a token that each retry joined again | fixed |
| [cookies-that-were-not-set](clients/cookies-that-were-not-set.md) | `sendFile`, exceptions and another site's POST | fixed |
| [cookies-in-what-a-cdn-keeps](clients/cookies-in-what-a-cdn-keeps.md) | responses that only a CDN shares | fixed |
| [a-cookie-for-each-response](clients/a-cookie-for-each-response.md) | a proxy that could not merge tokens | fixed |
| [node-middleware-and-writehead](clients/node-middleware-and-writehead.md) | a bad header that ended the process | fixed |
| [a-task-that-outlived-its-with](clients/a-task-that-outlived-its-with.md) | the request's session in a task under asgiref | fixed in part |
| [a-stream-that-runs-an-event-loop](clients/a-stream-that-runs-an-event-loop.md) | a task lost its session at the next chunk | fixed in part |
| [nil-and-prepared-replies](clients/nil-and-prepared-replies.md) | gRPC replies that silently lacked the token | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [a-generator-closed-in-a-loop](clients/a-generator-closed-in-a-loop.md) | a `finally` in its closer's session | replaced by [python-never-guesses](../decisions/clients/python-never-guesses.md) |
| [an-early-save-undid-a-logout](clients/an-early-save-undid-a-logout.md) | express-session's data, saved out of turn | fixed |
| [a-decoder-stops-before-the-trailer](clients/a-decoder-stops-before-the-trailer.md) | a caller that never reads a body's end | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [nodejs-callers-over-http2](clients/nodejs-callers-over-http2.md) | a crash, and a dropped trailer | replaced in part by [handles-in-nodejs](../decisions/clients/handles-in-nodejs.md) |
| [progress-taken-for-a-pool](clients/progress-taken-for-a-pool.md) | a job that wrote to others' streams | fixed, but for long polls |
| [a-proxy-ended-before-the-trailer](clients/a-proxy-ended-before-the-trailer.md) | a flush after a body's last byte | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [a-stream-overtook-a-save](clients/a-stream-overtook-a-save.md) | a login that was saved with no callback | fixed |
| [a-gateways-token-grew](clients/a-gateways-token-grew.md) | remnants that nothing removed | fixed in part |
| [replies-with-no-room](clients/replies-with-no-room.md) | gogofaster's messages | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [a-stamp-by-the-slowest-clock](clients/a-stamp-by-the-slowest-clock.md) | messages in a process with two clusters | replaced by [servers-stamp-messages](../decisions/protocol/servers-stamp-messages.md) |
| [a-logout-that-was-not-awaited](clients/a-logout-that-was-not-awaited.md) | express-session's calls with no callback | fixed |
| [a-write-in-a-lenders-session](clients/a-write-in-a-lenders-session.md) | a pool's callback in a new session's stream | fixed in part |
| [a-length-that-gzip-dropped](clients/a-length-that-gzip-dropped.md) | a short body that looked whole on a Unix socket | fixed |
| [a-generator-took-its-callers-session](clients/a-generator-took-its-callers-session.md) | a nested `with` in a Python generator | replaced by [python-never-guesses](../decisions/clients/python-never-guesses.md) |
| [a-handler-linked-to-a-chords-branches](clients/a-handler-linked-to-a-chords-branches.md) | a Celery error handler with one branch's session | replaced by [python-never-guesses](../decisions/clients/python-never-guesses.md) |
| [a-token-in-a-reply-with-no-marshal](clients/a-token-in-a-reply-with-no-marshal.md) | a token among a gRPC reply's bytes | fixed |
| [a-protobuf-codec-of-another-name](clients/a-protobuf-codec-of-another-name.md) | gRPC replies that bring no token | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [a-branch-that-ends-in-a-chord](clients/a-branch-that-ends-in-a-chord.md) | Celery's error handlers in nested chords | replaced by [python-never-guesses](../decisions/clients/python-never-guesses.md) |
| [what-a-generator-starts](clients/what-a-generator-starts.md) | the sessions of a Python generator's tasks | replaced by [python-never-guesses](../decisions/clients/python-never-guesses.md) |
| [a-trailer-that-repeats-its-header](clients/a-trailer-that-repeats-its-header.md) | a gateway's stream that was broken off | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [an-openers-token-in-later-responses](clients/an-openers-token-in-later-responses.md) | a Node.js pool that spread one request's token | fixed |
| [requests-that-inherit-a-context](clients/requests-that-inherit-a-context.md) | a leak in the ASGI middleware | fixed |
| [a-header-before-the-first-chunk](clients/a-header-before-the-first-chunk.md) | Python's event streams, and Django's gzip | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [fakes-staler-than-the-cache](clients/fakes-staler-than-the-cache.md) | old rows that only the fakes gave | fixed in part |
| [an-exit-that-never-began](clients/an-exit-that-never-began.md) | a signal as a Python session ends | fixed |
| [the-head-of-a-stream](clients/the-head-of-a-stream.md) | a dependency's write after an answer to HEAD | open |
| [a-logouts-mark-expired](clients/a-logouts-mark-expired.md) | a Django session that outlived its logout | replaced by [python-never-guesses](../decisions/clients/python-never-guesses.md) |
| [a-chords-error-handler](clients/a-chords-error-handler.md) | a Celery handler in one branch's session | replaced by [python-never-guesses](../decisions/clients/python-never-guesses.md) |
| [trailers-by-host-and-port](clients/trailers-by-host-and-port.md) | a dropped trailer, and the host's other ports | replaced by [streams-by-marks](../decisions/clients/streams-by-marks.md) |
| [uvicorn-behind-other-middleware](clients/uvicorn-behind-other-middleware.md) | a stream that was not broken off | fixed |
| [a-default-that-was-a-fill](clients/a-default-that-was-a-fill.md) | a `get_or_set` that erased a value | fixed for constants |
| [a-body-that-undici-still-held](clients/a-body-that-undici-still-held.md) | a Node.js proxy that crashed, and a WebSocket that was not followed | fixed |
| [a-logout-that-saw-nothing](clients/a-logout-that-saw-nothing.md) | five faults of the Express and Django stores | fixed |
| [marks-that-were-dropped](clients/marks-that-were-dropped.md) | nine paths to a stale read | fixed |
| [connectors-that-did-harm](clients/connectors-that-did-harm.md) | a hang, a cut stream, a growing token, and needless refusals | fixed, but for a large response's cookie |
| [other-servers-and-layers](clients/other-servers-and-layers.md) | nine faults with gRPC, baggage, Echo, Daphne, uWSGI and Hypercorn | fixed |
| [a-cut-off-node-and-a-cookie](clients/a-cut-off-node-and-a-cookie.md) | a node that took a healthy region for silent | fixed |
| [a-lock-left-held-in-python-3-14](clients/a-lock-left-held-in-python-3-14.md) | a hang after a signal | fixed |
| [a-decision-in-a-fake](clients/a-decision-in-a-fake.md) | a fake that hid a dropped token | fixed |
| [an-express-login-that-ended-at-30-days](clients/an-express-login-that-ended-at-30-days.md) | a longer life that was not stored | fixed |
| [a-unary-reply-that-was-read-as-a-stream](clients/a-unary-reply-that-was-read-as-a-stream.md) | a gRPC reply that came ahead of its token | fixed, but for retries through a generic proxy |
| [the-rows-of-the-clients](clients/the-rows-of-the-clients.md) | what became of each known bug | open |

## Storage and connections

| entry | about | state |
| --- | --- | --- |
| [evictions-that-travelled](storage/evictions-that-travelled.md) | one replica's evictions that erased another's values | fixed |
| [evictions-and-a-change-of-scope](storage/evictions-and-a-change-of-scope.md) | an evicted value that came back | fixed |
| [read-through-and-memory](storage/read-through-and-memory.md) | loads that pulled waiting writes off the disk | fixed |
| [a-lease-and-the-disk](storage/a-lease-and-the-disk.md) | records that a slow fill keeps | fixed for short-lived keys |
| [tombstones-and-the-disk](storage/tombstones-and-the-disk.md) | short-lived keys beyond the documented disk | open |
| [old-keys-that-expired-together](storage/old-keys-that-expired-together.md) | an empty cache that refused writes | open |
| [missing-rows-that-refused-writes](storage/missing-rows-that-refused-writes.md) | absences that counted as short-lived keys | fixed |
| [outrunning-a-compaction](storage/outrunning-a-compaction.md) | pacing writers by the journal | fixed |
| [expiring-together](storage/expiring-together.md) | values that are freed late | open |
| [memory-outside-the-budgets](storage/memory-outside-the-budgets.md) | `GETEX`, listings and idle buffers | fixed |
| [connections-and-the-memory-bound](storage/connections-and-the-memory-bound.md) | how many clients fit | fixed |
| [info-at-a-starting-node](storage/info-at-a-starting-node.md) | a panic at `INFO` | fixed |
| [removed-users-pipeline](storage/removed-users-pipeline.md) | a removed user that went on writing | fixed |
| [what-a-writer-could-learn](storage/what-a-writer-could-learn.md) | guesses at values, and counts of keys | fixed |
| [closed-as-stalled](storage/closed-as-stalled.md) | busy pipelines and slow readers | fixed |
| [one-connection-shut-the-gate](storage/one-connection-shut-the-gate.md) | one backlog that passed for overload | fixed |
| [tokens-that-nobody-can-cover](storage/tokens-that-nobody-can-cover.md) | made-up tokens that held up sound calls | fixed |
| [one-get-failed-its-neighbours](storage/one-get-failed-its-neighbours.md) | an `ERR` for a whole run of reads | fixed |
| [an-expiry-of-an-evicted-key](storage/an-expiry-of-an-evicted-key.md) | a TTL that other replicas never got | replaced by [a-ttl-change-that-finds-nothing](../decisions/storage/a-ttl-change-that-finds-nothing.md) |
| [expiries-that-evictions-hid](storage/expiries-that-evictions-hid.md) | in a cut, across a pause, after a copy, and once nothing evicts | replaced by [a-ttl-change-that-finds-nothing](../decisions/storage/a-ttl-change-that-finds-nothing.md) |
| [a-late-copy-of-a-fill](storage/a-late-copy-of-a-fill.md) | a resend that undid a change of TTL | open: a bulk fill's extension |
| [a-relay-that-cannot-send](storage/a-relay-that-cannot-send.md) | a relay that stalled its machine | open: heavy loss |
| [a-round-by-the-wall-clock](storage/a-round-by-the-wall-clock.md) | a node with a relay, and a clock that stepped back | fixed |
| [a-scratch-page-that-cannot-be-read](storage/a-scratch-page-that-cannot-be-read.md) | a read error that ended a node | fixed |
| [a-salvage-and-memory](storage/a-salvage-and-memory.md) | five times the limit after a restore | open |
| [a-purge-overtook-a-salvage](storage/a-purge-overtook-a-salvage.md) | lost deletes that were never repeated | fixed |
| [a-small-backlog-on-full-nodes](storage/a-small-backlog-on-full-nodes.md) | logs with no room to borrow | open |
| [checkpoints-that-were-cut-short](storage/checkpoints-that-were-cut-short.md) | a copy on disk for each crash | fixed, but for a planned restart of a replica with tombstones on disk |
| [owner-ids](storage/owner-ids.md) | more stores than an arena could name | fixed |
| [a-transaction-revived-a-deleted-key](storage/a-transaction-revived-a-deleted-key.md) | a late change of TTL after a purge | fixed |
| [refused-at-once-for-a-write](storage/refused-at-once-for-a-write.md) | a dead shard that failed a whole pipeline | fixed |
| [cursors-in-a-float](storage/cursors-in-a-float.md) | `SCAN` cursors above 2⁵³ | fixed |
| [node-redis-and-replicas](storage/node-redis-and-replicas.md) | a node in two roles | fixed |
| [restarting-relays](storage/restarting-relays.md) | reads refused as relays stopped | fixed |
| [relays-behind-a-firewall](storage/relays-behind-a-firewall.md) | the way back from a forgetful firewall | fixed |
| [a-quicker-detour](storage/a-quicker-detour.md) | a sound region that looked late | fixed |
| [a-route-that-changed-under-a-call](storage/a-route-that-changed-under-a-call.md) | a call that asked no sound replica after a new map | fixed |
| [late-reads-in-a-healing](storage/late-reads-in-a-healing.md) | where a healing node's time goes, and what a link allows in a second | open |
| [tombstones-counted-out-twice](storage/tombstones-counted-out-twice.md) | `DBSIZE` counted keys that were gone | fixed |
| [leases-in-a-row](storage/leases-in-a-row.md) | the disk's bound between brief fills | open |
| [a-late-healing-through-a-short-queue](storage/a-late-healing-through-a-short-queue.md) | convergence in 1.15 s, now and then | fixed by one flight, and copies of what TCP has not delivered |
| [logs-that-nobody-reads](storage/logs-that-nobody-reads.md) | nodes that their logs' reader blocked or ended | fixed |
| [getex-read-before-it-had-room](storage/getex-read-before-it-had-room.md) | a crowd of `GETEX` passed the bound on memory | fixed |
| [large-collections-read-together](storage/large-collections-read-together.md) | memory that readers of one hash took | fixed |
| [room-for-every-reply](storage/room-for-every-reply.md) | replies and commands that no budget counted | open: large commands, and input buffers |
| [commands-that-waited-in-three-copies](storage/commands-that-waited-in-three-copies.md) | large commands that took a node to its bound | fixed |
| [windows-that-ignored-replies](storage/windows-that-ignored-replies.md) | one pipeline that took a node far past its bound | open; a fix undid writes, and was taken out |
| [a-crowd-of-busy-connections](storage/a-crowd-of-busy-connections.md) | reads that waited seconds behind pipelines | open: plain `SET`s, and scripts |
| [bounds-that-stay-open](storage/bounds-that-stay-open.md) | seven bounds of memory, disk and time | open |
| [no-headroom-in-an-overfull-shard](storage/no-headroom-in-an-overfull-shard.md) | holds that could not be released | fixed |
| [keys-that-wait-on-disk](storage/keys-that-wait-on-disk.md) | empty values, and a page of `SCAN` with no bound | fixed |
| [keys-with-a-byte-order-mark](storage/keys-with-a-byte-order-mark.md) | a removed user still logged in | fixed |
| [a-page-of-crafted-keys](storage/a-page-of-crafted-keys.md) | a listing that held its node | fixed |
| [a-lagging-region-that-was-cut-off](storage/a-lagging-region-that-was-cut-off.md) | writers that waited for a silent region | fixed, unless the cut is one-way |
| [forwarding-while-the-disk-blocks](storage/forwarding-while-the-disk-blocks.md) | a node that freezes with its disk | open |
| [a-copy-on-a-slow-link](storage/a-copy-on-a-slow-link.md) | a copy that never ends | open |
| [the-bounds-row-by-row](storage/the-bounds-row-by-row.md) | where each bound of memory, disk and time stands | open |
| [time-limits-that-stay-open](storage/time-limits-that-stay-open.md) | what was tried for each missed limit | open |

## Recovery and membership

| entry | about | state |
| --- | --- | --- |
| [full-disks-and-a-second-cut](recovery/full-disks-and-a-second-cut.md) | a whole journal that lost its proof | fixed |
| [a-volume-mounted-again](recovery/a-volume-mounted-again.md) | a journal that counted as whole without proof | fixed |
| [a-snapshot-took-a-name](recovery/a-snapshot-took-a-name.md) | a copy of a volume that passed for its successor | fixed |
| [a-lost-history-and-a-further-restart](recovery/a-lost-history-and-a-further-restart.md) | a stale read after a restore and a restart | fixed |
| [a-lost-history-and-a-later-recovery](recovery/a-lost-history-and-a-later-recovery.md) | a token that nobody judged | open |
| [a-joined-token-from-just-after-a-backup](recovery/a-joined-token-from-just-after-a-backup.md) | dropped times that no replica saw | fixed |
| [a-merge-in-the-go-client](recovery/a-merge-in-the-go-client.md) | a merge that hid a lost history | fixed |
| [power-under-the-first-release](recovery/power-under-the-first-release.md) | an exception that covered a loss of power | replaced by [upgrading-what-cannot-be-proved](../decisions/restarts/upgrading-what-cannot-be-proved.md) |
| [what-no-node-can-tell](recovery/what-no-node-can-tell.md) | what stays after several faults, and why | open |
| [power-to-two-under-load](recovery/power-to-two-under-load.md) | shards emptied with nothing lost | fixed |
| [snapshots-with-sync-always](recovery/snapshots-with-sync-always.md) | a write just after a snapshot | open |
| [writers-after-a-loss](recovery/writers-after-a-loss.md) | a session that only writes, and was never told | fixed |
| [writers-after-a-retirement](recovery/writers-after-a-retirement.md) | a writer whose write went with its region | fixed |
| [what-a-loss-spares](recovery/what-a-loss-spares.md) | later writes that a loss hid | open |
| [a-loss-elsewhere](recovery/a-loss-elsewhere.md) | `LOST` for a session that needed nothing of it | open |
| [many-restarts](recovery/many-restarts.md) | two lists of 16 | fixed |
| [times-in-an-outage](recovery/times-in-an-outage.md) | honest times that a restarted group refused | open |
| [a-third-replica-that-was-replaced](recovery/a-third-replica-that-was-replaced.md) | a rebuild that dropped the only copy of what a restore lacked | fixed, but for some restores beside a third node that starts empty |
| [recovering-under-a-restored-map](recovery/recovering-under-a-restored-map.md) | groups that waited for good | fixed |
| [a-loss-and-a-change-of-scope](recovery/a-loss-and-a-change-of-scope.md) | a miss in place of `LOST` | fixed; a needless `LOST` is open |
| [a-dependent-that-was-not-yet-committed](recovery/a-dependent-that-was-not-yet-committed.md) | a write that an inquest missed | fixed |
| [a-region-copied-from-one-that-evicts](recovery/a-region-copied-from-one-that-evicts.md) | values that a new region lacked | fixed |
| [a-takeover-that-broke-off](recovery/a-takeover-that-broke-off.md) | a lost disk amid a fence | fixed |
| [a-retirement-that-was-not-saved](recovery/a-retirement-that-was-not-saved.md) | a retired region that came back | fixed |
| [a-restored-region-that-waits](recovery/a-restored-region-that-waits.md) | refusals in a sound region | fixed |
| [a-watermark-without-its-refusals](recovery/a-watermark-without-its-refusals.md) | stale reads at a node that was away | fixed |
| [a-region-that-returns-in-parts](recovery/a-region-that-returns-in-parts.md) | a cut that rested in an outage | fixed |
| [a-gap-that-hid-a-third-region](recovery/a-gap-that-hid-a-third-region.md) | hidden writes beside a group that is down | open |
| [a-broken-copy](recovery/a-broken-copy.md) | a new region that lacked older keys | fixed |
| [handing-a-replica-over](recovery/handing-a-replica-over.md) | one crash at the end of a move | fixed |
| [a-death-during-a-move](recovery/a-death-during-a-move.md) | repairs that never began | fixed |
| [a-drain-that-was-forgotten](recovery/a-drain-that-was-forgotten.md) | drained nodes that came back as new | fixed |
| [a-region-added-too-soon](recovery/a-region-added-too-soon.md) | what `region add` waits for | fixed |
| [retiring-without-an-heir](recovery/retiring-without-an-heir.md) | a planned retirement that lost a scope's writes | fixed |
| [two-retirements](recovery/two-retirements.md) | closing the last open region | fixed |
| [a-minority-and-the-scopes](recovery/a-minority-and-the-scopes.md) | cut-off voters that took back a scope | fixed |
| [a-scopes-dead-region](recovery/a-scopes-dead-region.md) | holding the floor back, so that one death stalls nobody | open |
| [tidings-of-a-scope](recovery/tidings-of-a-scope.md) | a scope emptied by a region that never wrote | open |
| [viewed-too-far](recovery/viewed-too-far.md) | a plain read that cost a shard its values | replaced by [failing-over-from-a-scopes-region](recovery/failing-over-from-a-scopes-region.md) |
| [finishing-behind-a-cut](recovery/finishing-behind-a-cut.md) | a finisher's entries that counted as lost writes | fixed |
| [failing-over-from-a-scopes-region](recovery/failing-over-from-a-scopes-region.md) | writes that were hidden after a failover | open |
| [failing-over-within-a-scope](recovery/failing-over-within-a-scope.md) | writes that were dropped after a failover to the scope's other region | fixed |
| [an-outsiders-own-silence](recovery/an-outsiders-own-silence.md) | a node that heard nobody, and took a scope for out | open |
| [the-last-visitors-of-an-outsider](recovery/the-last-visitors-of-an-outsider.md) | visitors that could write nowhere during a cut | fixed |
| [two-of-a-scopes-three-regions](recovery/two-of-a-scopes-three-regions.md) | a scope emptied when two of its regions went together | fixed |
| [floors-that-stopped-apart](recovery/floors-that-stopped-apart.md) | sessions that could not move between healthy regions | fixed |
| [a-ttl-shorter-than-the-way-round](recovery/a-ttl-shorter-than-the-way-round.md) | a needless `BADID` after a move | fixed |
| [a-held-floor-in-status](recovery/a-held-floor-in-status.md) | a lag that status did not show | fixed |
| [founded-twice](recovery/founded-twice.md) | a new group that never served after a loss of power | fixed |
| [a-retirement-amid-a-change-of-scope](recovery/a-retirement-amid-a-change-of-scope.md) | a key that a change of scope left behind | fixed |
| [far-reads-of-a-parted-scope](recovery/far-reads-of-a-parted-scope.md) | snapshots that were refused while a scope's regions were parted | fixed |
| [a-floor-that-spread](recovery/a-floor-that-spread.md) | one outsider that stalled a scope's survivor for all | open |
| [far-callers-that-could-write-nothing](recovery/far-callers-that-could-write-nothing.md) | sessions stranded by a cut just after a far call | open |
| [reads-that-went-back-on-a-new-connection](recovery/reads-that-went-back-on-a-new-connection.md) | why a connection that cannot write stays open | fixed |
| [far-readers-taken-for-visitors](recovery/far-readers-taken-for-visitors.md) | reads refused to sessions that never left their region | open |
| [a-change-of-scope-on-a-full-node](recovery/a-change-of-scope-on-a-full-node.md) | a search for keys that never began | fixed |
| [a-far-write-ahead-of-its-past](recovery/a-far-write-ahead-of-its-past.md) | a token that came a quicker way than the stream | fixed |
| [the-node-that-links-two](recovery/the-node-that-links-two.md) | a stop that was not safe | fixed |
| [a-replacement-that-was-ready](recovery/a-replacement-that-was-ready.md) | `/readyz` on a node that held nothing | fixed |
| [tools-that-said-all-was-well](recovery/tools-that-said-all-was-well.md) | a closed region, a skipped node and colliding ports | fixed |
| [alarms-without-cause](recovery/alarms-without-cause.md) | a planned move, and a cache that evicts | fixed |
| [arguments-that-are-not-text](recovery/arguments-that-are-not-text.md) | a prefix that was changed into another | fixed |
| [a-very-long-dead-after](recovery/a-very-long-dead-after.md) | a wait that overflowed | fixed |
| [a-roll-that-kept-a-broken-pod](recovery/a-roll-that-kept-a-broken-pod.md) | Kubernetes with a spare, after a bad change | fixed |
| [a-drain-that-blamed-the-dead-node](recovery/a-drain-that-blamed-the-dead-node.md) | a rebuild in a nearly full region | fixed |
| [settled-while-out-of-office](recovery/settled-while-out-of-office.md) | a resumed replica showed a write that was not secure | fixed |
| [barring-old-ids](recovery/barring-old-ids.md) | what other regions promise before a recovery hides values | fixed |
| [a-gap-that-newcomers-copied](recovery/a-gap-that-newcomers-copied.md) | moves and rebuilds before a retirement emptied a survivor's shard | replaced in part by [a-retirement-waits-for-the-operator](../decisions/membership/a-retirement-waits-for-the-operator.md) |
| [an-aggregator-that-heard-only-itself](recovery/an-aggregator-that-heard-only-itself.md) | the cut passed sound groups, which a retirement then emptied | fixed |
| [dependents-that-came-with-a-copy](recovery/dependents-that-came-with-a-copy.md) | an inquest overlooked the writes of rebuilt nodes | fixed |
| [a-slow-clock-shortened-an-outage](recovery/a-slow-clock-shortened-an-outage.md) | TTLs that one wrong clock extended | fixed |
| [a-clock-that-a-reboot-put-right](recovery/a-clock-that-a-reboot-put-right.md) | expired values after a reboot, for one wrong clock | fixed |
| [a-copy-whose-ends-counted-differently](recovery/a-copy-whose-ends-counted-differently.md) | a group that never came back from a loss of power | fixed |
| [two-restarts-at-once](recovery/two-restarts-at-once.md) | two commands stopped one group | fixed |
| [a-restart-that-went-back](recovery/a-restart-that-went-back.md) | a restart into an earlier release stopped every node | fixed |
| [a-restore-that-was-repeated](recovery/a-restore-that-was-repeated.md) | a planned restart repeated `--restored` | fixed |
| [a-sync-beside-a-retirement](recovery/a-sync-beside-a-retirement.md) | a planned retirement refused syncs, and ended streams | fixed |
| [input-that-the-tools-passed](recovery/input-that-the-tools-passed.md) | prefixes with a star, and settings of another node | fixed |
| [a-group-that-was-founded-late](recovery/a-group-that-was-founded-late.md) | a needless loss beside a new region | fixed |
| [a-scope-in-an-unknown-region](recovery/a-scope-in-an-unknown-region.md) | a scope that was called abandoned | fixed |
| [restores-that-stay-open](recovery/restores-that-stay-open.md) | two cases of undeclared restores | open |
| [seeds-after-decisions](recovery/seeds-after-decisions.md) | seven failing schedules, traced | open: a needless loss and a refusal |
| [seeds-at-the-end-of-the-fixes](recovery/seeds-at-the-end-of-the-fixes.md) | failing schedules, traced; a holder that read an overruled message; `LOST` after an expiry in a commit record; a decider that hears nobody | fixed in part; open: needless refusals |
| [three-seeds-and-a-dropped-ttl](recovery/three-seeds-and-a-dropped-ttl.md) | a decision that misses a repeated message; a change of TTL that a loss drops; a loss in a removed scope | open |
| [a-hold-that-a-restore-gave-up](recovery/a-hold-that-a-restore-gave-up.md) | an earlier delete that erases a hold after two disks are restored | open |
| [an-era-ahead-of-its-loss](recovery/an-era-ahead-of-its-loss.md) | a value and then a miss, during a recovery | fixed |
| [a-restore-beside-loads](recovery/a-restore-beside-loads.md) | values that a restore lost, though it succeeded | fixed |
| [what-stock-clients-send-again](recovery/what-stock-clients-send-again.md) | pipelines that counted twice at a node that was cut off or drained | fixed, but for old redis-py and some pipelines |
| [gaps-in-the-tools](recovery/gaps-in-the-tools.md) | an upgrade that kept memory, a retirement into a halt, a slow migration, and new peer ports | fixed; four others are open |
| [blind-writes-against-decisions](recovery/blind-writes-against-decisions.md) | late and crossing writes that erased decisions, and retries that were refused for good | fixed, but for a late commit; one part cannot be |
| [a-write-as-its-id-lapses](recovery/a-write-as-its-id-lapses.md) | an acknowledged write that a decision beat | fixed |
| [writes-with-no-version-to-pass](recovery/writes-with-no-version-to-pass.md) | an unanswered first call, or a write behind a sync, that beat a later write | fixed |
| [a-fallback-with-the-same-text](recovery/a-fallback-with-the-same-text.md) | three ways to forget a second fallback | fixed |
| [stamps-of-retries-and-copies](recovery/stamps-of-retries-and-copies.md) | Celery's retries and callbacks, and a copied `none` | fixed |
| [a-retry-and-an-undone-decision](recovery/a-retry-and-an-undone-decision.md) | a Celery retry that believed a released hold | fixed, but for scripts |
| [a-passed-write-and-a-leap](recovery/a-passed-write-and-a-leap.md) | a Node.js write that beat a later one | fixed, but for leaps of a minute |
| [a-stream-beside-an-unsent-write](recovery/a-stream-beside-an-unsent-write.md) | a stream that an outage aborted | fixed in part |
| [a-reset-that-uvloop-put-off](recovery/a-reset-that-uvloop-put-off.md) | a broken stream that looked whole | fixed |
| [a-value-in-another-cluster](recovery/a-value-in-another-cluster.md) | a fallback that another cluster's value ended | fixed |
| [a-soft-limit-during-a-send](recovery/a-soft-limit-during-a-send.md) | a Celery retry with an old token | fixed |
| [a-request-behind-its-token](recovery/a-request-behind-its-token.md) | a gRPC request that missed a write | fixed in part |
| [raw-headers-with-an-old-token](recovery/raw-headers-with-an-old-token.md) | a Node.js proxy's old token | fixed |
| [a-cookie-for-a-partly-resolved-mark](recovery/a-cookie-for-a-partly-resolved-mark.md) | a cookie that got `BADTOKEN` | fixed |
| [a-touch-that-undid-a-login](recovery/a-touch-that-undid-a-login.md) | four faults of the Express store | fixed |
| [outages-that-ended-other-streams](recovery/outages-that-ended-other-streams.md) | five needless failures of streams and messages | fixed |
| [granian-and-daphne](recovery/granian-and-daphne.md) | dropped headers, and broken streams that looked whole | fixed, but a caller may wait |
| [a-fakes-failed-script](recovery/a-fakes-failed-script.md) | fakes that undid a failed script's writes | fixed |
| [echos-error-handler](recovery/echos-error-handler.md) | a write that Echo's error handler makes after the middleware has returned | open |
| [what-a-delete-counts](recovery/what-a-delete-counts.md) | a reader that saw part of a `DEL`, and wrong counts | open; one attempt failed |
| [the-proofs-checked](recovery/the-proofs-checked.md) | what each proof of a limit covers | current |
| [a-change-of-ttl-that-was-dropped](recovery/a-change-of-ttl-that-was-dropped.md) | an `EXPIRE` beside a first decision or a twin | fixed |
| [long-replies-on-a-full-shard](recovery/long-replies-on-a-full-shard.md) | `BUSY` for deletes and changes of TTL | fixed, but for calls with an ID |
| [a-counter-that-filled-its-shard](recovery/a-counter-that-filled-its-shard.md) | receipts that got other writes `OOM` | fixed |
| [links-that-outlived-their-keys](recovery/links-that-outlived-their-keys.md) | a leaked key that worked until a restart | fixed |
| [fuzzing-the-interpreter](recovery/fuzzing-the-interpreter.md) | work that scripts did not count | fixed |
| [an-error-from-an-old-table](recovery/an-error-from-an-old-table.md) | a needless `ERR` from a node with old scopes | fixed |
| [a-large-response-that-marked-a-browser](recovery/a-large-response-that-marked-a-browser.md) | a browser that lost its fallbacks to one large file | fixed only for one write with no length |
| [what-no-client-can-know](recovery/what-no-client-can-know.md) | why seven bugs of the clients stay | open |
| [a-result-that-no-salvage-took](recovery/a-result-that-no-salvage-took.md) | replicas that differed after a loss | fixed |
| [a-backup-over-a-killed-node](recovery/a-backup-over-a-killed-node.md) | a restore that halted no decision | fixed, but for the last 5 s |
| [a-planned-restart-that-ended-streams](recovery/a-planned-restart-that-ended-streams.md) | `LOST` after `restart --together` | fixed |
| [sessions-that-a-cut-stranded](recovery/sessions-that-a-cut-stranded.md) | sessions that no region would serve | fixed in part |
| [a-write-that-outran-its-past](recovery/a-write-that-outran-its-past.md) | a refusal with no fault | fixed |
| [the-ttl-of-a-large-value](recovery/the-ttl-of-a-large-value.md) | `ERR` for `Expire` of a value of over 1 MiB | open |
| [needless-refusals](recovery/needless-refusals.md) | where each needless refusal stands | open |
