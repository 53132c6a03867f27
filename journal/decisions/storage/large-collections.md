# Large collections

- About: a head and B+ trees of pages, as ordinary records that only deciders write
- State: current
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
