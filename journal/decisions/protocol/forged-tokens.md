# A token's times are claims

- About: why an altered token harms no other session
- State: current, but [plain reads poll anew](../../bugs/writes/plain-reads-that-missed.md)
- Commit: b522b775
- Test: `TestHonestWritesAreNotHeld`

## The problem

Entry points take any caller's token, and its checksum stops damage, not design. Released tokens must stay valid, so they cannot be signed. A token with a time for a region that did not exist made a write that never settled. Plain reads showed it all the same, took on that time, and got `TRYAGAIN` from then on.

Going through the fields found more ways from one session to another.

| claim | how it reached others | now |
| --- | --- | --- |
| a time for an unknown region | as above | The write is held, and gets `TRYAGAIN`. It cannot be `BADTOKEN`, since this node's map may be late. |
| `Visited` of one region, with a time that another has not delivered | Plain reads show such a write at once, trusting that its past came from the regional cut. In a partition they took on a time that no shard could cover. | The write is held until the cut covers it. |
| a local time up to 300 ms ahead, in a read | The group closed it. Every later write was stamped above it, and so hidden, and its token was refused in other regions. | Nothing is closed more than a heartbeat ahead. The read waits for the clock. |
| the same in a write | The stamp lay above it, and so did every later one in that log. | The write is held until the clock is there. |
| `Now` or a ticket 300 ms ahead | Readers took on a version at the very edge of what nodes admit. | The write is held until its version leads by no more than an `ID` may. |
| a time that one shard has and the cut lacks, in a partition | Each plain read of the key waited 50 ms for a cut that stood still. | A cut that the horizon has caught up with is not waited for. |
| 65,536 reads that cannot be covered | They took every slot of the node, and of the replica. | They get half of the node's, and a sixteenth of the replica's. |
| `Era`; times for a sealed region | They decide only whether this session gets `LOST`. | unchanged |

A waiting read also asks a peer for repair. That is bounded by what the peer has, and spaced by a heartbeat, whatever the token says.

## Which writes wait

1. **Every write waits until the cut covers its token.** The simplest: entries would need no `Homebound` flag, and plain reads no wait. But the cut passes a write 23 ms after its token can arrive (median; p99 36 ms), and every booking that changes region would pay up to that.
2. **Clear the flag when the cut does not cover the past.** No wait at all. But an honest session may have read at a node whose cut is newer, and a plain read would then miss its acknowledged write.
3. **Go by this shard's watermark.** In a partition, shards stop at different times, so a time between two of them still does harm.
4. **Hold only a write that claims to be homebound.** Chosen. Any other write is hidden until the cut covers it, so no reader takes on its times early.

Nodes hear of the cut from different aggregators, and differ by up to a stream's interval, 12 ms. So a node that holds a write asks the aggregators, which takes a round trip. If that fails it asks its whole region: with the aggregators destroyed, cuts would otherwise differ for good.

Writes through random nodes of a `dev` cluster of two regions of six, one at a time, 250 of each kind, on a busy shared machine. The commits before and after ran side by side, twice. Medians and 90th percentiles, in ms:

| write | before | after |
| --- | --- | --- |
| just after a move between regions | 0.73, 0.69 (1.17, 1.07) | 0.74, 0.71 (1.33, 1.14) |
| just after the session's own write | 0.67, 0.65 (1.13, 0.99) | 0.63, 0.64 (1.03, 0.95) |
| just after reading another region's write as soon as it showed | 0.50, 0.51 (0.81, 0.74) | 0.61, 0.53 (1.07, 0.71) |

The 99th percentiles ran from 0.9 to 4.5 ms and followed the machine's load. `TestHonestWritesAreNotHeld` makes the same three writes in the simulator. It found that an aggregator which raised its own cut did not wake the writes that it held, which cost 4 ms in one timing of ten.

## A plain read of a visitor's write

A plain read must show a local write once its dependencies have arrived, and the regional cut learns of that some 20 ms late. So the read waited up to 50 ms for the cut, and a forger could cause that at will. The fuzzer found it in 23 s, and was at first loosened to allow it, which was wrong.

| option | result |
| --- | --- |
| Every write waits for the cut | Option 1 above. |
| Show the write at once | The reader waits at another shard instead, in a partition for good. |
| Hide it until the cut passes | No wait. But `WP.GET` could return a write, and a plain `GET` after it miss it. |
| Hurry the reports when such a write is stored | It puts messages on every booking that moves, and misses dependencies that arrive after the write. |
| Poll the region | Chosen. |

A read whose answer depends on it has its node ask every node for its watermarks, and goes by the first two answers for each shard. That is one round trip, a paused node is not waited for, and the answer stands whichever way it falls. A node polls once for each rise of its watermarks, and no oftener than it reports, so a partition costs one poll. If a whole group is silent, the read goes on after 12 ms.

A read that comes while no poll is allowed goes by the cut that the node has. The first two answers may also include the one replica that is behind. Either way the write shows when the aggregators' cut passes it.

## A version that leads

A version may lead the clock by 250 ms, as an `ID` may, and whoever reads it judges expiry by that time. Holding such writes would put the whole error of a client's clock on each of its writes. Taking 250 ms off every `ID` would let a write lose to one made 200 ms earlier.

A reader's fill used to wait for that time, since its stamp had to lift its own readers above every version in its past. It now carries the time as the first item of its history, only when it leads, so other reads look at one byte. The item must outlive settling, which comes after 60 ms.

## Stored writes

Replay drops a dependency on a region that neither the map nor the journal knows. It does so only for what the first release wrote, since a replica may now hold an entry that names a new region before its own map does. Later journals are told apart by a frame that precedes their entries.

## What the rule brought to light

Closing any time that a token named had hidden a fault. With `--sync=always`, entries recovered after a loss of power are stamped above the ceiling, up to 400 ms ahead, and a replica that took over served them at once. It now waits for the clock, as one that resumes does.
