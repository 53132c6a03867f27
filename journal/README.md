# The journal

Each entry here records one decision: the problem, the options with their numbers, and the wrong guesses. [Bugs have their own index](bugs/README.md). Entries are history, so their figures and names are those of their day, and the [manual](../README.md#documentation) states the present. In older entries, a "seat" is a replica, a "trio" a replica set, a "plane" a stream between regions, and the "council" a region's Raft group.

## The main decisions

Read these first.

| decision | entry |
| --- | --- |
| A read checks only its own shard, and no replica leads. | [why-this-protocol](decisions/protocol/why-this-protocol.md) |
| A token has one time for each region, and a list of its latest writes. | [latest-writes-in-tokens](decisions/protocol/latest-writes-in-tokens.md) |
| A write is answered once it is on three replicas, or on two and a disk. | [waiting-for-the-disk](decisions/storage/waiting-for-the-disk.md) |
| Each write crosses to another region three times. | [one-crossing](decisions/protocol/one-crossing.md) |
| A backlog crosses on many connections that were kept idle. | [trunks](decisions/repair/trunks.md) |
| Holds and counters are decided in one region, by Paxos made of ordinary writes. | [decisions](decisions/protocol/decisions.md) |
| A fill gets a ticket before it reads the database. | [tickets-before-rows](decisions/commands/tickets-before-rows.md) |
| A stream names its sender's region, and the receiver asks that region. | [a-barrier-for-streams](decisions/protocol/a-barrier-for-streams.md) |
| A group that cannot prove its disks current waits. | [waiting-for-witnesses](decisions/restarts/waiting-for-witnesses.md) |
| Overload turns away only new sessions. | [a-sudden-peak](decisions/speed/a-sudden-peak.md) |
| A machine's nodes share a relay, which does not serve clients. | [one-link-for-a-machine](decisions/speed/one-link-for-a-machine.md), [the-door](decisions/storage/the-door.md) |
| A planned restart keeps the node's memory. | [a-restart-that-keeps-memory](decisions/storage/a-restart-that-keeps-memory.md) |

## Open problems

These are the larger ones, with the entries that say what was tried. [Known issues](../docs/reference/known-issues.md) lists every open bug, and [Performance](../docs/performance.md) every missed target.

| problem | entries |
| --- | --- |
| Six hundred nodes miss their target for bookings at the full load. | [the-main-job-on-sixty-machines](measurements/the-main-job-on-sixty-machines.md), [what-sets-the-tail](decisions/speed/what-sets-the-tail.md), [the-door](decisions/storage/the-door.md) |
| An operation takes more CPU than its target, most of all when it is forwarded. | [cheaper-operations](decisions/speed/cheaper-operations.md), [one-node-on-a-machine](decisions/speed/one-node-on-a-machine.md) |
| One machine that is far short of CPU can slow its region. | [a-sudden-peak](decisions/speed/a-sudden-peak.md) |
| A slow node delays its groups' writes. | [a-sick-node](decisions/speed/a-sick-node.md), [the-right-witness](decisions/speed/the-right-witness.md) |
| Calls are late or refused while a partition heals, and a large backlog takes over a second. | [late-reads-in-a-healing](bugs/storage/late-reads-in-a-healing.md), [healing-on-sixty-machines](decisions/repair/healing-on-sixty-machines.md) |
| A large node takes minutes to come back from a crash or an empty disk. | [repair-at-real-sizes](decisions/repair/repair-at-real-sizes.md), [replay-on-every-core](decisions/speed/replay-on-every-core.md) |
| A session that moves just as a partition begins can be refused everywhere. | [waiting-for-arrival](decisions/speed/waiting-for-arrival.md), [far-callers-that-could-write-nothing](bugs/recovery/far-callers-that-could-write-nothing.md) |
| Some sessions get `LOST` although nothing of theirs was lost. | [a-loss-elsewhere](bugs/recovery/a-loss-elsewhere.md), [what-no-node-can-tell](bugs/recovery/what-no-node-can-tell.md) |
| Short-lived keys and restores can take a node past its bounds of disk and memory. | [tombstones-and-the-disk](bugs/storage/tombstones-and-the-disk.md), [a-salvage-and-memory](bugs/storage/a-salvage-and-memory.md) |

## Every decision

**Current** means that the code works this way. **Replaced** means that a later entry took over. **Open** means that the entry is current, and left a problem unsolved.

### The protocol and tokens

| entry | about | state |
| --- | --- | --- |
| [why-this-protocol](decisions/protocol/why-this-protocol.md) | why a read checks one shard, with a watermark of two in three | current |
| [a-replica-in-parts](decisions/protocol/a-replica-in-parts.md) | recovery behind one check, and a read rule for outsiders | current |
| [a-gateway-of-commands](decisions/protocol/a-gateway-of-commands.md) | calls apart from replicas, and a state machine for each command | current |
| [latest-writes-in-tokens](decisions/protocol/latest-writes-in-tokens.md) | why a token lists its latest writes | current |
| [forged-tokens](decisions/protocol/forged-tokens.md) | why an altered token harms no other session | current, but [plain reads poll anew](bugs/writes/plain-reads-that-missed.md) |
| [heartbeat-and-margins](decisions/protocol/heartbeat-and-margins.md) | the intervals between reports, and what each trades | current |
| [one-crossing](decisions/protocol/one-crossing.md) | three streams between regions, or one | current |
| [decisions](decisions/protocol/decisions.md) | conditional writes and counters, by Paxos out of ordinary writes | open |
| [commands-on-one-key](decisions/protocol/commands-on-one-key.md) | Redis's commands as pure functions, and the stored form of collections | current |
| [scripts](decisions/protocol/scripts.md) | Lua under a limit of work, and the flaws of its compiler | current |
| [homes](decisions/protocol/homes.md) | which region decides a key, and how that changes | current |
| [scopes](decisions/protocol/scopes.md) | keeping some keys in some regions alone | open |
| [hot-key-copies](decisions/protocol/hot-key-copies.md) | why hot keys are forwarded, and not copied | current |
| [clock-under-queues](decisions/protocol/clock-under-queues.md) | keeping cluster time while links queue | current |
| [wrong-wall-clocks](decisions/protocol/wrong-wall-clocks.md) | wrong clocks and suspended machines | replaced in part by [waiting-for-witnesses](decisions/restarts/waiting-for-witnesses.md) |
| [a-barrier-for-streams](decisions/protocol/a-barrier-for-streams.md) | marks, polls and pins, and their cost | current |
| [servers-stamp-messages](decisions/protocol/servers-stamp-messages.md) | why a server dates each message | current |

### Commands

| entry | about | state |
| --- | --- | --- |
| [atomic-writes](decisions/commands/atomic-writes.md) | writing keys on several shards together | current, but [listings](bugs/writes/listings-and-atomic-writes.md) and [expiries](bugs/writes/expiries-in-a-transaction.md) now follow them |
| [atomic-writes-under-load](decisions/commands/atomic-writes-under-load.md) | marks that erased fills, full keys and large records | current; its [bursts](bugs/writes/a-burst-of-atomic-writes.md) and [crowds of reads](bugs/storage/tokens-that-nobody-can-cover.md) are fixed |
| [changing-a-ttl](decisions/commands/changing-a-ttl.md) | `EXPIRE` that revives nothing | open: [a late extension](bugs/writes/an-expiry-against-an-extension.md) |
| [plain-pipelines](decisions/commands/plain-pipelines.md) | making pipelines of plain commands fast | current |
| [late-plain-writes](decisions/commands/late-plain-writes.md) | writes that waited in a paused node | open: [what no node can see](bugs/writes/a-plain-write-behind-slow-reads.md) |
| [errors-that-clients-resend](decisions/commands/errors-that-clients-resend.md) | why a write without an ID gets `TIMEOUT` | current, but [`EXEC` is now whole](bugs/writes/expiries-in-a-transaction.md) |
| [safe-fill](decisions/commands/safe-fill.md) | a fill that cannot bring back an old row | current |
| [revisions](decisions/commands/revisions.md) | rows from a lagging standby | current |
| [leases-on-misses](decisions/commands/leases-on-misses.md) | one load for a crowd of misses | current |
| [rows-that-never-go-back](decisions/commands/rows-that-never-go-back.md) | racing loads, fallbacks and warming from a standby | current, but [digests are longer](bugs/rows/rows-with-one-digest.md) |
| [values-and-hints](decisions/commands/values-and-hints.md) | a `Set` that a racing load replaced | current |
| [fills-that-never-ended](decisions/commands/fills-that-never-ended.md) | slow loads that cancelled each other | current |
| [a-sync-is-not-silence](decisions/commands/a-sync-is-not-silence.md) | a needless fallback after a stream | current |
| [disputed-writes](decisions/commands/disputed-writes.md) | a write that races a load | replaced by [values and hints](../docs/design.md#rows-of-a-database) |
| [pages-and-slow-loaders](decisions/commands/pages-and-slow-loaders.md) | one load for a page, and renewed leases | current |
| [groups-and-bulk-fills](decisions/commands/groups-and-bulk-fills.md) | invalidating many keys, and warming in bulk | replaced in part by [tickets-before-rows](decisions/commands/tickets-before-rows.md) |
| [export-and-import](decisions/commands/export-and-import.md) | backups and migration beside live writes | current |
| [reading-a-redis-cluster](decisions/commands/reading-a-redis-cluster.md) | a migration that misses no shard | current |
| [one-judge-of-late-writes](decisions/commands/one-judge-of-late-writes.md) | one function for abandoned plain writes | current |
| [tickets-before-rows](decisions/commands/tickets-before-rows.md) | why bulk fills get their tickets first | current |

### Clients

| entry | about | state |
| --- | --- | --- |
| [client-connections](decisions/clients/client-connections.md) | routing, and sharing connections | current |
| [client-failover](decisions/clients/client-failover.md) | leaving a silent server | replaced by [go-client-silence](decisions/clients/go-client-silence.md) |
| [silence-by-connection](decisions/clients/silence-by-connection.md) | how Node.js and Python tell a dead connection from a waiting call | current |
| [go-client-silence](decisions/clients/go-client-silence.md) | when the Go client hedges, leaves a server and retries | open |
| [own-region](decisions/clients/own-region.md) | which servers may answer a read with no token | current |
| [leaving-a-node](decisions/clients/leaving-a-node.md) | moving stock clients off a node that cannot serve | current |
| [redis-py-and-drained-nodes](decisions/clients/redis-py-and-drained-nodes.md) | making redis-py read the slots again | current |
| [write-ids](decisions/clients/write-ids.md) | the client's clock, and when a write takes a new ID | current, but [an ID that may have landed stays](bugs/clients/unseen-suspensions.md) |
| [tokens-on-the-way](decisions/clients/tokens-on-the-way.md) | carrying the token through proxies and middleware | replaced in part by [streams-by-marks](decisions/clients/streams-by-marks.md) |
| [cookies](decisions/clients/cookies.md) | a browser's token, and why its cookies cannot be both few and exact | current |
| [ids-from-messages](decisions/clients/ids-from-messages.md) | making a redelivery the same write | replaced in part by [servers-stamp-messages](decisions/protocol/servers-stamp-messages.md) |
| [two-clusters](decisions/clients/two-clusters.md) | several clusters in one token | current, but [only with an option](bugs/clients/the-wrong-cluster.md) |
| [sessions-in-generators](decisions/clients/sessions-in-generators.md) | sessions in streamed Python bodies | replaced by [python-never-guesses](decisions/clients/python-never-guesses.md) |
| [one-module](decisions/clients/one-module.md) | why the Go client shares the server's module, and what a user downloads | open |
| [python-client](decisions/clients/python-client.md) | one core for blocking and asyncio calls | current |
| [fakes-and-spans](decisions/clients/fakes-and-spans.md) | fakes that show a dropped token | current |
| [streams-by-marks](decisions/clients/streams-by-marks.md) | carrying a stream's session without trailers | current |
| [decisions-in-the-clients](decisions/clients/decisions-in-the-clients.md) | typed decisions, their fakes, Django's counters, and what they cost | current |
| [handles-in-nodejs](decisions/clients/handles-in-nodejs.md) | why Node.js calls go through a handle | current |
| [python-never-guesses](decisions/clients/python-never-guesses.md) | sessions in generators, and Django's logout | current |
| [finding-a-dropped-token](decisions/clients/finding-a-dropped-token.md) | rollouts, clients' names, `WP.TOKEN` and a store for express-session | current |
| [python-threads-beside-far-calls](decisions/clients/python-threads-beside-far-calls.md) | a profile, and three trials that were not kept | open |

### Storage and memory

| entry | about | state |
| --- | --- | --- |
| [table-in-slabs](decisions/storage/table-in-slabs.md) | values off the Go heap | current |
| [compression](decisions/storage/compression.md) | compressing once, with dictionaries that travel ahead of their values | open |
| [journal-on-disk](decisions/storage/journal-on-disk.md) | appending, and proving a journal whole | current, but appends go to [a mapped tail](decisions/storage/a-tail-for-the-journal.md) |
| [a-tail-for-the-journal](decisions/storage/a-tail-for-the-journal.md) | appending with no system call | current |
| [waiting-for-the-disk](decisions/storage/waiting-for-the-disk.md) | which replies wait for a sync | current |
| [a-slow-third-replica](decisions/storage/a-slow-third-replica.md) | when a write takes the disk at once | current |
| [tombstones-on-disk](decisions/storage/tombstones-on-disk.md) | expiry, and remembering deletes | current |
| [a-store-in-shared-memory](decisions/storage/a-store-in-shared-memory.md) | readers in other processes, with no lock | current |
| [the-door](decisions/storage/the-door.md) | the relay as a machine's entry server: built, measured and taken out | open |
| [cheaper-settling](decisions/storage/cheaper-settling.md) | what each copy of a write costs | current |
| [a-restart-that-keeps-memory](decisions/storage/a-restart-that-keeps-memory.md) | planned restarts and upgrades with no replay | current |
| [one-record-and-one-merge](decisions/storage/one-record-and-one-merge.md) | which record of a key wins, and what a record stores | current |
| [a-ttl-change-beside-a-fill](decisions/storage/a-ttl-change-beside-a-fill.md) | an `EXPIRE` that a fill undid, and one that cancelled a fill | current |
| [a-ttl-change-that-finds-nothing](decisions/storage/a-ttl-change-that-finds-nothing.md) | an `EXPIRE` of an evicted key, and a late extension | current |
| [eviction](decisions/storage/eviction.md) | what to evict | current, but [its tombstone loses to the value](bugs/storage/evictions-that-travelled.md) |
| [using-the-machine](decisions/storage/using-the-machine.md) | the default memory limit, and the disk that a node needs | open |
| [spilling](decisions/storage/spilling.md) | writes that wait on disk | current |
| [settling-into-full-memory](decisions/storage/settling-into-full-memory.md) | one place that judges room | current |
| [headroom](decisions/storage/headroom.md) | slowing writers before memory fills | open |
| [headroom-across-regions](decisions/storage/headroom-across-regions.md) | large writes that overfilled another region | current |
| [large-writes](decisions/storage/large-writes.md) | the memory that large writes take | open |
| [large-replies](decisions/storage/large-replies.md) | the memory that large replies take | current |
| [bounded-steps](decisions/storage/bounded-steps.md) | copies and checkpoints in small steps | current |

### Links and repair

| entry | about | state |
| --- | --- | --- |
| [peer-links](decisions/repair/peer-links.md) | telling a pause from a partition | current within a region; replaced by [trunks](decisions/repair/trunks.md) between regions |
| [trunks](decisions/repair/trunks.md) | moving a backlog within a second of healing | current |
| [slack-after-healing](decisions/repair/slack-after-healing.md) | where that second goes | current |
| [pacing-a-trunk](decisions/repair/pacing-a-trunk.md) | narrow links | current |
| [forgotten-lanes](decisions/repair/forgotten-lanes.md) | a firewall that has lost its table, and moving TLS to new connections | current |
| [first-flight](decisions/repair/first-flight.md) | fitting a recovery into a router's short queue | open |
| [acknowledging-with-data](decisions/repair/acknowledging-with-data.md) | fewer packets between regions, and what idle lanes cost | current |
| [compacted-backlogs](decisions/repair/compacted-backlogs.md) | leaving replaced versions out of a backlog | current |
| [gaps-below-the-cut](decisions/repair/gaps-below-the-cut.md) | local sessions refused after a healing | current |
| [healing-under-load](decisions/repair/healing-under-load.md) | catching up beside clients | current |
| [healing-small-values](decisions/repair/healing-small-values.md) | copies that were made twice, and an index that left memory too soon | open |
| [reads-during-a-repair](decisions/repair/reads-during-a-repair.md) | local reads while a node repairs | current |
| [repair-on-demand](decisions/repair/repair-on-demand.md) | asking neighbours only when someone waits | current |
| [pacing-copies](decisions/repair/pacing-copies.md) | copies that follow the load | current, but its credits are replaced by [a-share-for-repair](decisions/repair/a-share-for-repair.md) |
| [repair-at-real-sizes](decisions/repair/repair-at-real-sizes.md) | copies that earn their rate, and send only changes | open |
| [a-share-for-repair](decisions/repair/a-share-for-repair.md) | one queue and one share for backlogs and copies | open |
| [healing-on-sixty-machines](decisions/repair/healing-on-sixty-machines.md) | refusals and time after a cut, at scale | open |
| [spreading-a-rebuild](decisions/repair/spreading-a-rebuild.md) | a dead machine's replicas, which one machine took | open |
| [copy-handover](decisions/repair/copy-handover.md) | ending a copy under steady writes | current |
| [expired-keys-in-a-copy](decisions/repair/expired-keys-in-a-copy.md) | a copy that overfilled a node | current |
| [back-pressure](decisions/repair/back-pressure.md) | holding writers to the pace of other regions | open |

### Restarts and disasters

| entry | about | state |
| --- | --- | --- |
| [restarts](decisions/restarts/restarts.md) | the three ways in which a replica comes back | current, but a move is replaced by [handing-a-replica-over](bugs/recovery/handing-a-replica-over.md) |
| [eras](decisions/restarts/eras.md) | telling old sessions from new without a clock | current |
| [after-a-loss](decisions/restarts/after-a-loss.md) | what is shown once writes are lost | current, but [less is hidden](bugs/recovery/what-a-loss-spares.md) and [writers are told](bugs/recovery/writers-after-a-loss.md) |
| [backups](decisions/restarts/backups.md) | disks that are whole, and old | open |
| [copied-journals](decisions/restarts/copied-journals.md) | telling a backup from a loss of power | replaced in part by [waiting-for-witnesses](decisions/restarts/waiting-for-witnesses.md) |
| [a-replica-that-resumes-late](decisions/restarts/a-replica-that-resumes-late.md) | a third replica that returns after a restore | current |
| [holes-in-recovery](decisions/restarts/holes-in-recovery.md) | stale reads after old disks, and a region's loss of power | open, but its [16 restarts](bugs/recovery/many-restarts.md) are fixed |
| [asking-before-hiding](decisions/restarts/asking-before-hiding.md) | asking what depends on a loss before hiding values | replaced in part by [waiting-for-witnesses](decisions/restarts/waiting-for-witnesses.md) |
| [commit-before-reply](decisions/restarts/commit-before-reply.md) | a write that only its coordinator kept through a restore | current |
| [reading-through-a-reunion](decisions/restarts/reading-through-a-reunion.md) | a stale read and needless refusals as a restored region rejoins | current; its [early `recover`](bugs/recovery/recovering-under-a-restored-map.md) is fixed |
| [waiting-for-witnesses](decisions/restarts/waiting-for-witnesses.md) | which groups wait, and what ends the wait | current |
| [upgrading-what-cannot-be-proved](decisions/restarts/upgrading-what-cannot-be-proved.md) | 4eca8de's killed journals, and its readers' tokens | current |
| [upgrading-loaded-clusters](decisions/restarts/upgrading-loaded-clusters.md) | upgrades from every release by the changelog's steps, and old clients | current |

### Membership and operation

| entry | about | state |
| --- | --- | --- |
| [control-plane](decisions/membership/control-plane.md) | a Raft quorum that keeps nothing on disk | current |
| [placement](decisions/membership/placement.md) | moving replicas step by step | current |
| [a-region-that-moves](decisions/membership/a-region-that-moves.md) | a region whose addresses all change | current |
| [a-start-that-hung](decisions/membership/a-start-that-hung.md) | a cluster that did not start for a minute | current |
| [checking-before-a-restart](decisions/membership/checking-before-a-restart.md) | checking settings before a rolling restart | current |
| [updating-pods](decisions/membership/updating-pods.md) | evictions in place of a rolling update | current |
| [restart-storm](decisions/membership/restart-storm.md) | handshakes when a machine returns | current |
| [a-crowd-of-handshakes](decisions/membership/a-crowd-of-handshakes.md) | ten thousand TLS clients at once | open |
| [users-and-certificates](decisions/membership/users-and-certificates.md) | users, and short-lived certificates | current |
| [status-at-600-nodes](decisions/membership/status-at-600-nodes.md) | naming the slow node among 600 | current |
| [naming-a-sick-node](decisions/membership/naming-a-sick-node.md) | a node that stalls, and looked healthy | current |
| [explaining-a-loss](decisions/membership/explaining-a-loss.md) | how `LOST`, status and `waypoint token` give the cause | current |
| [counting-commands](decisions/membership/counting-commands.md) | cheap counters and a slow log | current |
| [only-an-operator-founds](decisions/membership/only-an-operator-founds.md) | why `waypoint init` is a command | current |
| [a-retirement-waits-for-the-operator](decisions/membership/a-retirement-waits-for-the-operator.md) | giving up values only with `--accept-loss` | current |

### Speed and overload

| entry | about | state |
| --- | --- | --- |
| [host-and-connections](decisions/speed/host-and-connections.md) | the shell around the state machine | current |
| [fewer-wake-ups](decisions/speed/fewer-wake-ups.md) | why wake-ups were the main cost | current |
| [how-links-batch](decisions/speed/how-links-batch.md) | batching messages between nodes | current |
| [rounds](decisions/speed/rounds.md) | batching when CPU is short | current without a relay, which [sets its own](decisions/speed/one-link-for-a-machine.md#rounds-of-the-machine) |
| [rounds-that-never-ended](decisions/speed/rounds-that-never-ended.md) | a busy moment that left nodes in rounds for good | open |
| [first-touches](decisions/speed/first-touches.md) | stalls on new memory, and a crowd on a new process | open |
| [shorter-rounds](decisions/speed/shorter-rounds.md) | rounds that end when they are full | open |
| [one-thread-until-busy](decisions/speed/one-thread-until-busy.md) | how many threads a node uses | current |
| [reads-on-every-core](decisions/speed/reads-on-every-core.md) | a shared lock, combined writes and spare connections, and why not partitions | open |
| [replay-on-every-core](decisions/speed/replay-on-every-core.md) | restarting from a long journal | open |
| [cold-caches](decisions/speed/cold-caches.md) | nodes that wake seldom | current |
| [cheaper-operations](decisions/speed/cheaper-operations.md) | a fifth less CPU an operation, and why not half | open |
| [tail-at-high-load](decisions/speed/tail-at-high-load.md) | the search for the tail | open |
| [cost-of-the-fixes](decisions/speed/cost-of-the-fixes.md) | what durability cost | open |
| [nearest-on-shared-hosts](decisions/speed/nearest-on-shared-hosts.md) | forwarding with many nodes on a machine | replaced by [one-link-for-a-machine](decisions/speed/one-link-for-a-machine.md) |
| [one-link-for-a-machine](decisions/speed/one-link-for-a-machine.md) | the relay, and rounds of the machine | current |
| [what-sets-the-tail](decisions/speed/what-sets-the-tail.md) | priorities, rounds and moving clients, tried on full machines | open |
| [one-node-on-a-machine](decisions/speed/one-node-on-a-machine.md) | why a lone node that forwards fills first | open |
| [hedging-only-round-silence](decisions/speed/hedging-only-round-silence.md) | when a node hedges, and when it waits | current |
| [a-sick-node](decisions/speed/a-sick-node.md) | leaving a node that stutters or crawls, in each of its three roles | open |
| [the-right-witness](decisions/speed/the-right-witness.md) | whom a slow server is compared with, in all three clients | open |
| [refusing-at-once](decisions/speed/refusing-at-once.md) | calls across a cut, or to a dead group | open |
| [calls-in-vain-give-way](decisions/speed/calls-in-vain-give-way.md) | sound calls beside a flood of refusals | current |
| [a-crowd-of-new-connections](decisions/speed/a-crowd-of-new-connections.md) | thousands connect to a new process | open |
| [waiting-for-arrival](decisions/speed/waiting-for-arrival.md) | sessions that crossed as a cut began, and could go on nowhere | current |
| [turning-sessions-away](decisions/speed/turning-sessions-away.md) | the gate for new sessions | thresholds and budget replaced by [gate-for-busy-machines](decisions/speed/gate-for-busy-machines.md) |
| [gate-for-busy-machines](decisions/speed/gate-for-busy-machines.md) | telling overload from a busy machine | open |
| [a-sudden-peak](decisions/speed/a-sudden-peak.md) | a collapse that the gate cannot see; the lobby, the budget for resends, and when to leave a relay | open |
| [crowds-and-crafted-input](decisions/speed/crowds-and-crafted-input.md) | clients that could harm a node | current |
| [displacing-crafted-keys](decisions/speed/displacing-crafted-keys.md) | a secret hash for keys that were made to collide | current |

### Measurements

| entry | about | state |
| --- | --- | --- |
| [figures-on-one-machine](measurements/figures-on-one-machine.md) | every run beside Valkey, with its commit | current |
| [figures-on-sixty-machines](measurements/figures-on-sixty-machines.md) | 600 nodes under load and faults | open |
| [six-hundred-nodes](measurements/six-hundred-nodes.md) | what ran out first | current |
| [resting](measurements/resting.md) | slower ticks for an idle cluster, and why they were left out | open |
| [idle-cost-by-size](measurements/idle-cost-by-size.md) | what an idle node costs | current |
| [what-the-fixes-of-decisions-cost](measurements/what-the-fixes-of-decisions-cost.md) | bookings and counters, against 2ca5181a | current |
| [valkey-tuning](measurements/valkey-tuning.md) | setting Valkey up fairly | current |
| [first-version](measurements/first-version.md) | the first figures | replaced by [later figures](measurements/figures-on-one-machine.md) |
| [the-main-job-on-sixty-machines](measurements/the-main-job-on-sixty-machines.md) | bookings on 600 nodes, against 6069996 | open |
| [checks-of-4c0be370](measurements/checks-of-4c0be370.md) | the last checks of the fixes, and timed tests beside a busy disk | open |
| [where-the-time-goes](measurements/where-the-time-goes.md) | each phase of the main job beside its limit, and the loads that it handles worst | open |

### Checking

| entry | about | state |
| --- | --- | --- |
| [laboratory](decisions/checking/laboratory.md) | what each tool models, checks and leaves out | current |
| [network-on-one-machine](decisions/checking/network-on-one-machine.md) | distant regions without privileges | current |
| [benchmark-checker](decisions/checking/benchmark-checker.md) | checking every answer under load | current |
| [generator-beside-servers](decisions/checking/generator-beside-servers.md) | a cheap load generator | current |
| [client-and-generator-cpu](decisions/checking/client-and-generator-cpu.md) | where the client's CPU goes, and the echo as a floor | open |
| [simulator](decisions/checking/simulator.md) | the oracle, and the bugs that it found | current |
| [invariants-and-scripts](decisions/checking/invariants-and-scripts.md) | what test builds assert, and transcripts free of timing | current |
| [a-million-schedules](decisions/checking/a-million-schedules.md) | what long sweeps found | open |
| [four-rare-schedules](decisions/checking/four-rare-schedules.md) | four failing seeds, traced | current |
| [late-in-small-steps](decisions/checking/late-in-small-steps.md) | schedules that are late only in the simulator | current |
| [checking-the-third-copy](decisions/checking/checking-the-third-copy.md) | checking that no client hears of a write too soon | current |
| [fault-suite](decisions/checking/fault-suite.md) | checking the promises on real processes | current |
| [parts-and-tunables](decisions/checking/parts-and-tunables.md) | splitting large types, and where the constants are | open |
| [a-first-reading](decisions/checking/a-first-reading.md) | where a newcomer to the code stumbled | current |
| [known-issues-without-a-test](decisions/checking/known-issues-without-a-test.md) | which have no expected failure, and why | current |
| [tests-that-changed](decisions/checking/tests-that-changed.md) | which tests became looser after cd69611, and whether they had to | current |
| [a-check-of-the-tests-after-786ba178](decisions/checking/a-check-of-the-tests-after-786ba178.md) | an independent check of later changes to tests and promises | current |
| [shorter-ci](decisions/checking/shorter-ci.md) | what made CI long, and lanes for the fault suite | open |
| [waiting-for-a-calm-machine](decisions/checking/waiting-for-a-calm-machine.md) | how timed tests keep out of the host's busy spells, and of each other's way | current |
| [a-ratio-of-two-tails](decisions/checking/a-ratio-of-two-tails.md) | how a cut's cost to local sessions is told from the host's noise, and now in virtual time | current |
| [checks-of-edc0de55](decisions/checking/checks-of-edc0de55.md) | upgrades, schedules and long faults on one commit | open |
| [keeping-cores-awake](decisions/checking/keeping-cores-awake.md) | why timed tests failed on a host that seemed calm, and what cured it | current |
| [partial-faults](decisions/checking/partial-faults.md) | stutter, slowness and silent connections, and what they still cost | open |
| [checking-from-many-hosts](decisions/checking/checking-from-many-hosts.md) | checking without a common clock | current |
| [checking-pipelines](decisions/checking/checking-pipelines.md) | checking pipelines and atomic writes | open |
| [checking-with-relays](decisions/checking/checking-with-relays.md) | the promises while relays fail, and a late read that was no stall | open |
| [checking-scopes](decisions/checking/checking-scopes.md) | scoped keys in the independent record, and the faults that it catches | open |
| [second-reading](decisions/checking/second-reading.md) | a review of the fast paths | current, but [the ring in shared memory](decisions/storage/journal-on-disk.md#one-path) is replaced |
| [where-the-documents-disagreed](decisions/checking/where-the-documents-disagreed.md) | which of two promises stands, in twenty places | current |
| [final-check](decisions/checking/final-check.md) | independent checks of the promises | current |
| [checking-decisions-and-barriers](decisions/checking/checking-decisions-and-barriers.md) | each promise, how it was checked from outside, and which were not | current |
| [checks-after-the-last-fix](decisions/checking/checks-after-the-last-fix.md) | the record, sweeps, upgrades and soak on the last code | current |
| [checks-put-back](decisions/checking/checks-put-back.md) | four loosened checks, planned restarts in the simulator, and its speed | current |
| [memory-in-the-soak](decisions/checking/memory-in-the-soak.md) | the soak's memory follows its rate; six needless refusals traced | current |
| [a-story-that-bound-a-stranger](decisions/checking/a-story-that-bound-a-stranger.md) | tests that held one session to what another had done | fixed |
| [tests-on-starved-cores](decisions/checking/tests-on-starved-cores.md) | checks that needed a quick machine | fixed, but for one untraced failure |
| [ci-under-stalls](decisions/checking/ci-under-stalls.md) | tests on a host that takes their cores | current |
| [a-sweep-after-the-fixes](decisions/checking/a-sweep-after-the-fixes.md) | what the last sweeps of the simulator found | open |
