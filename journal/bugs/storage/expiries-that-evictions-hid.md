# Three more expiries that an eviction hid

- About: in a cut, across a pause, after a copy, and once nothing evicts
- State: replaced by [a-ttl-change-that-finds-nothing](../../decisions/storage/a-ttl-change-that-finds-nothing.md)
- Commit: a6b3520e
- Test: `TestAnExpiryThatFindsNothingIsWrittenIfTheValueMayBeElsewhere`, `TestAnExpiryReachesWhatWasEvictedOnceNothingEvicts`

The first two were left by [the fix before](an-expiry-of-an-evicted-key.md), and found by reading. An independent test of the operator's tools, by a model, found the third.

| how it showed | cause | fix |
| --- | --- | --- |
| 15,000 keys were written in a cut, and got `EXPIRE key 1`. Two replicas in each region kept over 500 each, with no TTL. | A touch changed only values from before its replica had last heard every region. | No tombstone from after then has been purged, so the replica knows which version it evicted. The touch names it. |
| Evicted keys got `EXPIRE key 3`, and a second later an hour. A replica that was paused or killed in between lost all 100 values, and its peers kept them. | It freed them at the first deadline, and a touch has no value to bring back. | A value that a touch has ended is a miss, but is freed only once no touch from before that deadline can arrive. |
| A region that had copied an evicting one dropped expiries of the keys that it lacked. | A replica asked only whether it evicts itself. | Replicas tell each other whether they evict, and any counts. |

**A wrong guess.** We had thought that the second needs every holder to log the value again.

**Tests.** `TestAnExpiryReachesAValueThatWasEvictedInACut` and `TestASecondExpiryOfAnEvictedValueMayComeLate`, which were expected to fail, and `TestAnExpiryThatFindsNothingIsWrittenIfTheValueMayBeElsewhere`.

**Cost.** Such a value keeps its memory, and counts in `DBSIZE`, for about 70 s after it ends, or until a cut heals. An independent test, by a model, got 3,734 of 10,000 writes `OOM` for that, with no key left. It stays, since replicas that disagree for good are worse: `TestAValueThatAnExpiryOfItsEvictedCopyEndsIsFreedAtOnce` is expected to fail. If any replica of a shard evicts, an expiry of an absent key is a write in every region. Stored histories have a new item, and a peer message a new flag.

**What is left,** from reading. A fill that was made and evicted in a cut becomes a miss elsewhere, in place of getting a sooner deadline.

## Once nothing evicts

**Found by** reading. Holes outlast the last replica that evicts, and nothing recorded that there were any. On real processes, two nodes evicted 50 values, and all were restarted without `evict`. After `EXPIRE key 1`, the third kept all 50.

**Fix.** A replica that evicts, or hears that one of its shard has, remembers that in its journal and tells the others, so replacements and new regions learn it too. None of the 50 is left.

**Test.** `TestAnExpiryReachesWhatWasEvictedOnceNothingEvicts`.

**Cost.** The flag is never cleared, since nothing tells when the last hole has gone. So a cluster that has ever had `evict` keeps its costs for expiries of absent keys, even if it evicted nothing. An independent test of this fix, by a model, measured those: a third of the rate in one pipeline, and a `GETEX` that misses during a load cancels its fill. The flag takes a spare bit. Earlier releases left none, so a cluster that turned `evict` off before its upgrade is still exposed.
