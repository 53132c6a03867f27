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
