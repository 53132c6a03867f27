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

Seats still err towards withdrawing where they have no stamp to go by. By reading, that leaves two cases:

- The key was written in the 20 ms before the delete, and the miss came within those 20 ms.
- A copy between seats brings an older version of a key whose fill has settled, or word of a late delete, which travels without its version.
