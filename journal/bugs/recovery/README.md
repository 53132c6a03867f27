<!-- Generated by: go test ./test/manual -rewrite -->

# Bugs: recovery and membership

133 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A backup that was written over a killed node's files](a-backup-over-a-killed-node.md) | a restore that halted no decision | fixed, but for the last 5 s |
| [A copy that was broken off](a-broken-copy.md) | a new region that lacked older keys | fixed |
| [A change of scope never ended on a full node](a-change-of-scope-on-a-full-node.md) | a search for keys that never began | fixed |
| [A change of TTL answered 1, and was dropped](a-change-of-ttl-that-was-dropped.md) | an `EXPIRE` beside a first decision or a twin | fixed |
| [After a reboot, one wrong clock still had expired values served](a-clock-that-a-reboot-put-right.md) | expired values after a reboot, for one wrong clock | fixed |
| [Python's cookie for a partly resolved mark](a-cookie-for-a-partly-resolved-mark.md) | a cookie that got `BADTOKEN` | fixed |
| [After a loss of power, a group stayed down for good](a-copy-whose-ends-counted-differently.md) | a group that never came back from a loss of power | fixed |
| [Receipts filled a shard, and a full one refused an idle delete](a-counter-that-filled-its-shard.md) | receipts that got other writes `OOM` | fixed |
| [Repairs that never began](a-death-during-a-move.md) | repairs that never began | fixed |
| [An inquest missed a write that had yet to commit](a-dependent-that-was-not-yet-committed.md) | a write that an inquest missed | fixed |
| [A drain blamed the dead node](a-drain-that-blamed-the-dead-node.md) | a rebuild in a nearly full region | fixed |
| [A drain that was forgotten with its node](a-drain-that-was-forgotten.md) | drained nodes that came back as new | fixed |
| [A fake undid a failed script's writes](a-fakes-failed-script.md) | fakes that undid a failed script's writes | fixed |
| [A second fallback had the same text as the first](a-fallback-with-the-same-text.md) | three ways to forget a second fallback | fixed |
| [A far write that outran its past](a-far-write-ahead-of-its-past.md) | a token that came a quicker way than the stream | fixed |
| [One outsider's floor spread to all](a-floor-that-spread.md) | one outsider that stalled a scope's survivor for all | open |
| [A group that was down hid a third region's writes](a-gap-that-hid-a-third-region.md) | hidden writes beside a group that is down | open |
| [Replicas that were replaced after a broken healing lost their shard](a-gap-that-newcomers-copied.md) | moves and rebuilds before a retirement emptied a survivor's shard | replaced in part by [a-retirement-waits-for-the-operator](../../decisions/membership/a-retirement-waits-for-the-operator.md) |
| [A group that was founded late counted as out](a-group-that-was-founded-late.md) | a needless loss beside a new region | fixed |
| [A held floor that status did not show](a-held-floor-in-status.md) | a lag that status did not show | fixed |
| [A hold that a restore gave up](a-hold-that-a-restore-gave-up.md) | an earlier delete that erases a hold after two disks are restored | open |
| [A joined token from just after a backup read stale](a-joined-token-from-just-after-a-backup.md) | dropped times that no replica saw | fixed |
| [A kill at the peak](a-kill-at-the-peak.md) | a crash beside a starved machine stopped the groups that the two shared, and aborted bookings all over the region | fixed |
| [A large response left a browser a stream's mark](a-large-response-that-marked-a-browser.md) | a browser that lost its fallbacks to one large file | fixed only for one write with no length |
| [A change of scope hid a loss](a-loss-and-a-change-of-scope.md) | a miss in place of `LOST` | fixed; a needless `LOST` is open |
| [A loss in another region](a-loss-elsewhere.md) | `LOST` for a session that needed nothing of it | open |
| [A lost history, after a further restart](a-lost-history-and-a-further-restart.md) | a stale read after a restore and a restart | fixed |
| [A later recovery let a lost history through](a-lost-history-and-a-later-recovery.md) | a token that nobody judged | open |
| [A merge in the Go client hid a lost history](a-merge-in-the-go-client.md) | a merge that hid a lost history | fixed |
| [Two cut-off voters that took back a scope](a-minority-and-the-scopes.md) | cut-off voters that took back a scope | fixed |
| [A needless LOST after many crashes](a-needless-lost-after-many-crashes.md) | one schedule of about 30,000 gives LOST to a session although no acknowledged write was destroyed | open |
| [A Node.js write took a new ID after it had been passed](a-passed-write-and-a-leap.md) | a Node.js write that beat a later one | fixed, but for leaps of a minute |
| [A planned restart ended every stream](a-planned-restart-that-ended-streams.md) | `LOST` after `restart --together` | fixed |
| [`region add` returned before the region had the data](a-region-added-too-soon.md) | what `region add` waits for | fixed |
| [A new region copied one that evicts](a-region-copied-from-one-that-evicts.md) | values that a new region lacked | fixed |
| [A region that returned in parts had others refuse their sessions](a-region-that-returns-in-parts.md) | a cut that rested in an outage | fixed |
| [A replacement was ready before it held anything](a-replacement-that-was-ready.md) | `/readyz` on a node that held nothing | fixed |
| [A gRPC request that left after its token](a-request-behind-its-token.md) | a gRPC request that missed a write | fixed; the rest by [writes that follow their token](../../decisions/clients/writes-that-follow-their-token.md) |
| [A broken stream looked whole under gunicorn with uvloop](a-reset-that-uvloop-put-off.md) | a broken stream that looked whole | fixed |
| [A restart into an earlier release stopped every node](a-restart-that-went-back.md) | a restart into an earlier release stopped every node | fixed |
| [A restore beside clients lost values, and succeeded](a-restore-beside-loads.md) | values that a restore lost, though it succeeded | fixed |
| [A planned restart repeated a restore](a-restore-that-was-repeated.md) | a planned restart repeated `--restored` | fixed |
| [A restored region that waits has another refuse its sessions](a-restored-region-that-waits.md) | refusals in a sound region | fixed |
| [A result that one replica had saved reached no other](a-result-that-no-salvage-took.md) | replicas that differed after a loss | fixed |
| [A key that a change of scope left behind](a-retirement-amid-a-change-of-scope.md) | a key that a change of scope left behind | fixed |
| [A retirement was reported before it was saved](a-retirement-that-was-not-saved.md) | a retired region that came back | fixed |
| [A Celery retry believed a decision that had been undone](a-retry-and-an-undone-decision.md) | a Celery retry that believed a released hold | fixed, but for scripts |
| [A roll call that keeps restarting](a-roll-call-that-keeps-restarting.md) | after a loss, a group can stay at `awaits nodes` though every node answers | open |
| [A roll kept a broken pod](a-roll-that-kept-a-broken-pod.md) | Kubernetes with a spare, after a bad change | fixed |
| [A scope in a new region was called retired](a-scope-in-an-unknown-region.md) | a scope that was called abandoned | fixed |
| [A scope's dead region stalled the healthy ones](a-scopes-dead-region.md) | holding the floor back, so that one death stalls nobody | open |
| [One wall clock shortened an outage](a-slow-clock-shortened-an-outage.md) | TTLs that one wrong clock extended | fixed |
| [A snapshot that took a live node's name](a-snapshot-took-a-name.md) | a copy of a volume that passed for its successor | fixed |
| [Celery's soft time limit sent a retry with an old token](a-soft-limit-during-a-send.md) | a Celery retry with an old token | fixed |
| [A stand-in that was not secure](a-stand-in-that-was-not-secure.md) | a token took a stamp that no disk had, and was refused after a loss of power | fixed |
| [A starved network after a kill](a-starved-network-after-a-kill.md) | a machine so starved that its virtual network falls behind stops the groups that a crash has left to it | open |
| [A write that never left aborted its stream](a-stream-beside-an-unsent-write.md) | a stream that an outage aborted | fixed in part |
| [A planned retirement refused syncs, and ended streams](a-sync-beside-a-retirement.md) | a planned retirement refused syncs, and ended streams | fixed |
| [A takeover that broke off emptied a shard](a-takeover-that-broke-off.md) | a lost disk amid a fence | fixed |
| [A third replica that was replaced before it was heard](a-third-replica-that-was-replaced.md) | a rebuild that dropped the only copy of what a restore lacked | fixed, but for some restores beside a third node that starts empty |
| [An Express touch undid a login, and logins ended early](a-touch-that-undid-a-login.md) | four faults of the Express store | fixed |
| [A TTL that ended while its write waited](a-ttl-shorter-than-the-way-round.md) | a needless `BADID` after a move | fixed |
| [A value in one cluster ended the fallback in another](a-value-in-another-cluster.md) | a fallback that another cluster's value ended | fixed |
| [A very long dead-after meant none](a-very-long-dead-after.md) | a wait that overflowed | fixed |
| [A volume that was mounted again](a-volume-mounted-again.md) | a journal that counted as whole without proof | fixed |
| [A watermark came without its refusals](a-watermark-without-its-refusals.md) | stale reads at a node that was away | fixed |
| [A write that was acknowledged as its ID lapsed](a-write-as-its-id-lapses.md) | an acknowledged write that a decision beat | fixed |
| [A write that outran its past was refused](a-write-that-outran-its-past.md) | a refusal with no fault | fixed |
| [Alarms for a planned move and for a cache that evicts](alarms-without-cause.md) | a planned move, and a cache that evicts | fixed |
| [An aggregator that was cut off passed sound groups](an-aggregator-that-heard-only-itself.md) | the cut passed sound groups, which a retirement then emptied | fixed |
| [An announcement inside a gap](an-announcement-inside-a-gap.md) | a plain read missed a write that a poll had announced, while its replica took a backlog | fixed |
| [An announcement that a restart forgot](an-announcement-that-a-restart-forgot.md) | after a restart, a plain read missed a far home's write that its region had acknowledged, and the oracle excused it | open |
| [A session read a value, and then a miss, during a recovery](an-era-ahead-of-its-loss.md) | a value and then a miss, during a recovery | fixed |
| [An error from an old table of scopes](an-error-from-an-old-table.md) | a needless `ERR` from a node with old scopes | fixed |
| [A node that heard nobody took a scope for out](an-outsiders-own-silence.md) | a node that heard nobody, and took a scope for out | open |
| [A prefix that was changed into another](arguments-that-are-not-text.md) | a prefix that was changed into another | fixed |
| [A recovery first has other regions bar old IDs](barring-old-ids.md) | what other regions promise before a recovery hides values | fixed |
| [When a blind write counts as made](blind-writes-against-decisions.md) | late and crossing writes that erased decisions, and retries that were refused for good | fixed, but for a late commit; one part cannot be |
| [An inquest overlooked writes that had come with a copy](dependents-that-came-with-a-copy.md) | an inquest overlooked the writes of rebuilt nodes | fixed |
| [Echo's error handler, behind its Gzip](echos-error-handler.md) | a write that Echo's error handler makes after the middleware has returned | fixed; the rest by [writes that follow their token](../../decisions/clients/writes-that-follow-their-token.md) |
| [Writes that were hidden after a failover](failing-over-from-a-scopes-region.md) | writes that were hidden after a failover | open |
| [Writes after a failover to a scope's other region were dropped](failing-over-within-a-scope.md) | writes that were dropped after a failover to the scope's other region | fixed |
| [Sessions that could write nothing after a far call](far-callers-that-could-write-nothing.md) | sessions stranded by a cut just after a far call | open |
| [Far readers that were taken for visitors](far-readers-taken-for-visitors.md) | reads refused to sessions that never left their region | open |
| [Far reads of a scope whose regions are parted](far-reads-of-a-parted-scope.md) | snapshots that were refused while a scope's regions were parted | fixed |
| [A region that no client wrote in emptied its scope](finishing-behind-a-cut.md) | a finisher's entries that counted as lost writes | fixed |
| [Floors that stopped at different times](floors-that-stopped-apart.md) | sessions that could not move between healthy regions | fixed |
| [A group that was founded twice](founded-twice.md) | a new group that never served after a loss of power | fixed |
| [A whole journal that lost its proof](full-disks-and-a-second-cut.md) | a whole journal that lost its proof | fixed |
| [Work that random scripts did not pay for](fuzzing-the-interpreter.md) | work that scripts did not count | fixed |
| [Gaps in the fixes of the operator's tools](gaps-in-the-tools.md) | an upgrade that kept memory, a retirement into a halt, a slow migration, and new peer ports | fixed; four others are open |
| [Granian, and Daphne behind other middleware](granian-and-daphne.md) | dropped headers, and broken streams that looked whole | fixed, but a caller may wait |
| [Handing a replica over](handing-a-replica-over.md) | one crash at the end of a move | fixed |
| [Mistakes that the operator's tools passed](input-that-the-tools-passed.md) | prefixes with a star, and settings of another node | fixed |
| [Links outlived a rotation of leaked keys](links-that-outlived-their-keys.md) | a leaked key that worked until a restart | fixed |
| [A full shard refused to delete a long value](long-replies-on-a-full-shard.md) | `BUSY` for deletes and changes of TTL | fixed, but for calls with an ID |
| [Many restarts](many-restarts.md) | two lists of 16 | fixed |
| [Where each needless refusal stands](needless-refusals.md) | where each needless refusal stands | open |
| [Streams and messages that failed for no need](outages-that-ended-other-streams.md) | five needless failures of streams and messages | fixed |
| [A loss of power to two, with real data](power-to-two-under-load.md) | shards emptied with nothing lost | fixed |
| [A loss of power under the first release](power-under-the-first-release.md) | an exception that covered a loss of power | replaced by [upgrading-what-cannot-be-proved](../../decisions/restarts/upgrading-what-cannot-be-proved.md) |
| [A Node.js proxy's raw headers had an old token](raw-headers-with-an-old-token.md) | a Node.js proxy's old token | fixed |
| [Reads that went back on a new connection](reads-that-went-back-on-a-new-connection.md) | why a connection that cannot write stays open | fixed |
| [Recovering under a restored map](recovering-under-a-restored-map.md) | groups that waited for good | fixed |
| [Restores that stay open](restores-that-stay-open.md) | two cases of undeclared restores | open |
| [A planned retirement that lost a scope's writes](retiring-without-an-heir.md) | a planned retirement that lost a scope's writes | fixed |
| [Seven failing seeds of 2ca5181a](seeds-after-decisions.md) | seven failing schedules, traced | open: a needless loss and a refusal |
| [Failing seeds after homes and the feed](seeds-after-homes-and-the-feed.md) | a sweep of new schedules, traced; a watch that changed a stored history; a change of TTL that missed the value it had ended; deletes that race a set | fixed in part; open: needless refusals |
| [Failing seeds at the end of the fixes](seeds-at-the-end-of-the-fixes.md) | failing schedules, traced; a holder that read an overruled message; `LOST` after an expiry in a commit record; a decider that hears nobody | fixed in part; open: needless refusals |
| [Sessions that a cut left refused everywhere](sessions-that-a-cut-stranded.md) | sessions that no region would serve | fixed in part |
| [A write that settled while its replica was out of office](settled-while-out-of-office.md) | a resumed replica showed a write that was not secure | fixed |
| [A write just after a snapshot](snapshots-with-sync-always.md) | a write just after a snapshot | open |
| [Stamps of retries and of copies](stamps-of-retries-and-copies.md) | Celery's retries and callbacks, and a copied `none` | fixed |
| [Visitors that could write nowhere](the-last-visitors-of-an-outsider.md) | visitors that could write nowhere during a cut | fixed |
| [Stopping the node that linked two others](the-node-that-links-two.md) | a stop that was not safe | fixed |
| [The proofs, checked](the-proofs-checked.md) | what each proof of a limit covers | current |
| [No decision can change the TTL of a value of over 1 MiB](the-ttl-of-a-large-value.md) | `ERR` for `Expire` of a value of over 1 MiB | open |
| [Three failing seeds, and a change of TTL that a loss drops](three-seeds-and-a-dropped-ttl.md) | a decision that misses a repeated message; a change of TTL that a loss drops; a loss in a removed scope | open |
| [Tidings of a scope](tidings-of-a-scope.md) | a scope emptied by a region that never wrote | open |
| [Honest times that fell into an outage](times-in-an-outage.md) | honest times that a restarted group refused | open |
| [Status and `restart` said that all was well](tools-that-said-all-was-well.md) | a closed region, a skipped node and colliding ports | fixed |
| [Two of a scope's three regions, lost together](two-of-a-scopes-three-regions.md) | a scope emptied when two of its regions went together | fixed |
| [Two restarts stopped one group](two-restarts-at-once.md) | two commands stopped one group | fixed |
| [Two retirements that left no open region](two-retirements.md) | closing the last open region | fixed |
| [A plain read that cost a shard its values](viewed-too-far.md) | a plain read that cost a shard its values | replaced by [failing-over-from-a-scopes-region](failing-over-from-a-scopes-region.md) |
| [What a delete takes, and what it counts](what-a-delete-counts.md) | a reader that saw part of a `DEL`, and wrong counts | open; one attempt failed |
| [What a loss spares](what-a-loss-spares.md) | later writes that a loss hid | open |
| [Open bugs of the clients that no fix was found for](what-no-client-can-know.md) | why seven bugs of the clients stay | open |
| [What stays after several faults](what-no-node-can-tell.md) | what stays after several faults, and why | open |
| [Stock clients made writes twice, or out of order](what-stock-clients-send-again.md) | pipelines that counted twice at a node that was cut off or drained | fixed, but for old redis-py and some pipelines |
| [A session that only writes, after a loss](writers-after-a-loss.md) | a session that only writes, and was never told | fixed |
| [A writer whose write went with a retired region](writers-after-a-retirement.md) | a writer whose write went with its region | fixed |
| [Unanswered writes that had no version to pass](writes-with-no-version-to-pass.md) | an unanswered first call, or a write behind a sync, that beat a later write | fixed |
