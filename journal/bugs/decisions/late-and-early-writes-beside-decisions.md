# Late and early writes beside decisions

- About: a delete that leads the clock, a delayed decision, and a write below a mend
- State: open
- Commit: d6ef232f
- Test: `TestDecisionsOutlastAnEarlierDeleteWhoseIDLeadsTheClock`, `TestADecisionThatTheNetworkDelayedLeavesALaterOne`, `TestDecisionsThatAreAllLateAlikeAreNotAskedForAgain`

These cases were [left open](../recovery/blind-writes-against-decisions.md#what-is-left) by an earlier change. Independent models and the simulator had found them.

## A delete whose ID leads the clock

Another region acknowledged it, the home then granted a hold, and the hold's date was below the delete's version. Overruling the delete had been tried. The mend then lay above the holder's own later writes, and making the mend wait would stop the key's decisions.

So the delete waits. Outside its key's home, a replica logs it only once its clock is within a heartbeat of the version. Whatever follows the acknowledgement then has a later date, and the usual rule applies.

**Cost.** Such a delete takes as long as its ID or token leads cluster time, which is at most 250 ms. That holds for every key, since any may be about to have its first decision.

**Test.** `TestDecisionsOutlastAnEarlierDeleteWhoseIDLeadsTheClock`, with the two cases that the first try lost.

An independent model then showed that a message's stamp can lead too, if its sender has read a fast client's write. Its delete now waits in the same way.

**What is left.** A hold that was granted within 4 ms of the acknowledgement could still be erased. [The node now waits for that](five-ways-to-lose-a-decision.md#a-delete-that-led-the-clock-by-under-4-ms).

## A decision that the network delayed

A client gave up on a `GETSET`, made another, and the first then ran over it. A late decision counted other decisions against it only after a pause. Counting all would have every call on a busy key sent twice in an overload.

An overload keeps calls roughly in the order of their sending, and a delayed one is out of that order. So a result now says when its latest call was sent. A decision is asked for again if it would undo one that was sent over 100 ms after it.

**Cost.** A retry that newer calls have overtaken takes one more attempt for each server that its client tries. A result has 16 more bytes if its call took over 100 ms to arrive.

**Tests.** `TestADecisionThatTheNetworkDelayedLeavesALaterOne` and `TestDecisionsThatAreAllLateAlikeAreNotAskedForAgain`.

**What is left.** A client that gives up within 100 ms is [protected only in part](five-ways-to-lose-a-decision.md#a-decision-that-was-given-up-at-once), and a resend that is itself delayed not at all. [The last copy can always be late](../recovery/blind-writes-against-decisions.md#what-no-fix-can-do).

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

## A set that commits after a cut

A replica logs a `SET` and is cut off from its peers. Its client gives up, the peers grant a hold, and the `SET` commits at the healing.

**Tried:** a write that commits over 100 ms after it was logged was overruled as a message's is. That cured the story. But it lost two acknowledged writes that are kept today, in every timing: one that was only slow, and one whose client sent it again after the mend. The first could be refused. The second has the same version, and so lies [below the mend](#a-write-below-an-overruled-message).

The replica cannot withdraw the entry either. After a silent cut, TCP delivers it before any word from the peers.

`TestASetThatCommitsAfterACutLeavesALaterHold` is expected to fail.

## Why each node asks once

A late write with an ID gets `TRYAGAIN` from each node that its client tries. The promise was that the same ID makes the same write on any node. Take two histories, in which a decision follows the ID:

1. The client sends the write to one node, is asked for it again, and sends it to a second.
2. The client sends it to both, as any hedge or retry does. The network holds both copies until the client has given up and made that decision itself.

The network can deliver the second history's copies at the very times of the first, and they have the same bytes. So the second node acts alike in both, whatever the nodes tell each other. If it makes the write, the second history loses an acknowledged decision. The same argument, with one node, rules out never asking. Only a client that quotes the request could tell the two apart, and no released client does.

So the simulator's oracle must allow that request. It now does so only for a call with its client's own ID that could undo a change. For a blind write, that change must be a decision.

## A message's decision and a recovery

A recovery that drops a shard's older values goes by their dates, and a message's decision has the date of its stamp. So one that was stamped before the loss is dropped, as that message's `SET` would be. `TestALossHidesAResultByItsDate` has the rule. The shard's decisions halt then, so no hold is granted again without the operator's word. `TestARecoveryKeepsTheLaterDecisionOfAnEarlierMessage` is expected to fail. A group of another region loses its disks behind a cut, and the home grants a hold 10 s later. After the healing a message's hold is gone, and an ordinary one stays.
