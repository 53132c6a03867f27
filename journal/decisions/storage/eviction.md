# What to evict

- About: what to evict
- State: current, but [its tombstone loses to the value](../../bugs/storage/evictions-that-travelled.md)
- Commit: 463284a5

## The problem

Under `--evict`, a flood of new keys took 888,000 keys down to 135, and 80% of writes got `OOM`, since every eviction left a tombstone in memory. [Those now move to disk](tombstones-on-disk.md). The policy was poor too: each shard gave up the same number of bytes, by one bit of recency, so one busy shard cut the others' hot keys to 8% hits.

## The choice

A hand goes round the hashes of all the node's shards at once, so a sample is fair to each. Of a sample, the sixth that was read least goes, oldest first. Reads are counted in a count-min sketch, as in TinyLFU, which also remembers keys that are absent.

A counter in each record, as Valkey has, would cost no cache miss. But it forgets a key's reads when it is evicted or rewritten, and this node has fewer bytes for values than Valkey has, so it needs the better policy.

## Tuning

The store alone: 64 MiB, 4 million reads by Zipf's law, each miss set, the last half counted. Hits, in percent.

| evicted of a sample | keys to a line of 64 B | reads a key between halvings | share of the limit | skew 0.99, 300 B | skew 0.8, 300 B | skew 0.99, 50 B |
| --- | --- | --- | --- | --- | --- | --- |
| 1/4 | 16 | 20 | 82% | 77.96 | 61.83 | 79.12 |
| 1/4 | 16 | 20 | 90% | 78.47 | 63.04 | 79.87 |
| 1/4 | 16 | 20 | 97% | 78.90 | 64.02 | 80.41 |
| 1/8 | 16 | 20 | 90% | 78.55 | 63.22 | 79.90 |
| 1/4 | 8 | 20 | 90% | 78.74 | 63.35 | 79.33 |
| 1/4 | 4 | 20 | 90% | 78.79 | 63.04 | 78.16 |
| 1/8 | 8 | 50 | 90% | 79.06 | 63.87 | 79.47 |
| 1/16 | 8 | 50 | 90% | 79.09 | 63.97 | 79.49 |

We had expected the policy to make up for a fifth less memory. It does not: the share of the limit matters more than any setting of the policy, because the keys at the margin are read once or twice in the whole run. So eviction starts at 97% of the limit, and the sketch is capped at a few percent of the data.

Those 3% are less than one burst of writes on a small node, and eviction answers a tick late. It first counted the logs at their size of the moment. With a limit of 48 MiB, a flood of 4 KB writes then took a node's count over the limit 27 to 52 times in a run. Counting the logs at their peak of the last second or two brought that to between 0 and 14: a burst that was larger than those before it still went over until eviction had answered. [Flow control by headroom](headroom.md) ended that.

The first sampler took 512 keys whatever was needed, and sorted structures. A write that evicted cost 9.1 µs in the store. Sizing the sample by the need, prefetching the sketch and sorting packed ranks brought that to 5.0, on a busy machine.

## Beside Valkey

`go test ./test/faults -run '^$' -bench HitRate -benchtime 1x`, three nodes against one Valkey with `allkeys-lfu`, 64 MiB each, one run.

| skew, keys, value | Valkey | evicting from 90% | from 97% |
| --- | --- | --- | --- |
| 0.99, 500,000, 1,500 B | 77.3 | 77.2 | 78.3 |
| 0.8, 1 million, 300 B | 62.3 | 61.3 | 63.4 |
| 0.99, 2 million, 300 B | 78.9 | 77.7 | 78.9 |
| 0.99, 5 million, 50 B | 81.3 | 79.2 | 80.3 |

With values of 50 B, Valkey is a point ahead. A record here has 16 bytes of version, and logs count against the limit.

That gap is one of capacity, and no policy closes it. At 542c2c7, with those values, one run:

| | keys held at the end | hits |
| --- | --- | --- |
| a cache without limit | 902,000 | 81.9 |
| Valkey | 699,000 | 81.2 |
| Waypoint | 594,000 | 80.1 |

A key takes 106 B here against 96 B there, and 6% of the limit is not for keys. With values of 300 B the same run gave 78.7 against Valkey's 78.4, from a tenth fewer keys.
