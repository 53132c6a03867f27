# The journal

Each entry records one decision, one bug or one measurement. A decision gives the problem, the options with their numbers, and the wrong guesses. A bug gives how it was found, its cause, its fix and its test. Entries are history, so their figures and names are those of their day, and the [manual](../README.md#documentation) states the present. In older entries, a "seat" is a replica, a "trio" a replica set, a "plane" a stream between regions, and the "council" a region's Raft group.

| kind | topics |
| --- | --- |
| decisions | [the protocol and tokens](decisions/protocol/README.md), [commands](decisions/commands/README.md), [clients](decisions/clients/README.md), [storage and memory](decisions/storage/README.md), [links and repair](decisions/repair/README.md), [restarts and disasters](decisions/restarts/README.md), [membership and operation](decisions/membership/README.md), [speed and overload](decisions/speed/README.md), [checking](decisions/checking/README.md) |
| bugs | [writes and messages](bugs/writes/README.md), [decisions and scripts](bugs/decisions/README.md), [rows and transfers](bugs/rows/README.md), [clients and middleware](bugs/clients/README.md), [storage and connections](bugs/storage/README.md), [recovery and membership](bugs/recovery/README.md) |
| measurements | [all](measurements/README.md) |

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

## Adding an entry

Put it in its topic's folder, under a name that says what it holds, and run `go test ./test/manual -rewrite` to update that folder's index. It begins like this. The last two lines are optional.

```markdown
# Title

- About: one line for the index
- State: current
- Commit: the one that added the entry
- Test: `TestName`
```

| state | meaning |
| --- | --- |
| current | The code works this way. |
| fixed | The code has the entry's fix. |
| open | The entry holds, and left a problem unsolved. [Known issues](../docs/reference/known-issues.md) says which bugs remain today, and [Guarantees](../docs/reference/guarantees.md) which are limits of any design. |
| replaced | A later entry took over. |
