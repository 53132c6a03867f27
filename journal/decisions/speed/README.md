<!-- Generated by: go test ./test/manual -rewrite -->

# Decisions: speed and overload

50 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A bulk load gives way](a-bulk-load-gives-way.md) | how a node tells a loader, and paces it by the delay of its neighbours' calls | current |
| [What a call costs at its entry node, step by step against the bare cluster](a-calls-way-through-its-entry-node.md) | the short path from the client's socket to a replica and back: what was cut, what was tried in vain, and why it stays at twice the bare cluster's | open |
| [A crowd of new connections](a-crowd-of-new-connections.md) | thousands connect to a new process | open |
| [A preload keeps a fixed number of writes in flight](a-fixed-window-for-preloads.md) | why loading 20 million keys took 362 s, and takes 67 | current |
| [A glance at a settled value, and what else a cold call pays for](a-glance-at-a-settled-value.md) | most reads skip the view and the standing; five ways to spare cold memory that gained nothing; why the usual call has no small type | open |
| [A node that overruns its round goes straight on](a-node-that-overruns-goes-on.md) | four ways to time a crowded machine's rounds and packets, compared within one run on sixty machines | current |
| [A short path for writes](a-short-path-for-writes.md) | the usual write from the client to its coordinator's log, and back | current |
| [A node that stutters or crawls](a-sick-node.md) | leaving a node that stutters or crawls, in each of its three roles | open |
| [On a starved machine, the service goes before nodes that can be spared](a-starved-machines-service-goes-first.md) | why the slowest machines' own bookings set the p99, and how nodes that yield give them processors | open |
| [A sudden peak collapsed a region](a-sudden-peak.md) | a collapse that the gate cannot see; the lobby, the budget for resends, and when to leave a relay | open |
| [A window for a hot tag](a-window-for-a-hot-tag.md) | reads of one hash tag wait at their entry node, in a window that follows the replicas' speed | current |
| [A generator that is behind makes no goroutine for an arrival](arrivals-wait-in-line.md) | why a starved generator spent up to 16 times as much on an operation | current |
| [Calls in vain give way](calls-in-vain-give-way.md) | sound calls beside a flood of refusals | current |
| [A fifth less CPU for an operation](cheaper-operations.md) | a fifth less CPU an operation, and why not half | open |
| [Chores between rounds](chores-between-rounds.md) | settling, trimming and writing out the journal in a node's rest, and in bulk | current |
| [A node with cold caches waits for page tables](cold-caches.md) | nodes that wake seldom | current |
| [What the fixes since 4eca8de cost](cost-of-the-fixes.md) | what durability cost | open |
| [Crowds and crafted input](crowds-and-crafted-input.md) | clients that could harm a node | current |
| [Displacing crafted keys](displacing-crafted-keys.md) | a secret hash for keys that were made to collide | current |
| [Replica sets ask each other in pairs](fewer-batches-for-reads.md) | asks and answers share a batch if the nodes that a node asks are those that ask it | current |
| [From a quarter of Valkey's speed to its equal](fewer-wake-ups.md) | why wake-ups were the main cost | current |
| [First touches](first-touches.md) | stalls on new memory, and a crowd on a new process | open |
| [A gate for busy machines](gate-for-busy-machines.md) | telling overload from a busy machine | open |
| [Hops that roam to a starved generator wait in line](guests-wait-in-line.md) | whose fault the aborts with `--roam` were | current |
| [Hedging only round silence](hedging-only-round-silence.md) | when a node hedges, and when it waits | current |
| [The shell around the state machine](host-and-connections.md) | the shell around the state machine | current |
| [Reads of a hot key share an ask](hot-reads.md) | reads of one key that meet in a frame share it, and a window bounds the frames | current |
| [How links batch](how-links-batch.md) | batching messages between nodes | current |
| [The nearest server, with many nodes on a host](nearest-on-shared-hosts.md) | forwarding with many nodes on a machine | replaced by [one-link-for-a-machine](one-link-for-a-machine.md) |
| [One link for a machine](one-link-for-a-machine.md) | the relay, and rounds of the machine | current |
| [What fills a machine's only node](one-node-on-a-machine.md) | why a lone node that forwards fills first | open |
| [One thread until it is busy](one-thread-until-busy.md) | how many threads a node uses | current |
| [A write takes three messages in a row, and why not two](peers-vouch-for-a-write.md) | peers acknowledge a usual write straight to its entry node; why the entry node does not send it to all three replicas | current |
| [Trying a slow replica with pings](pings-for-a-slow-replica.md) | a replica that crawls stays avoided until its pings are quick | current |
| [Reads on every core](reads-on-every-core.md) | a shared lock, combined writes and spare connections, and why not partitions | open |
| [Refusing at once what would wait in vain](refusing-at-once.md) | calls across a cut, or to a dead group | open |
| [Replay on every core](replay-on-every-core.md) | restarting from a long journal | open |
| [Staggered rounds and pinned nodes do not beat the relay's rounds](rounds-on-real-machines.md) | safe ways to use a crowded machine's idle cores, tried on real machines and not kept | open |
| [Rounds that never ended](rounds-that-never-ended.md) | a busy moment that left nodes in rounds for good | open |
| [Rounds](rounds.md) | batching when CPU is short | current without a relay, which [sets its own](one-link-for-a-machine.md#rounds-of-the-machine) |
| [Rounds that end when they are full, and a profile for the compiler](shorter-rounds.md) | rounds that end when they are full | open |
| [Slow is not overloaded](slow-is-not-overloaded.md) | why sessions were turned away by machines that had processors to spare | current |
| [Looking for the tail, and for half the CPU](tail-at-high-load.md) | the search for the tail | open |
| [Whom to compare a slow server with](the-right-witness.md) | whom a slow server is compared with, in all three clients | open |
| [A short path for the usual read](the-usual-read.md) | reads go in frames of small items, past the machinery of other calls | current |
| [Turning sessions away](turning-sessions-away.md) | the gate for new sessions | thresholds and budget replaced by [gate-for-busy-machines](gate-for-busy-machines.md) |
| [Serving a session only once its past has arrived](waiting-for-arrival.md) | sessions that crossed as a cut began, and could go on nowhere | current |
| [BBR's pauses were the repairs of a healthy minute](what-outran-the-streams.md) | why streams between healthy machines fell behind every ten seconds, and how a connection now avoids that | current |
| [What sets the tail on full machines](what-sets-the-tail.md) | priorities, rounds and moving clients, tried on full machines | open |
| [Where a crossing between two nodes waits](where-a-crossing-waits.md) | the stages of a message between nodes at the peak, and what other rounds and schedules do to them | current |
