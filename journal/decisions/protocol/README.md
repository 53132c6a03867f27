<!-- Generated by: go test ./test/manual -rewrite -->

# Decisions: the protocol and tokens

25 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A barrier for streams](a-barrier-for-streams.md) | marks, polls and pins, and their cost | current |
| [A gateway of commands](a-gateway-of-commands.md) | calls apart from replicas, and a state machine for each command | current |
| [A hot key's writes are pooled](a-hot-keys-writes-are-pooled.md) | a coordinator logs only the highest of the writes of one key that arrive together | current |
| [A key is either homed or free](a-key-is-homed-or-free.md) | every write of a key that takes decisions is made in its home, behind a fence | open |
| [A lock carries its data](a-lock-carries-its-data.md) | plain decisions poll their region, so that a lock never arrives ahead of what it guards | current |
| [A replica in parts](a-replica-in-parts.md) | recovery behind one check, and a read rule for outsiders | current |
| [A value in each region](a-value-in-each-region.md) | `home set --each-region`, as a scope that each node takes to be its own region's | current |
| [A message is a write, and a poll shows its past first](channels-and-tracking.md) | how `PUBLISH`, `SUBSCRIBE` and `CLIENT TRACKING` stand on the feed, with no message ahead of its data | current |
| [Cluster time under queues](clock-under-queues.md) | keeping cluster time while links queue | current |
| [Commands on one key](commands-on-one-key.md) | Redis's commands as pure functions, and the stored form of collections | current |
| [Decisions: Paxos out of ordinary writes](decisions.md) | conditional writes and counters, by Paxos out of ordinary writes | open |
| [A token's times are claims](forged-tokens.md) | why an altered token harms no other session | current, but [plain reads poll anew](../../bugs/writes/plain-reads-that-missed.md) |
| [The heartbeat, the stream and the margins](heartbeat-and-margins.md) | the intervals between reports, and what each trades | current |
| [Homes](homes.md) | which region decides a key, and how that changes | current |
| [Copies of hot keys, forwarding, or going straight to a seat](hot-key-copies.md) | why hot keys are forwarded, and not copied | current |
| [The list of latest writes in a token](latest-writes-in-tokens.md) | why a token lists its latest writes | current |
| [Three planes between regions, or one crossing](one-crossing.md) | three streams between regions, or one | current |
| [One feed of changes, which reads as a client does](one-feed-of-changes.md) | how watches hear of a change once it is visible, at 600 nodes, and what else can stand on that | current |
| [Keeping some keys in some regions](scopes.md) | keeping some keys in some regions alone | open |
| [Scripts](scripts.md) | Lua under a limit of work, and the flaws of its compiler | current |
| [Servers stamp messages](servers-stamp-messages.md) | why a server dates each message | current |
| [Several keys of one tag](several-keys-of-one-tag.md) | decisions on up to 16 keys, and how their results become visible together | current |
| [The floor trails a late group](the-floor-trails-a-late-group.md) | how snapshots are answered within 100 ms while a crash leaves a starved replica in every quorum | current |
| [Why a check on one shard, with a 2-of-3 watermark](why-this-protocol.md) | why a read checks one shard, with a watermark of two in three | current |
| [Wrong wall clocks, and suspended machines](wrong-wall-clocks.md) | wrong clocks and suspended machines | replaced in part by [waiting-for-witnesses](../restarts/waiting-for-witnesses.md) |
