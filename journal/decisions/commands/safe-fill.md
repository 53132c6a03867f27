# A fill that cannot bring back an old row

- About: a fill that cannot bring back an old row
- State: current
- Commit: b66a1eed

## The problem

A reader misses, loads the row, and fills the cache. Meanwhile a writer updates the row and writes or deletes the key. If the fill is an ordinary write it is later, so it wins, and the old fare stays for good.

## Options

1. **A lease on the miss**, as memcached does. It needs one authority per key, and we have eighteen replicas with no leader.
2. **Refuse fills while a tombstone is young.** Safe, but a delete then makes its key uncacheable for a minute.
3. **Give the fill the lowest version that beats what its miss saw.** Every write with a higher version wins, everywhere, with no messages.

3 leaves one hole. A write that the miss did not see can be lower than the tombstone that it did see, because its ID was old or its clock behind. It loses to the tombstone, and the fill beats the tombstone.

Call that write the fill's *rival*. The first release inferred rivals from times, and withdrew their fills; [that account](#the-first-rule-times-and-withdrawals) is below. It was wrong in both directions.

| story, on real processes | first rule | now |
| --- | --- | --- |
| a rival made 500 ms before the delete, across a cut | the fill won, after a copy for good | 0 of 20 keys showed the fill: by logs, by a copy, and with a one-way cut |
| `SET`, `DEL`, miss, and a fill 200 ms later with no rival | dropped | 0 of 20 dropped |
| 160,000 unsettled fills of one key | 74 s to converge | 2.2 µs to add and read each, in the store alone |
| memory for late writes | 244 MiB that no limit counted | 3 bytes a key, in the table |

## The rule: a version vector for each key

A write's *dot* is the log that took it and its stamp there. Each record keeps the highest dot of each log among its key's writes. A miss carries the dots that its replica held. A fill is shown only if no write in view has a dot beyond those. Stamps rise within a log, so a write at or below a seen dot was logged before the miss, whatever the clocks say.

Histories join commutatively, and the verdict is a function of the writes in view. So replicas agree with no message. Withdrawals, the two generations of losers, the 20 and 300 ms, and the special cases in replay and copies all went.

| option | verdict |
| --- | --- |
| Remember every write's stamp for a minute, beside the table | Exact, but memory follows the write rate: 360 MB at 300,000 a second. By arithmetic. |
| One stamp and a mask of regions in each record | A key written in one region and deleted in another drops its next fill, which is the common case. |
| Each region's highest `Safe`, against the miss's watermarks | **Built first, and wrong.** It passed 20,000 random orders in the store, and diverged at simulator seed 1941. Replicas do not agree on an entry's `Safe`: the third stores it later, and an acknowledgement after a restart is later still. One replica saw a rival where the others saw none. |
| The same with `From`, which they do agree on | A write that was stored late has a `From` below a watermark that did not include it. |
| `From` for each log, against the dots that the miss held | Chosen. The ticket needs no watermark, and a typical one has one or two dots. |

What the rule needed besides:

- **The write that the miss found is known by its version.** A retry gives it a second dot, which must not spoil the fill. So a history keeps the highest write's dots apart from the beaten ones'.
- **A repeat keeps its original dots.** Salvage and stand-ins commit a version again. Seed 50186621 of the first release dropped a fill because salvage gave an old value a new stamp; that cannot happen now.
- **A compacted backlog keeps each log's last beaten write** of a key. So a hot key costs two values where it cost one.
- **Dots are forgotten past the purge line.** A fill carries a floor, below which writes count as seen, and its coordinator drops it if the floor is below anything that may have been purged. Reasoning about this found a hole in the first rule: a miss made late in a cut of over a minute could be filled after healing, when its rival's tombstone had just been purged.
- **A later miss takes a higher version**, by 16 ms steps. Otherwise a spoilt fill could hide a later, sound one, and a read of a key with many fills had to look through them all.

A sweep of 640,000 schedules found two slips in the floor. It was part of the version's hash, so a fill that was sent again could jump over another and come back after a miss. And a fill that was dropped for its floor took its revision with it. The floor now decides only the version's lowest bits, and such a fill is logged as a tombstone. At first that had the fill's own version, so a late copy erased the one that had come in time. It now lies one step above the miss.

The step itself hid a third. A fill's version lies up to 2^44 above its miss's, in the random half, and the rule takes it that no write lies between. But the IDs that a node chose counted up by one. A `DEL` and a `SET` that it took in one microsecond were neighbours, so a fill of the delete's miss jumped over the set: it won if the miss's replica already held the set, and otherwise both vanished. A story showed the old row in 30 of 30 timings. The simulator met it once in three million (41759026 at 87a452d), since a concurrent delete may explain such an answer. Those IDs now count in strides of 2^46, and carry into the time when they wrap. Restarting the count at each microsecond was simpler, but a token can lift writes of several to one time, and those must keep their order. By arithmetic, two random IDs with the same time still lie so close once in about a million, which [now costs a miss at worst](../../bugs/rows/a-write-just-above-a-miss.md).

A fill is still dropped with no true rival if a retry of an *earlier, beaten* write arrives after the miss. Nothing distinguishes that from a rival without a list of versions.

The simulator's oracle had let a fill beat any write issued before its miss, and so could not see the fault. It now knows which writes cannot have reached the miss's region.

## The first rule: times and withdrawals

The fill carried the vector that its miss reflected. A replica that held both a fill and a lower write outside that vector committed a delete with the very next version.

### Details that were nearly missed

- Two fills of one miss would have equal versions and different values, and replicas would keep different ones. The version's low bits come from a hash of the value and deadline.
- A fill's version is old, so the age limit on writes applies to the time of its miss.
- A tombstone is kept from when it was made, not from its version's time. Otherwise a delete with a 59 s old ID could be purged while a fill that it should beat was still valid.

### Fills that were dropped with no rival

About 4 simulated schedules in a million ended with a fill withdrawn that nothing had raced. Printing which test had spoilt it showed two causes.

**The delete spoilt the fill that followed it.** A write whose stamp trails its version by over 20 ms is remembered when it settles, by its key's hash alone. A miss can see a delete without covering its stamp: a second copy gets a later one, and a session reads its own write before that time has closed. If the fill then came after the delete had settled, that record looked like a rival. Any client whose `ID` is 20 ms old could meet this.

| option | why not |
| --- | --- |
| Make a miss wait until its watermark covers the delete | It costs a round trip, and a later copy still spoils the fill. |
| Keep a version with every remembered stamp | On a busy machine most writes are remembered, and only those that give a miss can be followed. |
| Keep the version of each key's highest delete or expiring write | Chosen. Lower ones go with the rest. |

**A copy from another region gave an old value a new stamp.** A settled record has none, and took the source's horizon, which a miss had not reached. Our first guess was that tickets claim too little, since they stop at the view and not at the watermark. Raising them did not help: the copy's entries arrive before its watermark. The entry now gets the lowest stamp that is sure to cover the true one.

### Fills that are still dropped with no rival

A settled version keeps no stamp and no history, so a seat cannot always tell a write that the miss saw from one that it did not. It then withdraws the fill. The next miss gets a new ticket.

#### A value that was deleted at once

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

#### An earlier write that comes again

Seed 50186621 (at 27bc820): after a disaster, a seat of the other region salvaged a value that every replica had. That gave it a new stamp, 10 ms before the delete's, which the miss had not reached. A salvaged write may as well be one that the miss's region never had, and once the delete has settled nothing tells the two apart. A late retry of an earlier write is the same case. The simulator still reports this one as `fill lost`.

By reading, a copy between seats does it too, if it brings an older version of a key whose fill has settled, or word of a late delete, which travels without its version.

### Fills that a restart withdrew

A replay [settles early](../restarts/restarts.md), under a horizon from later in the journal. We had taken that to change no answer. A reading found two ways in which it withdrew a fill that had no rival, and each has a story of 40 timings.

| how | failed before early settling | with it | now |
| --- | --- | --- | --- |
| The fill settled before a write that its miss had seen was replayed. | 0 | 37 | 0 |
| A horizon from after a cut made a deleted value's bound reach into the silent region. | 0 | 40 | 0 |

Giving up early settling also passes both, but loses its speed. So fills are held until a replayed horizon covers them, and the early horizon stops at the stamps that have been read. A restart with 10 million keys then took 31 s, against 38 s on a busier machine before.
