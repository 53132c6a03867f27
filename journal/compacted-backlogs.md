# Compacted backlogs without poisoning sessions

## The problem

After a partition, a region's backlog must cross in a second. Most of a skewed backlog is versions that were already replaced, so they should be left out. But a token from inside the backlog may need exactly a version that was left out, and its replacement is not yet visible at that token.

## Options

1. **Mark each replacement** to be shown from the time of the earliest version that it replaces. A session that reads one is lifted to the replacement's true time. That can be beyond what another shard has received, so a booking that never left its region then waits on the healing link. The mark is also lost if the link breaks between a hole and its replacement, and the rest comes from another sender.
2. **Let the receiver remember the stretch.** A message with holes carries the sender's horizon, which covers every replacement. The receiver records a gap from its own watermark to that horizon. A token inside the gap is read at the gap's end. The regional cut is not allowed to stop inside any shard's gap, so sessions that follow the cut step over it.

We built 2; 1 was rejected on paper. It needs no flag on entries, lets a version be replaced by one from any region, and makes a state copy between regions the same thing: a gap with nothing but replacements in it.

## The cost

While any shard has a gap open, the cut for that region waits until all shards have passed the gap's end. Writes from the healed region then appear all at once, not gradually.
