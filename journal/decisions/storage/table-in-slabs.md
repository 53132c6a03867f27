# Settled versions live in packed slabs behind an ordered index

- About: values off the Go heap
- State: current
- Commit: b8fd9f8d

## The problem

A node holds millions of keys under one lock. The target is 40 resident bytes
a key beyond a 30 B key and a 100 B value (Valkey needs 60), at most 1.2 times
that when sizes shift, and no operation that stalls. A version alone takes 16 of
the 40. An earlier trial had ruled out the Go heap: `map[string][]byte` cost 97 B
a key at rest and 405 B between collections.

State is also copied between replicas while it changes, so a scan needs a cursor
that survives growth and means the same on another node.

## What was built

- **A record** is one block: 8 B for owner, lengths and flags, 16 B of version,
  key, value, and 8 B of expiry only if it has one. Size classes are 4 B apart up
  to 256 B, and 32 to a doubling above that. Here that makes 26 B of overhead.
- **Each class is one stack** in address space of its own. A freed block is a
  hole for the next allocation. Compaction moves the top block into a hole and
  returns the pages above. There is no occupancy per page and no choice of a
  victim, and a hole never costs more than one move.
- **The index** has 8 B slots: the top 28 bits of the hash and a 36-bit address.
  Slots stay sorted, with linear probing in both directions from home, in
  segments of about 1,000 keys under an extendible-hashing directory. A rebuild
  reads no record, and a cursor is just a hash prefix.

## Method

A shared 32-core AMD EPYC virtual machine with other work running, Go 1.26.8,
`go test ./internal/table -run '^$' -bench .`. Each rejected option is the same
code with a constant or a condition changed. Memory figures repeat exactly.
Times moved by up to half between runs, so small gaps are ties.

## Options

**How a segment grows.** Overhead is the worst at any point from 1 to 2 million
keys, with 1 and with 256 tables.

| a segment that is 87% full is rebuilt at | peak B a key | random hit, 1M keys, three runs in turn |
| --- | --- | --- |
| 44% full (doubling) | 42.2, 44.7 | 618, 761, 794 ns |
| **74% full** | 37.4, 37.7 | 636, 709, 808 ns |

Doubling misses the target and reads no faster: the time goes on waiting for
memory, not on probing.

**When holes are closed.** The ratio is resident memory over key + value + 40 B,
at its worst through 36 million overwrites of a million keys in six phases of
sizes from 0 to 4,000 B. `Compact` was never called.

| policy | worst ratio | peak B a key while growing | ns a write |
| --- | --- | --- | --- |
| holes are only reused, as in a plain slab allocator | 18.8 | 57 to 69 | 1,275 |
| each change tidies once waste passes 1/64 (with huge pages) | 1.06 | 41.3 | 1,437 |
| **the same at 1/256** | 1.01 | 37.4 | 1,518 |

Writes pay for their own waste, so the bound does not rest on a timer's budget
keeping up with the write rate. One write moves at most 64 blocks; otherwise a
4 MB value could have paid with tens of thousands of small ones.

**Huge pages**, for every 16 MB chunk of a class after its first:

| | hit, 1M keys | hit, 10M keys | slowest of a million inserts, three runs | peak B a key |
| --- | --- | --- | --- | --- |
| with | 539 ns | 828 ns | 7.6 to 8.4 ms | 39.4 |
| **without** | 630 ns | 899 ns | 0.2 to 0.3 ms | 37.4 |

The first touch of a huge page stalled a write for 8 ms, which would be under
the node's lock. The gain is within the noise, so the arena forbade them,
until [nodes with cold caches](../speed/cold-caches.md) showed a larger one.

**Overlapping the misses of a batch.** `Warm` touches the slots of many keys,
then their records. Nanoseconds a key, median of three, `Warm` included:

| keys | `Get` alone | warmed in fours | warmed in 32s |
| --- | --- | --- | --- |
| 10,000 | 104 | 180 | 202 |
| 1 million | 650 | 440 | 342 |
| 10 million | 1,192 | 592 | 427 |

It gains far more than huge pages on cold keys, and loses about 90 ns on keys
that are in cache already, so the caller chooses.

## Where it ended

| | 1 million keys | 10 million |
| --- | --- | --- |
| overhead a key, by the kernel's count | 37.0 to 37.2 B | 36.9 B |
| peak through the next doubling, by the arena's | 37.7 B | 37.0 B |
| miss | 277 ns | 329 ns |
| overwrite in place | 776 ns | 1,092 ns |
| overwrite with another size | 1,090 ns | 1,713 ns |
| insert, p99.99 | 77 µs | 95 µs |

The slowest insert was under 0.5 ms in three of four runs, and 8.8 ms in the
other, for a cause that was not traced. An expiry adds 8 B, which puts such a
key at about 45 B.

## Wrong guesses

- Huge pages looked like the obvious gain for random reads in a virtual machine.
- Fragmentation looked like a matter of values only. The index makes its own:
  all segments outgrow a size class at about the same time, and the holes that
  they leave cost 19 to 31 B a key unless they are closed.

## Limits

The hash is not seeded, since tokens and cursors share it. Keys crafted to
agree in their top 20 bits all land in one segment, which gets slower in
proportion, and the arena panics if it passes about half a million keys. The
directory does not shrink until the table is cleared; it is 8 B for every
500 keys or so that the table once held.

## Why a node misses 40 B

`wide.sh --keys 10000000 footprint`, one run each on the same four cores.

| | counted, B a key | resident |
| --- | --- | --- |
| 4eca8de | 34.3 | 41.0 |
| 6e0e2d3 | 38.3 | 44.3 |

The 4 B more fit the stamp that a record now keeps of its write, which [fills are judged by](../commands/safe-fill.md): about 3 B, rounded up to the next size class. The other 6 B are 60 MB outside the table, presumably the Go heap's garbage, and do not fall at rest. Neither was changed.
