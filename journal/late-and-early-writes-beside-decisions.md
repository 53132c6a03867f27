# Late and early writes beside decisions

These cases were [left open](blind-writes-against-decisions.md#what-is-left) by an earlier change. Independent models and the simulator had found them.

## A delete whose ID leads the clock

Another region acknowledged it, the home then granted a hold, and the hold's date was below the delete's version. Overruling the delete had been tried. The mend then lay above the holder's own later writes, and making the mend wait would stop the key's decisions.

So the delete waits. Outside its key's home, a replica logs it only once its clock is within a heartbeat of the version. Whatever follows the acknowledgement then has a later date, and the usual rule applies.

**Cost.** Such a delete takes as long as its ID or token leads cluster time, which is at most 250 ms. That holds for every key, since any may be about to have its first decision.

**Test.** `TestDecisionsOutlastAnEarlierDeleteWhoseIDLeadsTheClock`, with the two cases that the first try lost.

## A decision that the network delayed

A client gave up on a `GETSET`, made another, and the first then ran over it. A late decision counted other decisions against it only after a pause. Counting all would have every call on a busy key sent twice in an overload.

An overload keeps calls roughly in the order of their sending, and a delayed one is out of that order. So a result now says when its latest call was sent. A decision is asked for again if it would undo one that was sent over 100 ms after it.

**Cost.** A retry that newer calls have overtaken takes one more attempt for each server that its client tries. A result has 16 more bytes if its call took over 100 ms to arrive.

**Tests.** `TestADecisionThatTheNetworkDelayedLeavesALaterOne` and `TestDecisionsThatAreAllLateAlikeAreNotAskedForAgain`.

**What is left.** A client that gives up within 100 ms is not protected, and nor is a resend that is itself delayed. [The last copy can always be late](blind-writes-against-decisions.md#what-no-fix-can-do).

## A write below an overruled message

A session set a key to 1000 in another region, and its `INCR` then answered 2. The home had written a result again above a message, and so above that `SET`, which came a moment later. Seeds 320011145 and 320012028 of 2289738e show it.

If the overruled write is a delete from before the value's creation, nothing is lost: the write, the delete and the result make an order that explains every reply. Below a message there may be no such order.

| option | why not |
| --- | --- |
| Mend only when no lower write can arrive | That is 60 s, in which the shard's reads take the node's lock. The late write would then let the message erase those decisions. |
| Refuse the write | A third region may have acknowledged it already. |
| The home makes the write again | It brought back writes that had been replaced; see below. |

**Tried:** the last. A result that was written above a message said how far it had read, and the home made a lower write again as a new result. That cured both seeds and the story, and 12,000 schedules showed no wrong answer. But an independent model then had a `SET` come back for good after its own session had deleted or replaced it, or lose its TTL, for 21 to 40 of 40 keys and with no fault. The write had been given a version above writes that followed it. Putting that right needs every write between the two versions, which a key's record does not keep. It was taken out.

`TestAWriteBelowAnOverruledMessageIsNotLost` is expected to fail.
