# A copy with no object

- About: the store's short path for a plain entry, and the bytes of an entry
- State: current
- Test: `TestTakingRawsAgreesWithAddingEntries`, `TestShortcutsAgreeWithJoin`, `TestEntriesThatWaitForACutKeepLittleMoreThanIsCounted`, `TestRawHoldsEveryEntry`

## The problem

Each operation of the main job brings 1.6 copies of a write, and [a copy cost six times its floor](cheaper-settling.md). In a58caa59, with six regions of three nodes on one machine, settling took 2.9 of a node's 14.6 µs an operation. Decoding entries into objects took 1.0, and adding them to the store 0.2.

The floor is a loop that hashes a key, reads its slot and its old version, and copies the entry into a freed block. It keeps no history and no unsettled versions, and frees nothing by expiry. It touches about ten cold lines on three pages. `BenchmarkCopies` runs it beside the real store: ten nodes' stores on one core, 800 MB in all, with the booking workload's keys and sizes.

## The designs

| design | verdict |
| --- | --- |
| **Write the record on arrival**, link it to the old one, and free that when the entry settles. The bare cluster does this. | Not built. It needs a key's entries to settle in the order of their arrival and of their versions. In the workload they often do not: a cart's writes come in three logs, and a trend's from six regions. Every scan, copy and image would also have to step over unsettled records. By the profile, the index, queue and second read of the bytes that it would save are about 450 of 1,900 ns, and it needs a queue of its own. |
| **Keep the bytes, and index them by hash.** The one lookup in the table comes at settling. | Built. Entries settle in any order, and the table and its records are as they were. |
| That, with links by position in place of removals from the index | Not built. An entry that waits for another region's cut would hold up all behind it, which is the usual state of an overloaded region. A removal costs about 45 ns. |
| Make objects of a key's entries whenever a rare rule looks at them, as an earlier prototype did | Rejected, since several goroutines read at once. A rare lookup makes up a chain and throws it away. |

That prototype, on 6069996, kept other regions' entries in recycled chunks, and settled 32 in step. It took settling from 2.49 to 1.62 µs an operation, and receiving from 2.04 to 1.72. Its chunks gained nothing alone. Its floor was 505 ns for the store, and 760 with the log and the journal. We took its order of steps, and left the chunks to the collector, so that no reader can outlive its bytes.

A key goes to a chain, as all did before, once it has 16 unsettled entries or a rare one.

## What each change gained

ns for a copy, as taking + settling. Each row is three turns against the row above, on a machine whose load was 50 to 90 on 32 cores. Compare only within a row.

| change | before | after | the floor then |
| --- | --- | --- | --- |
| no object and no chain (two single runs) | 2,384; 2,609 | 2,023; 1,879 | 470; 502 |
| overwrites go first, with no second search | 1,971; 1,934; 1,910 | 1,890; 1,735; 1,763 | 609; 578; 519 |
| a record is not copied, a class is found once, varints are read a word at a time, and new blocks' pages are fetched together | 1,965; 1,820; 1,881 | 1,656; 1,566; 1,658 | 576; 564; 583 |
| a slot is found with no branch, a block with no table, and a queue's end is fetched | 1,607; 1,650; 1,678 | 1,467; 1,423; 1,555 | 575; 560; 539 |
| holes may use spare memory | 1,467; 1,423; 1,555 | 1,514; 1,365; 1,460 | the same |

The last is noise here. In real nodes, closing holes and returning pages took 138 ns an operation, and no longer shows in the profile.

Three more were taken from a profile of sixty machines, and not timed alone. A losing write skips the join, which was 1.0% of a node. The directory's entry (1.0%) and the time of a key's last change (0.6%) are fetched early. The search for open proposals (0.35%) is skipped where there can be none.

## All together

Three turns on a quiet virtual AMD EPYC, without a profile for the compiler. The first build has the old store, and decodes each entry for it.

| ns for each copy | 646856fe | 7b0b3bda |
| --- | --- | --- |
| taking | 279; 297; 352 | 107; 103; 113 |
| settling | 1,057; 1,095; 1,244 | 815; 777; 862 |
| the floor of those two, in the same turn | 463; 286; 259 | 272; 451; 258 |
| [expiring and purging](what-an-expiry-costs.md) | 843; 862; 962 | 367; 357; 390 |
| allocations, less the benchmark's own | 1.07 | 0.00 |
| `BenchmarkBookingWrites/ten`, which adds messages, logs and the journal, and their changes | 2,339; 2,271; 2,100 | 1,621; 1,875; 1,626 |

`BenchmarkReads` takes 393, 400 and 365 ns for a lone key, and 357, 375 and 320 in batches of 16. Its loop already overlaps one key's waits with the next one's, so it understates what a batch gains in a node.

On sixty machines at 4.4 million operations a second, settling was 11.5% of 26.8 µs an operation in a58caa59, and 11.3% of 18 µs in fac2108d. Those were different machines.

## Wrong guesses

- **That objects were most of the cost.** Without them, taking fell by 300 to 360 ns, but settling by 80 to 370.
- **That misses were the rest.** With 1,000 keys a shard, all in the cache, settling took 2,400 ns under `perf`, against 2,000 when cold. Keys that are written that often have a dot for each of 18 logs, and their histories took a fifth of the time. Instructions and wrong branches matter as much as memory.
- **That the network charges by the byte.** A first profile of sixty machines suggested so, and the head of an entry was cut from 84 bytes to 61, by giving times in three bytes. A second showed that it charges by the packet. The shorter head stays, for the journal and for links between regions. It is still about 13 bytes more than the varints of a58caa59.
- **That the bytes needed no care.** An entry that waits for a stalled cut keeps its log's whole chunk alive, and nothing counted that. Such entries now get memory of their own while they are the minority. The first rule for that kept three times the counted bytes when one in three waited, since it both copied and kept each chunk. It now stays with one choice until the balance has clearly turned.

## Checks

With `-tags invariants`, every lookup among plain entries is compared with a chain of the same entries, and every record that skips the join with the join, byte for byte. `go run ./internal/lab/sim/cmd/mutants store` lays 14 flaws over this path:

| first caught by | flaws |
| --- | --- |
| the simulator's oracle, from what clients saw | 8 |
| a crash in the simulator | 1: a stale plan |
| the store's checks, in the simulator | 4: two show an entry too early, and two forget a dot |
| only a test of the store, written after this flaw had survived | 1: a settled fill that ignores a plain rival |

## What stands in the way

A copy still costs 3.3 times the floor at its best, and twice at its worst. It touches about 22 lines, against ten: the entry's bytes a second time, its place in the index twice, its queue, its old history, and the classes of two blocks. In the profile, waiting for prefetches is about a quarter of settling, and no other function has a tenth.

Batches of 16 in place of 32, and fetching blocks eight entries ahead in place of three, made no difference in four turns. Classes four times as coarse gained about 5%, which is within the noise, and would waste four times as much by rounding.

Two entries of one class in a batch miss on the second hole. Looking for the hole again just before it is fetched gained 1% in 16 pairs of runs, and was left out.

What could still be tried: new keys written in the first pass, and a history of fixed layout, which would cost memory for every key.
