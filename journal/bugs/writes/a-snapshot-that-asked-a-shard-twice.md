# A snapshot that asked a shard twice

- About: `WP.MGET` gave two versions of a key that it named twice
- State: fixed
- Test: `TestASnapshotThatNamesAKeyTwiceShowsOneVersion`

## What was seen

With one replica set far behind, beside [a hot tag](../../decisions/speed/a-window-for-a-hot-tag.md), the benchmark reported a torn snapshot in about one run of six. No release had the bug.

A build that logged every snapshot's view, and every write's stamps, found no key that was wrong for its view, in 24 runs. It then showed that each torn snapshot had named one key twice.

## The cause

An entry that is stored late has its `From` before its `Safe`. At a view between the two, a replica shows it if it has it, and another may rightly lack it. Nothing in that view depends on it, so other shards agree either way.

The long path asks each shard once. [The short path](../../decisions/speed/the-usual-read.md) asks for each key, and those asks can be answered by different replicas, or at different times. Two keys of one decision could have been torn in the same way, though no run showed that.

The simulator never names a key twice in one read.

## The fix

An answer that shows such an entry has a past beyond the view. If a snapshot has such a past, and two of its keys are of one shard, it begins again on the long path. So does one that has met an intent, before it looks up commits.

| other option | why not |
| --- | --- |
| Copy the first mention's value to the second | It misses two keys of one decision. |
| Leave every snapshot with two keys of one shard to the long path | With few shards, or one hash tag, that is nearly all of them. |

## Wrong guesses

Vouches, settling in bulk, values that are fetched by version, and the benchmark's checker were each suspected, and read in vain. The log of one failure showed the cause at a glance, and should have come first.
