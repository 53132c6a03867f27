# Coming back: taking a seat, resuming, refounding

- About: the three ways in which a replica comes back
- State: current, but a move is replaced by [handing-a-replica-over](../../bugs/recovery/handing-a-replica-over.md)
- Commit: b66a1eed
- Test: `TestASalvageOutlastsTheSourceOfACopy`

## The problem

A replica that acknowledged a write, crashed and came back with less than it had can make a confirmed write vanish. A cluster whose processes are all killed at once must also come back, with nobody left to vouch for anybody.

## Options for the second case

1. **A new epoch whenever two seats are out.** New logs mean that other regions cannot continue their streams, and must copy state across the wide area. For a plain restart of everything that is the whole data set, between every pair of regions. Rejected by that arithmetic; not built.
2. **Treat a provably whole journal as a long pause.** If every promise is journalled before it is made (entries before they are sent or acknowledged, fences before they are answered, and a ceiling ahead of the closed time), a restarted process is indistinguishable from one that was stopped with SIGSTOP. The protocol already tolerates pauses of any length. Logs and positions carry on, and no other region notices.

We chose 2, and kept new epochs for the case where data may really be gone.

What makes 2 dangerous is a disk that looks whole and is old. So it is the last resort: with both peers active, a seat always fences its past and copies, and its disk only shortens that. A seat resumes only when a peer that is itself complete knows it by an incarnation that its copy continues, and the reverse. Each start takes a new incarnation, so a disk from an earlier start fails that test, unless the peer is as old. [backups.md](backups.md) has what is done about that.

## Smaller choices

- **No incarnation tags on entries.** An old disk could hold entries that a later incarnation replaced. Only uncommitted entries of the seat's own log can ever be replaced, so a takeover drops exactly those.
- **One acknowledgement for everything.** A report carries a position and one bound on the stamps given. A stamp that is too high is still true, so the pair acknowledges the whole log, can be repeated, and needs no special case after a reconnect. The price is that an entry may be told a later stamp than it really got.
- **Copy first, fence second.** A newcomer copies the bulk while the old holder still works, and fences it only when it has caught up. So there is no separate hand-over protocol for planned moves. For the few milliseconds between the fence and the newcomer's first report the group has two seats, and a pause just then stalls it for the length of the pause.
- **A copy carries its own log tail.** The first sketch copied the table and then replayed the log from where the copy began. A 90 GB copy outlasts any log cap, and would restart for ever. Each step now also brings what was logged since the last, and positions move only at the end.
- **A first start is a refounding** with nothing to gather. It is told from a recovery by the grants in the map, so that a group that was wiped whole answers `LOST`, and not a false miss.

## A restart filled a disk

On 60 machines, one that had lost power replayed for 34 s and then filled its 8 GiB. Its ten nodes held about 2.4 GB, so ordinary running could already take nearly all of that disk. We did not look at that machine's files, but found three ways in which a restart adds more, and reproduced the first two: three nodes held 170 MiB each, and one was killed twice while 700,000 writes went to 5,000 keys.

| cause | fix | before | after |
| --- | --- | --- | --- |
| A seat that the logs no longer reach copies everything, and journalled every record again. | It journals only those that it lacks. | 161, 320, 479 MiB | 161, 163, 165 MiB |
| The point of compaction followed the memory in use, which logs tripled while a seat was out. | It follows values and unsettled entries alone. | a peer's journal reached 651 MiB, with the point at 1,500 | compacted to 312, with the point at 570 |
| A damaged segment was copied aside whole, and one segment is usually the whole journal. | The copy has a hole for the part that was replayed. | | |

A journal now peaks at about 4.6 times the state. A checkpoint that a crash cuts short [is resumed](../../bugs/storage/checkpoints-that-were-cut-short.md).

## Replay

In a profile of 4 million writes, the table took about a quarter of the time. The rest was spread over decoding, the unsettled index, the logs and the collector, nearly all of it waiting for memory. The horizon is journalled every 400 ms, so entries had left the cache before they settled. Logs filled to their cap of 1 GiB, since nothing said that the neighbours had them.

Both facts are further on in the journal. So a second reader runs 64 MiB ahead and decodes only each seat's `Meta`. The seat takes that later horizon at once, settles every 64 entries, and drops those from before the later purge time. Settling early is what a seat does anyway when a write arrives late. At worst it withdraws a fill that was sound.

| values of 100 B, each written twice; one core of a busy machine | before | after |
| --- | --- | --- |
| replay of 2 million keys, runs in turn | 5.2 to 9.2 s | 2.9 to 6.0 s; 1.3 to 2.2 times as fast in each pair |
| replay of 10 million | 34, 39 s | 24 to 33 s |
| Go heap during that | 2.0, 2.3 GiB | 151 to 187 MiB |
| `bench/wide.sh footprint`, restart with 1 and 10 million keys | 4.8, 48 s | 3.7, 38 s |
| the same, from an empty disk | 1.7, 14 s | 1.6, 14 s |

We guessed that the unsettled index was most of the cost, and took the gain at 2 million keys for the gain at any size. At 10 million, the table's cache misses and page faults are over half of what is left, and decoding a quarter. A copy brings half as many records, in the table's own order, and is still nearly three times as quick.

Not built:

- A first pass over the whole journal would read a slow disk twice.
- Compacting at twice the state would nearly halve the longest replay of single writes, and double the number of checkpoints.
- A seat whose peers are both active could copy and skip its journal. But then it has no data at all meanwhile, and the copy is paced when they are busy.

## Writes that a seat's positions do not show

After a refounding, a seat that holds more of the old epoch than the founders did commits those writes again, so that all replicas agree. It judged "more" by its log positions. Simulator seed 30008892 (at 963c81e) diverged for good: a node lost power inside its only checkpoint, kept the data but dropped its positions, looked blank, and so kept one value to itself. A copy that is broken off leaves the same state, since positions move only at its end.

| option | verdict |
| --- | --- |
| Clear any seat that joins a later epoch | It agrees, but throws away acknowledged writes that could be saved, and does nothing for an active seat in another region. |
| Always search the table when the epoch changes | A loss stays on record, so every later newcomer would write most of its shard again. |
| **Remember the oldest epoch of any broken copy or checkpoint** | Chosen. It is 8 bytes in each record of the seat's standing, and searches only when that epoch has since ended. |

The seed passes with it. One seed in several million had shown this, because disasters are a small share of the schedules.

The same state mattered in a second place, which seed 50036468 (at 27bc820) found. A region that is gone for good never sends its last writes again, and the others glean them from each other by position. So a seat with such writes now searches when a region is retired, too. It does not for a copy that broke after the seal, or every broken copy from then on would write most of a shard again.

### A copy passed on the writes, but not the duty

A seat that copied from one with strays, or from one in mid-search, got its writes and its positions, and so saw nothing to salvage. `TestASalvageOutlastsTheSeatsThatBeganIt` destroys a region and moves all three seats of another while they search 20,000 keys: 9 of 10 timings diverged for good. Each step of a copy now carries both facts, and 40 of 40 agree.

- A seat in office takes the strays, but not a search under way, nor a retired region's strays, which start one. A search fills the logs and so causes copies, and two seats could hand it back and forth for ever.
- Strays from before the source's own epoch are left out. A founder has those, and every later newcomer would search for them.

That left two gaps, in which the source alone owed the salvage and was destroyed: a seat in office copied from one in mid-search, or from one that had yet to hear of an epoch. The second left three replicas with 12, 26 and 0 of 120 keys. `TestASalvageOutlastsTheSourceOfACopy` diverged in 4 of 6 timings for each.

### One fact in place of three

The gaps came from keeping a duty (the search) apart from its cause (the strays), each with its own exceptions. Now there are only strays: a search is owed while they name an epoch that is over, and they are cleared once its last entry is acknowledged. Every copy passes them on, and a source's older epoch counts as one. A replica in office commits just what a step brought that was new to it, so no copy starts another search. A retired region needs none, since its history [ends at a time that all replicas reach](after-a-loss.md).

Searching at every change of epoch would need no strays at all, but each of up to 18 replicas would then write all the shard's fills again.

Closing the gap made clients' writes `BUSY` in 5 of 20 timings of the older test. Pacing the search by the other regions' window did not help, nor did pacing the copy. It took two more changes together: the salvage leaves part of the window to clients, and what is logged while a region is excused stays excused if that region falls silent again.

Once a loss hid its shard's older values, both tests of this passed with no salvage. They now restore a backup on whose destroyed writes nothing depends, which hides nothing. The one on real processes had a second hole: laying the cuts anew delivered what the lost region had sent to the nodes that were meant to lack it. Only running it with the salvage taken out showed that.
