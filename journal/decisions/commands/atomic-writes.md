# Atomic writes

- About: writing keys on several shards together
- State: current, but [listings](../../bugs/writes/listings-and-atomic-writes.md) and [expiries](../../bugs/writes/expiries-in-a-transaction.md) now follow them
- Commit: e037b41c

A fare and its hold must change together, on any shards, with no abort, no lock, and no reader waiting for a paused node or a dead entry server.

## The design

Mark each key, commit one record that holds all the values, apply them, retire the record. Each step is a round of ordinary writes that depend on the step before. A read that meets a mark reads the record at the same view. The client is answered after two rounds if the keys share a replica set, and otherwise after three.

## The record's shard is marked first

The record lives on the shard of the lowest key. At first all keys were marked in one round. With two replicas of that shard's group down, the write was refused, but its marks stayed on healthy shards. On real processes those keys then answered `TRYAGAIN` for as long as the group was out, and after `recover` 8 of 16 were erased. The simulator had excused any key that shared an atomic write with a lost shard. It now excuses only those whose record was there.

| option | verdict, by reasoning but for the last |
| --- | --- |
| Put the record on a shard that seems healthy | A retry through another node could choose another, and make two records of one write. |
| Take the marks back after a refusal | A retry elsewhere may be committing on the strength of them. |
| Show the old value when the record is lost | Stale, if the write had been acknowledged. |
| **Mark other shards only once the record's has acknowledged** | Chosen. A group that is already out draws in no other. It costs a round, so three in all. |

A group that fails after that acknowledgement still takes the open write's other keys with it. Only a second copy of the decision, on another group, would narrow that.

## What it costs

The aim was 2.5 times one write's latency, and we had assumed that three rounds must miss it. But the client's own round trip is paid once. With equal hops, that is 4 trips against 2, or 7 against 3 if every round is forwarded. [Measured](../../measurements/figures-on-one-machine.md#atomic-writes-ttls-and-fills) between machines it was 2.0 to 2.5, so the protocol was left alone.

The Go client with direct routing sent the write to its first key's replica. By the same count that is up to 7 trips against 2. It now picks the lowest key, whose shard has two of the rounds, which makes at most 5. The first way was not timed.

For other traffic, the commit that added marks (58907f6) and its parent were built without the compiler's profile, and took 15 turns each. Three nodes on three cores of a virtual machine ran bookings at 100,000 operations a second. They did a mean of 79,700 and 80,600 for each CPU-second, with a standard deviation of about 2,300. So the cost is 1.2%, and its 95% interval is about −1 to 3%. The machine had no instruction counter. Reads of a key with an open write were not timed.

## Two rounds on one replica set

On three nodes of one machine, ten keys took 2.3 to 2.8 times one write. The first round of marks exists so that a group which is out draws in no other. But shards of one replica set are out together, and then none of their marks can commit. So they share the first round, and only other nodes' keys wait. The price is small: marks that a lone survivor logged in its first 250 ms may return with `recover`, and their keys are then misses, as those of the record's own shard already were.

One caller's p50 in ms, as the median of three turns on shared cores, where one write took 0.20:

| | 2 keys | 10 keys |
| --- | --- | --- |
| before | 0.48 | 0.78 |
| one round of marks | 0.38 | 0.54 |
| and the record is retired at the next tick (kept) | 0.34 | 0.49 |
| and the values are applied at a tick too | 0.36 | 0.48 |

We had assumed that work after the reply is free. It is not: the caller's next write meets the last one's packets and wake-ups. Putting off the values as well gave 1.8 times one write on an idle machine. We took it out, since `DBSIZE` and `KEYS` look at no commit record, and would nearly always have missed an atomic write made just before.

On an idle machine, in three turns, ten keys took 2.3, 2.5 and 2.4 times one write before, and 2.1, 1.9 and 2.1 times after. Two keys went from 2.2, 2.0 and 2.3 to 1.8, 1.6 and 1.9. Larger regions still take three rounds for keys on several replica sets, and were not timed again.

## Where a mark lives

These were weighed by reasoning; only the last was built.

| option | what decided |
| --- | --- |
| a hidden key for each shard, retired by a delete | A copy can bring its tombstone before the value, so a replica could have neither the mark nor the value while its watermark admits the session. |
| the same, never retired | Safe, but each costs memory for a minute, and needs an index from keys to marks. |
| readers apply the values themselves | Fills and large values need no special case. But each apply raises the view, which meets new marks, so a reader of a busy key may never finish. |
| in the key's own history | The mark leaves in the join that settles its value, so no copy, checkpoint or compaction can part them. |

A mark is a tombstone of version zero with a dot. It therefore hides nothing, and is a rival to fills from the first step, with no new rule. That [erased filled values](atomic-writes-under-load.md), and has since changed, as has the limit on open marks below.

## What is left behind

- Any replica that finds a record unretired in two passes, 250 ms apart, finishes it.
- A mark with no record cannot lapse by time: the record's shard may be down for longer. It is dropped once that shard says that its own purge line has passed the version, a minute or so later. Until then reads of the key take two more rounds, and `SCAN` may list it.
- A late apply is exempt from the age limit only where the coordinator still has the mark, since a higher version's tombstone cannot have been purged then.
- If the record's shard has lost writes, nobody knows whether it committed, and the marked keys read as misses.
- A key takes 1,024 open marks and then answers `BUSY`. A history holds 3,072, and beyond that drops the lowest. That needs more than three regions each to leave 1,024 unresolved on one key, without hearing of each other.

## Wrong guesses

- "An entry is a mark or a value." A copy between regions turns a settled record, marks and all, into an entry. Reads missed those marks, and showed half a write in about 1 of 8,000 schedules.
- "A false miss of an atomic write, after a region was lost, is a fault of atomic writes." It was [a gap that a copy had widened](../restarts/after-a-loss.md#a-region-that-is-gone), and hid plain writes as well.
- "A replica that covers a mark's time and lacks the mark has settled what replaced it." Not after a copy from another region, which brings the value as an entry at the end of a gap. The replica answered a late apply with its horizon, so the record was retired at a view where another replica had only the mark, and the key was a miss (seed 39110767 at dbc04b0, one in two million). The retirement now depends on the gap's end. The first suspect, a purge by the shard that was ahead, had no part in it. On servers it took a write left open for a minute, and a copy.
- A change of TTL whose value was still in a commit record read again at once. With the replica on the same node, that loop never yielded. It now waits a tick.

## Broken variants

The simulator caught each within its first 110 seeds: a step without the dependencies of the last; a step after only the first acknowledgement; a reply that lists the record and leaves the token unfolded; only the highest mark checked; the record read at another view; the token not raised by it; marks dropped on settling; marks left out of a compacted backlog. Marks left out of a takeover were not tried, since takeovers have no code for them.

With several regions and atomic writes, the simulator copies 200 bytes a step where it would copy 1. Every commit record is a key, and at one key for each round trip two of 50,000 schedules took over a second to converge.
