# A write takes three messages in a row, and why not two

- About: peers acknowledge a usual write straight to its entry node; why the entry node does not send it to all three replicas
- State: current
- Test: `TestVouchesOutliveALossOfPowerToAnyTwoReplicas`

## The problem

On sixty machines at the peak, a read took 37 ms, a write 60 and a `PING` 11. A read is two messages in a row between nodes, and a write was four: to its coordinator, to the peers, back, and back again. So each message costs about 12 ms, whatever it carries. A booking makes about five writes in a row. When the bare cluster sent each write from its entry node to all three replicas, its booking's median fell by 15 to 20%.

## Why not one round trip

The bare cluster has no logs and no closed times. Here a write is safe because it has a place in one replica's log, and a stamp above what each holder has closed. A peer that gets the write from the entry node has neither. These were all judged on paper.

| option | what stands in the way |
| --- | --- |
| Each replica logs the write as its own, as it would a hedge | Three entries for each write, in 18 replicas. Copies of writes are already 40% of a node's time. |
| The entry node keeps the log | A shard would have 100 logs in each region, where it has 3, and each report a position for each. A dead entry node's tail would need fencing, as a replica's does. |
| The peers keep the write as witnesses, until the coordinator's entry comes | Each must hold its closed time below the write meanwhile, or the token would name a stamp that some watermark has passed without it. So a paused coordinator stops both peers' watermarks, and with them the region's cut, until a timeout. Today it stops nothing. After that timeout a witness must log the write below its own latest stamp, and a log's stamps only rise. Replay, fences, takeovers and refounding would each have to carry the witnessed writes too. The value crosses twice, and a write has ten messages in place of six. |

The third is the only one that could be made to work. It would buy the second half of the gain with the property that the protocol was chosen for.

### What one round trip could gain

A [trace on sixty machines](../../measurements/a-bookings-calls-traced.md) later bounded it. A write took 48 ms on average. A read of three keys has the shape that the write would have, two crossings with the slowest of three replicas, and took 36. So a booking's 4.9 writes would save **57 ms of 729, or 8%,** if the new messages cost nothing.

They would not. A machine takes 6,700 writes a second, and each would add four messages, two more copies of its value, and two witnesses' records. At 0.5 µs a message and 2 for a record that is 0.04 cores, and 5 MB a second more cost the network about 0.05. Those are estimates. In the same runs, 0.11 cores of other work made every call a third slower. So the booking would probably get longer, and the slowest machines, which set the p99, would have more to do. It was not built.

## What was built

To store an entry is already to commit it, and the coordinator has journalled it before it leaves. So once both peers have it, all three do, and only the coordinator has yet to know. Each `Sync` names the entry nodes that wait, and each peer sends its own `Vouch`. Two of those end the write.

Recovery already had to cope with that state, since a reader at a peer could see a write that its coordinator had not committed; see [a write that only its coordinator kept](../restarts/commit-before-reply.md).

| choice | why |
| --- | --- |
| The coordinator's `Ack` is still sent | Leaving it out would save one small message of eight. But a write would then need three links to its entry node in place of one, and a silent one would cost each write a hedge. Now a peer may keep quiet for any reason. |
| A peer that stamps the entry late keeps quiet | The two peers' stamps would differ, and only the coordinator knows whether a late stamp can name a log. |
| A group whose commits take under 0.4 ms asks for none | On loopback with stock clients, vouches were about 6% of the messages between nine nodes, by count, and each such message is a wake-up. There they save no time. |
| A peer that has barred old IDs, or promises disks, keeps quiet too | Both are rare, and the `Ack` has their rules. |

## Figures

Two stand-ins ran at once on the same four cores, each of 32 nodes in one region at 30,000 operations a second, with rounds fixed at 12 ms. So a message took as long as on the sixty machines.

| | four messages | three |
| --- | --- | --- |
| one write: p50 / p99, ms | 60 / 86 | 48 / 84 |
| one read | 36 / 59 | 36 / 62 |
| a booking | 754 / 1,188 | 705 / 1,081 |
| µs of nodes for an operation | 30.4 | 30.7 |

With the relay's own rounds, on shared cores, two turns of each gave a booking 150 and 116 ms before, and 107 and 154 after, which says nothing. A write took 1.7 and 1.5 reads before, and 1.6 and 1.4 after. Hedges rose from 17 and 39 to 106 and 161, of some 33,000 writes, since their patience follows the usual trip.

**A wrong guess.** An earlier prototype of this [took nothing off a booking](a-short-path-for-writes.md#options), and so it was left out. That holds where a message is quick beside a booking's other waits, and not on a crowded machine.

## Checks

The simulator's stories cut the peers off from the coordinator, so that a write is acknowledged which it has not committed. Any two replicas then lose power, or both peers their disks, and the third may crash too. `mutants writes` lays five flaws over the vouches.

## A second reading

Another model read the protocol against each row of a58caa59's table of failures. The one new state is a write that is acknowledged while its coordinator holds it as uncommitted. That matters only where the coordinator is the last to have it. Two cases were weaker than that release, and both are mended.

| case | what happened | now |
| --- | --- | --- |
| Both peers are destroyed before the coordinator hears from either. It syncs, and at any later time loses power. | It dropped the entry as uncommitted, though the manual gives up only writes that the destroyed replicas alone held. | A refounding that lacks a peer's disk waits until every disk has committed the end of its own log. The entries get the lowest stamps that its watermark allows, or the replica would seem to have outlived the loss. |
| Only the coordinator has `sync = "always"`, as while a cluster takes that up. | Its peers vouched, and so no disk had the write. | It asks for no vouches. |

If all three keep their disks and lose power, such an entry is still dropped. It is then one of the group's last writes, which the manual gives up. Keeping it would only add possible dependents of lost writes.

These were read, and found sound: a fence or a move between the two vouches, a bar that reaches one replica first, a late stamp that the coordinator gives the entry afterwards, a checkpoint while it is uncommitted, and plain reads, polls and decisions at the coordinator, which all wait for a peer's report.
