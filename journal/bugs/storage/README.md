<!-- Generated by: go test ./test/manual -rewrite -->

# Bugs: storage and connections

59 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A copy on a link that writes fill](a-copy-on-a-slow-link.md) | a copy that never ends | open |
| [A crowd of busy connections kept a lone read waiting](a-crowd-of-busy-connections.md) | reads that waited seconds behind pipelines | open: plain `SET`s, and scripts |
| [A region that was cut off while it lagged held every writer](a-lagging-region-that-was-cut-off.md) | writers that waited for a silent region | fixed, unless the cut is one-way |
| [A late copy of a fill undid a change of TTL](a-late-copy-of-a-fill.md) | a resend that undid a change of TTL | open: a bulk fill's extension |
| [A late healing through a short queue](a-late-healing-through-a-short-queue.md) | convergence in 1.15 s, now and then | fixed by one flight, and copies of what TCP has not delivered |
| [A slow fill let nodes pass the documented disk](a-lease-and-the-disk.md) | records that a slow fill keeps | fixed for short-lived keys |
| [Crafted keys held a node for each page of a listing](a-page-of-crafted-keys.md) | a listing that held its node | fixed |
| [A purge overtook a salvage](a-purge-overtook-a-salvage.md) | lost deletes that were never repeated | fixed |
| [A quicker way round made a sound region look late](a-quicker-detour.md) | a sound region that looked late | fixed |
| [A relay that could not send stalled its machine](a-relay-that-cannot-send.md) | a relay that stalled its machine | open: heavy loss |
| [A step of the wall clock could put a node to sleep](a-round-by-the-wall-clock.md) | a node with a relay, and a clock that stepped back | fixed |
| [A call forgot which replicas it had asked](a-route-that-changed-under-a-call.md) | a call that asked no sound replica after a new map | fixed |
| [A salvage took five times the memory limit](a-salvage-and-memory.md) | five times the limit after a restore | open |
| [A read error on the scratch file crashed the node](a-scratch-page-that-cannot-be-read.md) | a read error that ended a node | fixed |
| [A small backlog took over a second on full nodes](a-small-backlog-on-full-nodes.md) | logs with no room to borrow | open |
| [A stream that stood by after a pause](a-stream-that-stood-by-after-a-pause.md) | reads refused at a crash, because an earlier pause had left only one stream between two regions | fixed |
| [A transaction's expiry brought a deleted key back](a-transaction-revived-a-deleted-key.md) | a late change of TTL after a purge | fixed |
| [An expiry of an evicted key was lost](an-expiry-of-an-evicted-key.md) | a TTL that other replicas never got | replaced by [a-ttl-change-that-finds-nothing](../../decisions/storage/a-ttl-change-that-finds-nothing.md) |
| [Bounds that stay open](bounds-that-stay-open.md) | seven bounds of memory, disk and time | open |
| [Each crash during a checkpoint added a copy to the disk](checkpoints-that-were-cut-short.md) | a copy on disk for each crash | fixed, but for a planned restart of a replica with tombstones on disk |
| [Clients that were closed as stalled, and were not](closed-as-stalled.md) | busy pipelines and slow readers | fixed |
| [A large command that waited took three times its size](commands-that-waited-in-three-copies.md) | large commands that took a node to its bound | fixed |
| [Idle connections passed the memory bound](connections-and-the-memory-bound.md) | how many clients fit | fixed |
| [SCAN cursors that a float rounded](cursors-in-a-float.md) | `SCAN` cursors above 2⁵³ | fixed |
| [An evicted value came back after a change of scope](evictions-and-a-change-of-scope.md) | an evicted value that came back | fixed |
| [One replica's evictions erased another's values](evictions-that-travelled.md) | one replica's evictions that erased another's values | fixed |
| [Three more expiries that an eviction hid](expiries-that-evictions-hid.md) | in a cut, across a pause, after a copy, and once nothing evicts | replaced by [a-ttl-change-that-finds-nothing](../../decisions/storage/a-ttl-change-that-finds-nothing.md) |
| [Values that expired together were freed late](expiring-together.md) | values that are freed late | open |
| [Forwarding while the disk blocks](forwarding-while-the-disk-blocks.md) | a node that freezes with its disk | open |
| [`GETEX` read its value before it had room to write it](getex-read-before-it-had-room.md) | a crowd of `GETEX` passed the bound on memory | fixed |
| [INFO killed a starting node](info-at-a-starting-node.md) | a panic at `INFO` | fixed |
| [Two bounds that keys on disk broke](keys-that-wait-on-disk.md) | empty values, and a page of `SCAN` with no bound | fixed |
| [A file of keys with a byte order mark was ignored](keys-with-a-byte-order-mark.md) | a removed user still logged in | fixed |
| [Readers of one large hash passed the bound on memory](large-collections-read-together.md) | memory that readers of one hash took | fixed |
| [Local reads are late while a backlog is applied](late-reads-in-a-healing.md) | where a healing node's time goes, and what a link allows in a second | open |
| [Leases in a row](leases-in-a-row.md) | the disk's bound between brief fills | open |
| [Logs that nobody reads](logs-that-nobody-reads.md) | nodes that their logs' reader blocked or ended | fixed |
| [Memory that no budget counted](memory-outside-the-budgets.md) | `GETEX`, listings and idle buffers | fixed |
| [Lookups of missing rows had every write refused](missing-rows-that-refused-writes.md) | absences that counted as short-lived keys | fixed |
| [An overfull shard released no hold](no-headroom-in-an-overfull-shard.md) | holds that could not be released | fixed |
| [node-redis could not connect with useReplicas](node-redis-and-replicas.md) | a node in two roles | fixed |
| [An empty cache refused writes after its keys had expired](old-keys-that-expired-together.md) | an empty cache that refused writes | open |
| [One connection turned every new session away](one-connection-shut-the-gate.md) | one backlog that passed for overload | fixed |
| [One refused GET failed its neighbours](one-get-failed-its-neighbours.md) | an `ERR` for a whole run of reads | fixed |
| [Fast writes outran the journal's compaction](outrunning-a-compaction.md) | pacing writers by the journal | fixed |
| [A node could run out of owner IDs](owner-ids.md) | more stores than an arena could name | fixed |
| [Read-through pulled waiting writes into memory](read-through-and-memory.md) | loads that pulled waiting writes off the disk | fixed |
| [A dead shard failed the sound commands beside its own](refused-at-once-for-a-write.md) | a dead shard that failed a whole pipeline | fixed |
| [Relays slowed the way back from a forgetful firewall](relays-behind-a-firewall.md) | the way back from a forgetful firewall | fixed |
| [A removed user went on writing](removed-users-pipeline.md) | a removed user that went on writing | fixed |
| [Restarting a region's relays refused reads](restarting-relays.md) | reads refused as relays stopped | fixed |
| [Replies and commands that no budget counted](room-for-every-reply.md) | replies and commands that no budget counted | open: large commands, and input buffers |
| [The bounds, row by row](the-bounds-row-by-row.md) | where each bound of memory, disk and time stands | open |
| [The time limits that stay open](time-limits-that-stay-open.md) | what was tried for each missed limit | open |
| [Tokens that nobody can cover](tokens-that-nobody-can-cover.md) | made-up tokens that held up sound calls | fixed |
| [Short-lived keys outgrew the documented disk](tombstones-and-the-disk.md) | short-lived keys beyond the documented disk | open |
| [`DBSIZE` counted keys that did not exist](tombstones-counted-out-twice.md) | `DBSIZE` counted keys that were gone | fixed |
| [What a user could learn of keys that it may not read](what-a-writer-could-learn.md) | guesses at values, and counts of keys | fixed |
| [A connection's window ignores the replies that it cannot see](windows-that-ignored-replies.md) | one pipeline that took a node far past its bound | open; a fix undid writes, and was taken out |
