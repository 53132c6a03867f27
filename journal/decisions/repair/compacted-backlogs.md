# Compacted backlogs without poisoning sessions

- About: leaving replaced versions out of a backlog
- State: current
- Commit: b66a1eed
- Test: `TestABacklogOfOverwritesHeals`

## The problem

After a partition, a region's backlog must cross in a second. Most of a skewed backlog is versions that were already replaced, so they should be left out. But a token from inside the backlog may need exactly a version that was left out, and its replacement is not yet visible at that token.

## Options

1. **Mark each replacement** to be shown from the time of the earliest version that it replaces. A session that reads one is lifted to the replacement's true time. That can be beyond what another shard has received, so a booking that never left its region then waits on the healing link. The mark is also lost if the link breaks between a hole and its replacement, and the rest comes from another sender.
2. **Let the receiver remember the stretch.** A message with holes carries the sender's horizon, which covers every replacement. The receiver records a gap from its own watermark to that horizon. A token inside the gap is read at the gap's end. The regional cut is not allowed to stop inside any shard's gap, so sessions that follow the cut step over it.

We built 2; 1 was rejected on paper. It needs no flag on entries, lets a version be replaced by one from any region, and makes a state copy between regions the same thing: a gap with nothing but replacements in it.

## The cost

While any shard has a gap open, the cut for that region waits until all shards have passed the gap's end. Writes from the healed region then appear all at once, not gradually.

## How large a backlog converges in a second

Six regions of three nodes on one busy machine, the farthest region cut off, and so many 300 B writes made on each side. Single runs, timed from healing until every replica agrees.

| writes on each side | skewed | uniform |
| --- | --- | --- |
| 48,000 (14 MB) | | 0.92 s, 0.99 s |
| 96,000 (29 MB) | 0.84 s | 1.98 s, 1.51 s |

Compaction doubles the skewed figure. The limit is one connection's 4 MiB a round trip: a second is four round trips to the farthest region.

**Tried: a third of the backlog on each plane** (commit 7b8ff8f). Each plane starts with its own seat's log, and the receiving seats swap the rest locally. On paper that is nearly twice as fast. It took 0.87 s for 48,000 uniform writes and 3.5 s for 96,000 (with 145 ms of machine stalls), and sent 17 to 30% more bytes, so it was taken back. The sender learns what the receiver got from its peers only a round trip later, and relays through other regions were already sending a second copy.

**Kept:** a seat does not ask its peers for entries while its own plane is delivering a backlog. That took the 48,000 case from 847 MB sent to 704.

## When a backlog becomes a copy

`TestABacklogOfOverwritesHeals` usually converges in 0.16 s, and once took 1.02. On four to six cores, 5 of 31 runs took over half a second. In those, a burst had pushed some shards' logs past their cap before they could be thinned, so the healing copied them. A copy was paced as after a restart, when nobody waits for it: at a few megabytes a second on a node with clients. Its steps waited 20 ms each, even empty ones.

A replica that is current in its own region, and copies only for another's writes, now says so. Its copy has [the share of a backlog](a-share-for-repair.md). With thinning turned off, so that every shard is copied, eight runs each on four cores took 1.00 to 1.02 s before, and 0.26 to 0.33 s after.

We first blamed the gentler start of thinning, which was new. Without it, 3 of 10 runs failed. We then blamed the link's window, since the steps seemed to carry no records and so to cost nothing. They did carry them, and the receiver had dropped those that it held before we counted.
