# Five ways to lose a decision

- About: a decision that was given up, two deletes, a forgotten `EXPIRE`, and a message above a set
- State: four fixed, one of them for calls with deadlines; one cannot be
- Commit: 72c602ee
- Test: `TestADecisionThatWasGivenUpAtOnceLeavesALaterOne`, `TestDecisionsThatAreAllLateAlikeAreNotAskedForAgain`, `TestDeadlinesKeepADecisionThatWasGivenUpFromALaterOne`

These were known issues, which independent models and the simulator had found. Each had a story that was expected to fail. Four of those now pass.

## A decision that was given up at once

**How it showed.** A client gave up on a `GETSET` after 20 ms, and made another. The first landed a second later, and undid it.

**Cause.** A late decision was [asked for again](late-and-early-writes-beside-decisions.md#a-decision-that-the-network-delayed) only if it would undo one that was sent over 100 ms after it. That margin spared an overload from sending each call twice.

**Fix.** What marks an overload is that calls are delayed alike. So the margin now applies to the delays: a decision is asked for again if it would undo one that was sent later, and it has been over 100 ms longer on its way. On a busy key that is the old rule.

**Cost.** A decision that is over 100 ms late takes one more attempt after any later change of its key, and not only after one that followed by 100 ms.

**Test.** `TestADecisionThatWasGivenUpAtOnceLeavesALaterOne`. `TestDecisionsThatAreAllLateAlikeAreNotAskedForAgain` is unchanged.

**What is left.** One that lands within 100 ms. It has the same bytes as the call of another client that still waits, and on a busy key nearly every call is overtaken by a little. Each resend would be overtaken too, so a node that asked for all of those would never decide a far caller's. [Deadlines](../../decisions/clients/every-copy-of-a-write-has-a-deadline.md) have since ended that for the calls that have one.

## A delete that led the clock by under 4 ms

**Cause.** A replica [holds such a delete](late-and-early-writes-beside-decisions.md#a-delete-whose-id-leads-the-clock) only until it is within a heartbeat, since its own clock may be that far behind the node's.

**Fix.** The node keeps the answer until its own clock has passed the version. A version that the node chose has passed by then, so ordinary deletes do not wait.

**Cost.** Up to two more heartbeats, for a delete outside its key's home whose ID leads the clock by more than the write takes. A home whose clock is behind by more than the news takes to reach it can still lose the hold.

**Test.** `TestADeleteThatLeadsByUnderAHeartbeatLeavesALaterHold`.

## A holder's read beside an atomic delete

**Cause.** A reader takes a delete that is not yet applied from its commit record, which does not say when it was logged. So the hold could not overrule it.

**Fix.** A reply says when and where the key first got that mark, if what it shows is a result that could overrule it. The reader dates the delete by the rule by which it will be applied.

**Cost.** Two more bytes for each mark in a reply, and about ten beside such a result.

**Test.** `TestAHolderReadsItsHoldBesideAnAtomicDeleteThatIsNotYetApplied`.

## A change of TTL that the home forgot

**How it showed.** An `EXPIRE` [crossed](writes-that-cross-a-decision.md) a key's first `INCR`, and the home crashed or moved before it had applied that. An independent model testing the core then lost 48 of 48 to a cut of 3 s in one direction.

**Cause.** Only the home's deciders had the note, in memory. And a backlog left the change out once the result had replaced it in its own region.

**Fix.** Every replica keeps the note, as it [keeps crossings](crossings-that-were-forgotten.md): in its journal, checkpoints and copies. A note ends once the key's record no longer lacks the change, after a loss, or a minute after all regions have settled it. A backlog keeps a change that the result has missed.

**Cost.** About 150 bytes for each note, which the memory limit does not count. Replicas outside the home look a key up once more for each result.

**Tests.** `keptretimings_test.go`. Five of its six ways to disturb the home lost the change before, and so did its long cut.

**What is left,** by reading: a copy between regions that leaves a result out, since the receiver has it, leaves its note out too.

## A message above a set

A far region acknowledges a `SET` and then a message's delete. The home has neither, and grants a hold. The delete alone would be overruled, but here the key ends up empty.

No fix is possible if the `SET` reaches the home first, as it does on one link. Until the delete arrives, the home is in the same state as if none had been sent. In that history the `SET` [must replace the hold](../recovery/blind-writes-against-decisions.md#what-no-fix-can-do), and must show within a second. A partition can keep the delete away for any time, while sessions read that value and decisions change it. To bring the hold back then would revive a value that they saw replaced. So it is the `SET` that erases the hold, and the delete rightly takes the `SET`. The same holds for an ordinary delete.

`TestASetReplacesAHoldBeforeALaterMessageArrives` shows that the home serves the `SET` in between, with no fault. `TestAMessageAboveASetThatCrossedTooLeavesALaterHold` is still expected to fail. If the delete comes first, by another way, the hold could be kept at times; that was not built.
