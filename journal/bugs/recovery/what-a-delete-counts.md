# What a delete takes, and what it counts

- About: a reader that saw part of a `DEL`, and wrong counts
- State: open; one attempt failed
- Commit: d13b3bb6
- Test: `TestNoReaderSeesPartOfADeleteOfSeveralKeys`, `TestOnlyOneOfTwoDeletesCountsAKey`, `TestACountIncludesTheWritesThatWaitOnDisk`

**Found by** reading, by a model. These were stated limits.

## A reader saw part of a `DEL`

**How it showed.** One connection sent `MSET` and `DEL` of twelve keys in turn, with no fault. Another's `EXISTS` found ten of them.

**Cause.** Each key was deleted by a write of its own.

**Attempt.** We had several keys deleted by one atomic write, as a pipeline of deletes already is. If that was refused and could have no effect, they were deleted side by side as before. No reader then saw a part.

But an independent test of it, by a model, had 300 connections send `DEL row:N list:all`, which is how a cache is often invalidated. Atomic writes of one key wait for each other's marks. The load made 20,100 deletes in 5 s where it had made 234,900, and 136 of them got `TIMEOUT` and deleted nothing. With no shared key it was three times slower. Falling back in that case too would end the errors, but show a part again under load, and be as slow. A delete that fails keeps an old row, which is worse than one that shows in part for a moment. So the change was taken out.

`MULTI` makes a `DEL` atomic for those who need that. `TestNoReaderSeesPartOfADeleteOfSeveralKeys` is an expected failure.

## Two deletes count one key

No fix keeps `DEL` local. Cut two regions apart, and delete one key in each. Each must answer, and sees just what it would if it had the only delete, when 1 is the only right count. With no cut, the same holds unless one of them waits for the other region. Within a region, two replicas would have to agree on which delete came first, and that is a decision. `GETDEL` is one. `TestOnlyOneOfTwoDeletesCountsAKey` is an expected failure.

## A change of TTL deletes what its replica had evicted

The replica has no value to give a new TTL. It can leave the others' copies alone, which lets them outlive an `EXPIRE` that shortened their life. It can send the deadline without the value, which was [built three times](../storage/an-expiry-of-an-evicted-key.md) and failed each time. Or it can [delete them](../../decisions/storage/a-ttl-change-that-finds-nothing.md), which the manual promises, and which makes its reply of 0 true. That stays.

## `DBSIZE`

It counts an expired key until that is freed, as Redis does. It also omitted writes that wait on a full node's disk. A replica that has such writes now says so, and its shard is counted a page at a time, by the code that lists keys. A page means the same at every replica, so hedges still work. `DBSIZE` then takes as long as a `SCAN` of that shard. To refuse would have taken the figure away just when an operator needs it. `TestACountIncludesTheWritesThatWaitOnDisk` shows it.
