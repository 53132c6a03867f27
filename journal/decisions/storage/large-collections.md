# Large collections

- About: a head and B+ trees of pages, as ordinary records that only deciders write
- State: open
- Test: `TestSchedulesWithLargeCollections`, `TestPagesShowWithTheirHeadAtEveryView`, `TestRandomCommandsOnTinyPagesMatchValkeys`

## The problem

A collection was [one value](../protocol/commands-on-one-key.md#the-stored-form), which every change copied and replicated twice. Beside Valkey, `ZINCRBY` was 7 times slower at 100 members, 31 times at 10,000 and 80 times at 30,000. `ZREVRANK` was 3, 25 and 54 times slower, and `HSET` 5, 26 and 67. Changing one field of 10,000 sent 3 MB among nine nodes. A sorted set stopped at 45,500 short members.

## The options

Only the last was built. The others were weighed on paper.

| option | why not |
| --- | --- |
| Log operations, and have each replica keep a structure of its own. | Hedges repeat writes, and backlogs skip them. Replay, copies, images and spills would each need a second form. |
| One record for each member, with an index of ranks in each replica's heap. | It replicates the least. But the index needs versions for every view, and a rebuild after each start. |
| Pages that are never changed, and a new path for each change. | Any prefix of the log is a whole tree. But one `HSET` writes four pages and four tombstones, and at 15,000 a second those are 3.6 million tombstones. |
| Two slots for each page, with the parent naming one. | As safe, with no tombstones. It doubles the memory, and still writes the whole path. |
| **Pages that keep their names, read at the head's view.** | Chosen. The store already keeps versions by view. An `HSET` writes one leaf and the head. |

## The form

The head has the collection's name, revision, size and roots, in under 32 bytes. It begins with a zero, as no earlier value does, so old collections stay valid. One gets pages at its next change, if it has over 8 KiB.

A leaf is a small collection in the old form, so the handlers' code for finding and changing entries serves both. A hash or a set is ordered by 40 bits of its names' hashes. That keeps links short, whatever the names, needs no counts, and gives a scan its cursor. A list has counts alone. A sorted set has both kinds of tree. A member that moves within one leaf changes no count.

## Showing a change whole

A head names its batch, as [a result of several keys](../protocol/several-keys-of-one-tag.md) does, and is shown only with that batch's receipts. Three things had to be added:

- **Heads are logged before pages.** So a view that has a later page has the later head too. An export, which is shown the previous head, reads pages at the view that showed it.
- **A replica must hold the head's past.** The floor can be ahead of one replica, and an earlier decider's pages are in another log. So a batch with a head depends on the proposal that its decider took over from.
- **Each page has its revision.** One from after its head is never used. A reader waits, and a decision answers that the collection is damaged.

A loss can keep a head without the rest of its batch. The proposal has the rest, and a published head proves that it was chosen. So the next decider writes those pages again, and until then readers of a retired region's batch take them from its proposal.

### Two histories

Pages that keep their names have one weakness, which 2 of 870 simulated disasters showed. A region is restored from a backup, goes on while it is cut off, and is then sent what it had written after the backup. A small value is then that of one history, but a large one has pages of both.

So a collection's revision leaps to the time of its shard's last loss or restore, and the head names the gap. A page from the other history is then refused, whichever head wins. The collection stays damaged until it is deleted. If no node notices the restore, there is no leap, and one of 1,989 disasters showed a mixture. The simulator does not judge such runs' collections, as it does not judge their other decisions. Only a revision in each link would always tell, and that takes the whole path for each change.

## Reads

Reading commands ran on the entry node, on the whole value. On a node with a replica they now read pages in place. Any other node sends its commands with the read: at once for `WP.READ`, and in a second read for a plain command, which keeps small collections on the short path. `WP.READ` first read twice too, until the witness showed one that took 114 ms. The replica runs them only to see which pages they touch, and appends those to the head. The node then runs them on that **excerpt**.

Sending back the replies would save a run. But room for replies, both versions of RESP, transactions across tags and read-only scripts all work on values, and so needed no change. The usual read carries no command, so it has no new question but one flag in the gateway.

## Freeing pages

A head can end by `SET`, by a blind `DEL`, by expiry or by a loss, and on a free key or a halted shard no decider acts. So no write deletes its pages. Each store counts the heads that name a collection, and drops an orphan's pages by itself, 1,024 at a tick. It first waits until all that was written before has arrived everywhere, since a renamed head may be on its way. That takes a second or two, and lasts through a cut.

## Export and import

A row still has the whole stored form. An export reads it in parts of 256 KiB at its view, and starts again if two replicas show different heads. An import stages parts under a reserved key, and one `PUT` moves the head. A second user key would have shown in listings, and a key such as `a}b` shares its tag with no other.

## Figures

The goal was to stay within twice Valkey's time, with two replicas and `WAIT 1`. **It is missed.** The table has Valkey's rate divided by Waypoint's, in three runs with 16 callers on three cores. The machine's load average was 22 to 90, and a run on a quiet machine ran out of time, so single figures mean little.

| members | `ZINCRBY` | `ZADD` to a far score | `HSET` | `ZREVRANK` |
| --- | --- | --- | --- | --- |
| 100 | 2.2, 1.9, 3.1 | 2.3, 2.4, 2.2 | 2.3, 2.6, 1.6 | 2.8, 1.9, 2.6 |
| 10,000 | 4.3, 3.9, 5.6 | 4.2, 3.4, 4.1 | 2.5, 3.9, 2.6 | 4.0, 2.5, 4.8 |
| 1,000,000 | 2.4, 2.7, 2.9 | 3.8, 2.7, 3.7 | 3.1, 1.0, 2.3 | 3.0, 2.1, 2.9 |

At a million, the command itself took 10% of the nodes' time for `HSET` and 19% for `ZREVRANK`, and system calls 36% and 42%. So most of the gap is the trips: a plain read waits for a peer's report, and a decision takes two more. An `HSET` writes 440 bytes of pages, a `ZINCRBY` by one 980, and a move to a far score 3,600.

The other goal was to hold a node for under 10 ms. These are the longest waits of another key's reader, in two runs.

| meanwhile | ms |
| --- | --- |
| nothing | 0.6, 1.2 |
| a copy to a wiped node | 7.9, 3.1 |
| an export | 5.1, 6.9 |
| scans of 256 KiB | 8.8, 9.6 |
| ranges of 40,000 members with scores | 26, 21 |
| a delete and an expiry, and the 5 s after them | 30, 23 |
| an import | 25, 28 |

Such a range takes 10 ms to build, and is built again once it has room. One step of dropping pages took at most 1.7 ms on the heap, so the wait after a delete is not explained. The return of memory and the journal's compaction are the suspects.

Once, under a load average of 60, a fill was refused at 947,300 members. The error was not kept. Two later fills had no refusal, and one had a wait of 198 ms.

## Checks

`simulate -collections` keeps ledgers in hashes, sorted sets and lists with pages of 12 bytes, and renames and rebuilds them. It ends by requiring that every page goes. Of 5,300 schedules, one got `BUSY` while a replica restarted, which was not traced. `mutants pages` has 14 flaws. Schedules catch three and a story three; the rest need a batch to be split, and have tests of their own. The witness has a sorted set and a hash with pages. It caught a batch that left out a page, but not a name that collections share, while those got pages only from their 40th item.

## Open

- Pages are not compressed.
- The Go client's fake still stops at 1 MiB.
- A plain read on a node with no replica reads twice, and each may wait for 100 ms.
