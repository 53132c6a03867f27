# Expired keys in a copy

- About: a copy that overfilled a node
- State: current
- Commit: 542c2c70

## The problem

One soak of 30 minutes passed at 87a452d. A second, beside it, had a node count 136 and then 130 MiB of 128, and was stopped. Both times two nodes of a region were paused a few seconds after another region's cut had healed.

The first guess was the logs that a source keeps for a paused copier. A soak of only that sequence showed otherwise. The fullest node was in the healed region, with next to no logs, 37,000 keys, and 400,000 to 540,000 entries waiting for the cut.

A cut of 10 s leaves about 30,000 new keys. The rest were tombstones. A copy from another region brings every tombstone that has not been purged, which is over a minute's worth, and keeps those that the replica lacks. But it looked for them only in the table, and [most are on disk](../storage/tombstones-on-disk.md). So each became an entry again, once for every region that was copied. The pause only kept the cut from passing them.

## Two changes

**A copy looks in the archive.** That costs a lookup that settling would have made anyway. Such tombstones also stay out of the journal now.

| cut, heal, and pause two nodes, on two VMs of 8 cores | the most counted, of 128 MiB |
| --- | --- |
| before, 11 minutes on each | 120 and 124 MiB |
| after, 12 minutes on each | 104 and 105 MiB |

**The index of [spilled entries](../storage/spilling.md) has a budget.** After a long cut the tombstones are really new, and each took 32 B of memory until the cut passed it, without bound. Beyond 8% of the limit, and [what it can borrow](healing-small-values.md), the offsets of the oldest now go to sorted runs on disk, by the code of the archive.

| a million keys expire during a cut, limit 48 MiB, one run each | the most counted | until the cut had passed them |
| --- | --- | --- |
| before | 61 MiB | 3 s |
| after | 38 MiB | 17 s |

The price is a search of each run for every entry that is spilled, and is paid only beyond the budget.

These were rejected on paper.

| option | why not |
| --- | --- |
| Settle at once the tombstone of a key that the replica does not have | An older value may still come from a third region. A session that wrote it would then see a delete without its dependencies. |
| Stop the copy while the index is large | The cut waits for the whole copy, and the index for the cut. |
| A filter for each run, to spare the searches | Memory would again grow with the keys, though by less. |

## The node that never served

At a5b4a7f a soak ended when a node had [replayed its journal](../storage/journal-on-disk.md#a-slow-replay-after-a-cut) and then logged nothing for 44 s. Later soaks were watched for that, with a dump of any such node ready, and it did not come again. So the cause is not shown, but reading the code found one that fits.

A start reclaims memory until nothing is left to do, and a merge of the archive takes one step for each thousand tombstones. A tombstone that a copy brought again was recalled from the archive, and had to stay in the table while its entry waited. Every step passed twice over all of those, in vain, and that was charged to no budget. So did every tick of a running node.

A store now remembers how much the last pass had to leave, until its horizon has moved by 250 ms. The stores alone, with 400,000 tombstones archived, one run each:

| tombstones that must stay | archiving 100,000 more, before | after |
| --- | --- | --- |
| none | 0.3 s | 0.3 s |
| 40,000 | 0.8 s | 0.3 s |
| 400,000 | 2.3 s | 0.5 s |

A step with nothing to do took 6 ms beside 40,000 of them, and 79 ms beside 400,000. At that rate a merge of half a million takes 40 s. One such pass still comes every 250 ms, in one piece.

No expected failure shows the 44 s. They were seen once, with no dump, and the only cause known to fit has been mended.

A later try had two regions and half a million keys that expired, a fifth of them during a cut. A node was killed three times as that healed. Its replays of 45 to 49 MB took 4.3 to 4.9 s, and it logged `serving` 3, 22 and 78 ms after them. It was ready within 9.5 s of each start.
