# An entry is the same bytes in message, log and journal

- About: what a copy of a write costs from its coordinator's log to 17 other replicas, and what was done about it
- State: current
- Test: `TestAPlainEntrysShortPathChangesNoMessage`, `TestASmallEntryKeepsNoLargeOneAlive`, `TestALogInUseIsDroppedInStridesAndAnIdleOneWholly`

## The problem

Each client operation of the main job brings 1.6 copies of a write. A replica decoded each into an object of 224 bytes, kept a copy of its frame, and encoded it again for the journal and for each stream.

We ran six regions of three nodes on three cores, with TLS, one relay, and rounds fixed at 4 ms. Each node had a real node's rates: 7,300 operations and 9,800 copies a second. No read was forwarded. This is a58caa59, in ns for each client operation, from one profile:

| clients | settling | decoding | storing | journal | sending | ticks | links | sleeping and scheduling | collector | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4,450 | 2,920 | 1,000 | 1,180 | 900 | 670 | 740 | 790 | 1,710 | 200 | 14,580 |

Allocation was 420 of the decoding. The kernel was 750 of the journal.

**The limit.** Bare loops in 18 cold processes need 97 ns to keep an entry of 400 B, and 155 to journal it with direct writes. At 1.34 copies for an operation that is 340 ns. Decoding, storing, the journal and the collector took ten times that.

## The design

- **A run is bytes.** A message's entries are checked where they lie, and copied once, into a chunk that the origin's three logs share. The journal and every stream take those bytes. A commit writes the stamp in place, before the store sees it.
- **The collector owns the chunks.** The store points into them until an entry settles, so neither side counts references. An entry over 4 KiB has memory of its own. So has one that a thinned log keeps, or that waits long for a stalled region.
- **One number sums up the special cases.** `plainRoom` is how many bytes of plain entries may go to the store with no question. It is zero during a replay on several cores, while a key has a crossing, and when memory is short. Any other entry is decoded, and takes the old way.
- **A replay copies nothing** that has settled and that its log would drop at once.
- **A busy log drops eight entries at a time,** and looks only at the last. Their heads have long left the processor's cache.

## What each change gains

Five builds ran side by side on a quiet machine, in that setup, three times. Cells are ns for each operation. *Receiving* is decoding and storing together, with the store's own share.

| build | receiving | sending | journal | collector | allocations for each entry |
| --- | --- | --- | --- | --- | --- |
| objects (the parent of 7291f722) | 2,402; 2,090 | 699; 631 | 922; 924 | 192; 219 | 0.9 |
| bytes, with chunks for each log (7291f722) | 2,064; 1,884 | 637; 584 | 925; 1,013 | 148; 151 | 0.6; 1.0 |
| 402eccf4 without shared chunks, fetching ahead and strides | 2,113; 2,194; 2,050 | 655; 703; 682 | 1,355; 645; 729 | 129; 108; 109 | 0.4 |
| 402eccf4 with the tail of 128 KiB | 1,979; 1,938; 1,890 | 667; 694; 688 | 1,308; 896; 953 | 111; 120; 106 | 0.4 |
| **402eccf4** | 1,951; 1,897; 1,902 | 633; 704; 641 | 1,147; 652; 691 | 111; 106; 103 | 0.4 |

The first two builds collapsed in the first turn, with about 30,000 refusals each, and those runs are left out. The disk was slow for all five then. In the last turn some of the second build's links were off the relay. The last three rows also have other work on the store and on clients, so compare them only with each other. No answer was wrong.

So bytes gained about 0.3 µs, shared chunks 0.2, and the longer tail 0.2. The strides gained 0.05 in ticks, which is within the noise. Raw system calls for sockets, and an eventfd for the poller, came from a prototype that put them at 0.5 and 2% of a node by profile. Here the eventfd took the wait from 190 to 170 ns.

On sixty machines, at fac2108d, nodes took 18 µs an operation. One profile of all sixty gives 1.6 of that to storing what arrives, 1.0 to sending, 0.8 to the journal and 0.14 to trimming. Looking up a relayed path and reading its kept batches took about 0.4. An index and a few lengths in the path now spare most of those reads, but that gain was not measured.

## What we did not build

| option | why not |
| --- | --- |
| Reels: recycled chunks that serve as logs and as unsettled entries, unwound into objects for repair | A prototype at 6069996 gained 0.7 µs an operation for 800 lines, and nothing until settling was changed too. It kept both forms of a log. Here a log has one. |
| Recycling the chunks | Allocating and clearing them is about 100 ns, and the collector 100. But walks, promoted entries and crossings all point into them, and a stale pointer would be a wrong answer. |
| One chunk for all of a node's shards | A quiet shard's long log would keep a busy one's bytes alive, uncounted. |
| A quicker decoder for the old varints | The same prototype measured only noise. |
| Direct writes for the journal | See [the journal's tail](a-tail-for-the-journal.md#a-longer-tail). |
| One shard for each node | The prototype put that at 0.2 µs, and nothing could move when a node is added. |

## What it costs

An entry's head is 69 bytes with six regions and a TTL, where varints took about 48. The first layout had 84. That made the story of a cut and a slow drain miss its limit, since its values are tiny and its link is narrow.

A node's chunks are up to 64 KiB for each shard and region, and the unused ends of the first and last are not counted against its limit.

## Checks

The simulator runs one seed in four with the short path off. A test plays 120 seeds both ways, and requires the same bytes in every message. For that the store is given objects in both, since its two forms may show different copies of one write.

`go run ./internal/lab/sim/cmd/mutants replication` lays flaws over this path. Random schedules catch six: a log that keeps the message's memory, a chunk that is used twice, a late stamp left out at a peer or at the coordinator, a journal that gets entries before their stamps, and a run that is taken over a gap. The test of both ways catches three more: a short path that ignores dependencies, never spills, or takes every entry. Random schedules had missed those three. They also catch a replay that settles too early, and a story catches a stand-in that never learns its stamp.

## Wrong guesses

- **That allocation and decoding were most of receiving.** Much of that time was waiting for memory, and it moved to whatever touched the bytes next.
- **That fetching more heads ahead would make trimming cheap.** It stayed at 180 ns. Only not reading them helped.
- **That a path had left the relay for the size of its batches.** Links had tripled in two profiles. The measuring relay had been built before the protocol's version rose, and the nodes had refused it. Reading the rule did show [a real flaw](../repair/a-stream-that-stayed-off-the-relays.md).

## What is left

Receiving, the journal and the collector take 2.7 µs an operation, where they took 3.2 to 3.5. **That is still eight times the limit.** The profile is flat: copying is 150 ns, checking 100, fetching 90, hashing 60 and clearing chunks 60, and no other function has more. A round brings about 40 entries in 17 messages, of four shards and six regions. Our guess is that each step's code and state are cold again by the next round; this machine has no counters to show it.

- Four shards send four reports to each peer in each round, and four messages to each region. One for the replica set would share their fixed cost.
- Direct writes would take about 0.3 µs off the journal.
- A batch is copied into its link's buffer, the relay's ring, and the buffer that keeps it until it is acknowledged. Those take 0.2 µs.
