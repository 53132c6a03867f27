# A fill that cannot bring back an old row

## The problem

A reader misses, loads the row, and fills the cache. Meanwhile a writer updates the row and writes or deletes the key. If the fill is an ordinary write it is later, so it wins, and the old fare stays for good.

## Options

1. **A lease on the miss**, as memcached does. It needs one authority per key, and we have eighteen replicas with no leader.
2. **Refuse fills while a tombstone is young.** Safe, but a delete then makes its key uncacheable for a minute.
3. **Give the fill the lowest version that beats what its miss saw.** Every write with a higher version wins, everywhere, with no messages.

3 leaves one hole. A write that the miss did not see can be lower than the tombstone that it did see, because its ID was old or its clock behind. It loses to the tombstone, and the fill beats the tombstone.

So the fill also carries the vector that its miss reflected. A seat that holds both a fill and a lower write outside that vector withdraws the fill, by committing a delete with the very next version. Turning a fill into a miss is always allowed in a cache, so the test may err towards withdrawing, and seats need not agree on it: the delete replicates like any write.

## Details that were nearly missed

- Two fills of one miss would have equal versions and different values, and replicas would keep different ones. The version's low bits come from a hash of the value and deadline.
- A fill's version is old, so the age limit on writes applies to the time of its miss.
- A tombstone is kept from when it was made, not from its version's time. Otherwise a delete with a 59 s old ID could be purged while a fill that it should beat was still valid.

## Fills that were dropped with no rival

About 4 simulated schedules in a million ended with a fill withdrawn that nothing had raced. Printing which test had spoilt it showed two causes.

**The delete spoilt the fill that followed it.** A write whose stamp trails its version by over 20 ms is remembered when it settles, by its key's hash alone. A miss can see a delete without covering its stamp: a second copy gets a later one, and a session reads its own write before that time has closed. If the fill then came after the delete had settled, that record looked like a rival. Any client whose `ID` is 20 ms old could meet this.

| option | why not |
| --- | --- |
| Make a miss wait until its watermark covers the delete | It costs a round trip, and a later copy still spoils the fill. |
| Keep a version with every remembered stamp | On a busy machine most writes are remembered, and only those that give a miss can be followed. |
| Keep the version of each key's highest delete or expiring write | Chosen. Lower ones go with the rest. |

**A copy from another region gave an old value a new stamp.** A settled record has none, and took the source's horizon, which a miss had not reached. Our first guess was that tickets claim too little, since they stop at the view and not at the watermark. Raising them did not help: the copy's entries arrive before its watermark. The entry now gets the lowest stamp that is sure to cover the true one.

## Fills that are still dropped with no rival

A settled version keeps no stamp and no history, so a seat cannot always tell a write that the miss saw from one that it did not. It then withdraws the fill. The next miss gets a new ticket.

### A value that was deleted at once

A seat takes a settled value to have been stamped up to 20 ms after its version's time, in any region. If the delete came within 20 ms, that bound is remembered. If it came within 320 ms, the bound counts while the fill is there and the delete has not settled. A miss hears from each region a one-way delay late, and from one that is cut off not at all. So that region finds its own time in the bound, and withdraws the fill.

We had thought that the miss too must come within 20 ms. With three regions, the furthest 70 ms away, and a `SET` and a `DEL` at once:

| the miss, after the delete | the fill, after the miss | dropped, of 40 timings |
| --- | --- | --- |
| at once | at once | 0 |
| 50 ms | at once | 4 |
| 0 to 70 ms | 200 ms | 40 |
| 200 ms | 0 to 200 ms | 0 |
| 500 ms, during a cut | 1 s after the heal | 40 |

| option | why not |
| --- | --- |
| Keep the value's origin, or its exact stamp | The bound also stands for the lower writes that the value beat, which leave no trace. One of those, from another region, may be a real rival: see `TestADeletedValueStandsForTheWritesThatItBeat`. |
| Keep the exact stamps of all that settles while the key has other entries | It would spare most of these fills. But a compacted backlog and a copy leave out replaced writes, and only the bound covers those. Not built. |
| Compare the bound with the time of the miss | It lets a rival through when its region's clock is behind. |

### An earlier write that comes again

Seed 50186621 (at 27bc820): after a disaster, a seat of the other region salvaged a value that every replica had. That gave it a new stamp, 10 ms before the delete's, which the miss had not reached. A salvaged write may as well be one that the miss's region never had, and once the delete has settled nothing tells the two apart. A late retry of an earlier write is the same case. The simulator still reports this one as `fill lost`.

By reading, a copy between seats does it too, if it brings an older version of a key whose fill has settled, or word of a late delete, which travels without its version.

## Fills that a restart withdrew

A replay [settles early](restarts.md), under a horizon from later in the journal. We had taken that to change no answer. A reading found two ways in which it withdrew a fill that had no rival, and each has a story of 40 timings.

| how | failed before early settling | with it | now |
| --- | --- | --- | --- |
| The fill settled before a write that its miss had seen was replayed. | 0 | 37 | 0 |
| A horizon from after a cut made a deleted value's bound reach into the silent region. | 0 | 40 | 0 |

Giving up early settling also passes both, but loses its speed. So fills are held until a replayed horizon covers them, and the early horizon stops at the stamps that have been read. A restart with 10 million keys then took 31 s, against 38 s on a busier machine before.
