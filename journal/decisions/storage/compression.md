# Values are compressed once, with dictionaries that travel ahead of them

- About: compressing once, with dictionaries that travel ahead of their values
- State: open
- Commit: cb678ad4
- Test: `TestADictionaryHasNoDataThatNamesAField`

## The problem

Every value is held 18 times and crosses between regions 15 times. By the manual's arithmetic, 3 TB took 162 TB of memory and 79 Gbit/s. The targets, for JSON of 1.5 KB: half a resident byte for each byte, 6 times a write's size between regions, and CPU and the booking's p99 within 10%. Values that do not compress must cost under 3%.

## The data

`waypoint bench --values json` makes fare offers with random IDs, varied names, times and prices, and optional fields. One by one, those of 1.5 KB keep 55% of their size under gzip and under zstd's default level. In the benchmark's mix of sizes they keep 47%.

The codec and the trainer were tuned on those alone. They were then checked on data that nobody here wrote: Twitter profiles and Synthea's FHIR records from Go's JSON tests, and npm's `package.json` files. Each shrinks more than the fares without a dictionary, so the fares are no easy case.

## Which codec

What is left of each value, with klauspost/compress 1.20.5. Dictionaries were trained on up to 160 other values. Times are µs to pack and to expand a fare of 1.5 KB with warm caches, on a shared machine.

| | fares, 1.5 KB | fares, 330 B | profiles | FHIR | npm | pack | expand |
| --- | --- | --- | --- | --- | --- | --- | --- |
| S2 | 0.74 | 0.91 | 0.61 | 0.58 | 0.69 | 2.3 | 0.7 |
| MinLZ | 0.72 | 0.91 | 0.60 | 0.61 | 0.68 | 5.2 | 0.8 |
| deflate, fastest | 0.56 | 0.76 | 0.50 | 0.44 | 0.52 | 16 | 10 |
| zstd, fastest | 0.58 | 0.73 | 0.51 | 0.44 | 0.53 | 15 | 5.6 |
| S2, the library's dictionary | 0.43 | 0.56 | 0.35 | 0.27 | 0.43 | 5.4 | 1.8 |
| zstd, the library's dictionary | 0.30 | 0.40 | 0.28 | 0.20 | 0.31 | 15 | 5.2 |
| S2, our dictionary | 0.36 | 0.51 | 0.24 | 0.20 | 0.39 | 5.2 | 1.9 |
| zstd, our dictionary | 0.26 | 0.38 | 0.20 | 0.15 | 0.29 | 14 | 4.9 |
| **S2, our dictionary, a trained Huffman code** | **0.31** | 0.43 | 0.21 | 0.17 | 0.33 | 7.2 | 4.1 |

The last row includes its header of 8 bytes. All five kinds mixed together kept 0.27, with one dictionary. **Without a dictionary no codec reaches either target**: most of a small document is names that it has only once.

The last three were then built into nodes; `bench/codecs.sh` in the commit "Try zstd, Huffman codes and no cache beside S2" runs them side by side. Each cluster had six cores of a quiet machine, shared with its generator, and 50,000 fares of 1.5 KB. Cells are the range of three runs of 8 s.

| | stored B a key | 18 nodes in six regions, 30,000 a second: CPU s | p99, ms | 3 nodes, 100,000 a second: CPU s | p99, ms |
| --- | --- | --- | --- | --- | --- |
| none | 1,711–1,743 | 22.1–24.0 | 115–190 | 15.1–15.5 | 23–29 |
| S2 | 678–708 | 21.4–25.3 | 106–164 | 16.1–16.5 | 29–39 |
| S2, no hot values kept | 677–708 | 22.6–24.7 | 103–172 | 16.1–16.7 | 29–39 |
| **S2 and Huffman** | 579–630 | 21.4–24.8 | 95–166 | 16.1–16.6 | 32–41 |
| zstd | 518–552 | 23.0–26.0 | 108–182 | 17.6–18.2 | 48–61 |

The code is free beside S2, as far as a cluster shows. zstd's last tenth costs a busy region a tenth more CPU and half again its p99. Its encoder restores a table of 256 KB for each value, which was two fifths of its time on a node with cold caches.

## Where

Only the last was built. The others follow from the times above.

| option | verdict |
| --- | --- |
| Each replica packs what settles | No stored format changes, but it costs 18 packings a write, and saves nothing on links. |
| Compress each stream between regions | 15 more packings and expansions, paid on incompressible values too. It would also shrink the protocol's own bytes. |
| In the clients | Three implementations, and nothing for stock clients. |
| **Once, at the node that takes the write** | Before the node's lock. All that follows handles fewer bytes. |

Values are expanded inside the node, as a reply arrives or a local read ends. So no caller can forget to, and the simulator covers it. That is under the lock, which is why values over 256 KiB stay as they are.

An atomic write's commit record holds the same packed values that are then applied. That matters more than it seems, since a pipeline of plain `SET`s is such a write.

The versions of fills and atomic writes, and a fill's digest, come from values as written, since two nodes may pack them differently. For the same reason limits on reads count expanded bytes.

## Dictionaries need no agreement

A value whose dictionary is lost is lost itself. Again, only the last was built.

| option | verdict |
| --- | --- |
| One built into the program | It would fit our benchmark, and nobody's data. |
| In the cluster's map | A value can outrun the map, and the quorum keeps nothing on disk. |
| As a hidden key | One shard's outage or loss would take every shard's values with it. |
| Ask for it when it is missing | A read or a stream would wait a round trip, perhaps across a cut. |
| **Send it ahead of its first value, on each connection and after each checkpoint** | Both deliver a prefix of what was written, so whoever has a value has its dictionary. |

There is no protocol to fail, and the whole of it is in `wire.Writer` and `wire.Reader`. A dictionary that no value uses drops out of the journal at a checkpoint, and out of memory at a restart. The price is 2 to 32 KB on each new connection for each dictionary in use on it, 9 KB for fares.

Any node may train. Its turns are drawn further apart the more nodes there are, and a node that receives a dictionary tries it, so a cluster ends with a few. A new one must save a tenth, and more for each that exists.

The trainer is our own: it keeps the runs of 8 bytes that five keys share. It beats the library's (the table above), takes 30 ms in short steps against 80 ms in one, gives the simulator the same result every time, and leaves out what is particular to one key. Runs of 5 or 6 bytes were no better, and a dictionary three times the size gained 3%.

Each set of regions that a scope names has its own, trained only there, and replies to other regions are sent expanded. A write from outside the scope gets no dictionary.

## Dictionaries kept deleted text

An independent test of the known issues, by a model, put one name and passport number in a tenth of 20,000 bookings, deleted those, and found both on rebuilt disks. Five keys had shared them, and any one value keeps its dictionary alive.

| option | why not |
| --- | --- |
| more keys than five | One person's bookings may be all of a sample. |
| retire dictionaries, and pack their values again | The text stays until then, and every replica would rewrite all that it has. |
| **train on labels alone** | Chosen: the names of JSON's fields and XML's tags and attributes, found by a pattern that needs no whole document. |

A released dictionary still expands its values but packs no new one, so it leaves the journals with the last of them. The stored form is the same; a mark replaces the zeros that began the text. The tests are in `pack/labels_test.go`.

**It costs memory and bandwidth.** Fares of 1.5 KB keep 0.41 of their size, up from 0.30, and those of 330 B 0.47, up from 0.37. Formats with no such labels gain only by the code and their own repeats. The figures elsewhere in this entry are from before. Data that is used as a field's name, and looks like one, can still get in.

### Names that are data

Two further rules were built, to keep out data that names a field. Each figure is the share of their size that 500 fares kept, after 3,000 had been sampled.

| rule | 330 B | 1.5 KB | outcome |
| --- | --- | --- | --- |
| names that five keys share, as now | 0.46 | 0.41 | |
| names that half of the samples share | 0.47 | 0.42 | It cures nothing, since one person's bookings may be all of a sample. It would also train on no kind of value that is in a minority. |
| no text at all, only the code | 0.71 | 0.56 | No name gets in. But such values take 38 to 55% more memory, so a cluster that was sized for the last release and is over about half full would refuse writes once they were rewritten. |

Neither was kept. `TestADictionaryHasNoDataThatNamesAField` is still expected to fail. A dictionary that no value uses leaves the journal at the next checkpoint, and memory at a restart.

## Hot and incompressible values

A value that misses its slot twice running is kept expanded, up to 4 MB in all. The key is the packed bytes, so nothing needs invalidating. A hit takes 30 ns, against 1 to 4 µs. The booking workload shows no gain from it (the table above).

Counting the distinct bytes among 64 tells noise from text, and spares noise the attempt.

## Where it ended

99a069c and cb678ad in turn, three times each, on a machine of 32 cores. Four clusters ran at once for 12 s, each on cores of its own. The host took much CPU away in the first two pairs, so only the third pair's p99 says anything.

| | server CPU s, before | after | booking p99 before, ms | after |
| --- | --- | --- | --- | --- |
| six regions, JSON of 1.5 KB, 20,000 a second | 41.0, 41.1, 35.5 | 37.3, 42.3, 37.1 | 30, 127, 19.6 | 152, 34, 21.1 |
| six regions, noise of 300 B, 20,000 | 37.4, 39.8, 32.2 | 33.8, 39.6, 33.2 | 24, 91, 17.8 | 151, 22, 16.8 |
| one region, JSON, 30,000 | 13.8, 14.0, 11.8 | 15.4, 15.6, 13.6 | 26, 28, 12.0 | 38, 27, 15.7 |
| one region, noise, 100,000 | 20.4, 20.1, 21.1 | 19.0, 21.0, 21.2 | 53, 29, 16.1 | 41, 31, 16.3 |

- A million fares of 1.5 KB left a node with 668 MB resident: **0.45** of their size, the empty process included.
- At Larkspur's 12,500 writes a second for a replica set, each copy took 619 B on links, down from 1,659. That is **6.2 times** a write's size between regions, just over the target. About 150 B of it is the key and the protocol.
- Replaying 110,000 such writes took 0.26 to 0.42 s, down from 0.44 to 0.46.

## Wrong guesses

- **zstd was built first**, since it alone seemed to reach the targets. A better trainer and a fixed Huffman code brought S2 there.
- **A large cache of expanded values**, at 1/128 of the limit. With a roomy limit it would hold everything that was read, and give the saving back.
- **Turns that grew fourfold without a near bound.** A test of a change of data found that the new kind went unpacked for too long.
- **S2 needs no state.** It keeps 64 KiB on the stack, which each connection's goroutine would have grown to hold. It runs in pooled coroutines.
- **The simulator checks that a checkpoint repeats its dictionaries.** With that line removed, 1,500 schedules passed. A test of the host now fails.

## Open

- **One region alone misses the target**, with 11 to 15% more CPU for JSON and up to half again its p99. It has three copies to save on, not eighteen.
- A value is never packed again, so those written before a dictionary keep about 0.7.
- Nothing but a restart frees a dictionary's memory.
