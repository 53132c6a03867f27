# Plain reads that missed an acknowledged write

- About: a visitor's write, a far one, and a closing region's
- State: fixed
- Commit: b6e062e2
- Test: `TestACountHasAWriteWhosePastOneReplicaHas`, `TestAPlainReadFromOutsideAScopeWaitsForNoMark`, `TestAPlainReadShowsAWriteWhosePastOneReplicaHas`

Found by three independent tests, each by a model: of the project's own records, of scopes, and of membership changes.

## How it showed

| case | got |
| --- | --- |
| A session moved, read a key of every shard, and wrote. A plain `GET` followed. | 151 of 1,800 missed the write, for up to 11 ms. |
| A plain client set a local key, then a key of a far scope, and read that on another connection. | The old value, for as long as a backlog took: 1.2 s. Between near regions, 99% of the time. |
| The first region of a scope was retired as planned. | Up to 10 of 6,100 reads from outside were stale. |

## The causes

A write is hidden until the regional cut covers its past, and a fresh read [polls](../../decisions/protocol/forged-tokens.md#a-plain-read-of-a-visitors-write) to make up for the cut's age. But a node never polled twice for the same watermarks, nor at all if its own replica lacked the past. And a poll counted what two replicas hold, where a client may have read at the one that was ahead.

A far write is logged before its past has arrived, so there was nothing for a poll to find.

Plain calls from outside turned to a scope's second region as soon as the first had closed, when that had yet to get the last writes.

## The fixes

A read that a hidden write would change goes by a poll that was sent after it came. Answers carry the poll's time, so polls may overlap. The write is shown if one replica of every shard has its past. Only that read's view is raised so far; the cut still takes two.

Listings had the same flaw, and went by their own replica's watermark. Outside scopes they now take any local write, since it began only once some replica had its past (`TestACountHasAWriteWhosePastOneReplicaHas`).

A plain read from outside a scope waits for a hidden write, and gets `TRYAGAIN` if that takes too long. So do `EXPIRE` and `DEL`. A plain `SET` does not, so it can always replace such a write.

Plain calls stay with the first region, and get `TRYAGAIN`, until it is retired.

| other option | why not |
| --- | --- |
| Hold a visitor's write for the cut | Every session that moves would pay 20 ms, for a read that few make. |
| Let every fresh read wait for the cut | A forged token could then delay local reads, which `FuzzForgedTokens` forbids. |
| Show a far read whatever depends on its own region | It leaves the write hidden behind a third region, or the scope's other one. |

Our first version refused far reads of any key with a mark or a retiming, since those outrank the value that is shown, and so passed for hidden. That had only ever cost a poll. The simulator found it in 4 of 5,919 partitions; `TestAPlainReadFromOutsideAScopeWaitsForNoMark` tells it.

## The tests

`TestAPlainReadShowsAWriteWhosePastOneReplicaHas`, `TestAPlainReadFromOutsideAScopeMissesNoWrite` and `TestPlainCallsStayWithAScopesFirstRegionUntilItIsRetired`. The first story's first draft used random timings, and passed without the fix. The simulator now owes a far plain read every acknowledged write.

## The cost

Polls and their answers have a time more. A read of a hidden write waits 12 ms for a paused node. In a partition, a key whose last write depends on the far side gets `TRYAGAIN` for plain reads from outside its scope, where it gave the value before. Plain calls from outside are refused for the few seconds in which a scope's first region is closed.

## Since

[Every write now waits for the floor](../recovery/failing-over-from-a-scopes-region.md), far ones too. That replaced the poll, the look ahead and the far read's wait, and ended the misses in listings of a scope.
