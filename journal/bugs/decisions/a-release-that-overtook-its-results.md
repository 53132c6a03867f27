# A release overtook the results before it

- About: a move of a home lost a decision
- State: fixed
- Commit: 17a4b51a
- Test: `TestAReleaseDependsOnEveryResultBeforeIt`

**Found by** an independent model that checked a record of clients' calls, on real processes.

**How it showed.** A counter's home was moved while one node of the old home sent slowly. Two increments got the same number, in about one move of four. Nothing had crashed.

**Cause.** The old home's release followed its last results only by its place in the log. If it was stored late, a replica of the new home that read it committed a stand-in: the same record in its own name, with the same dependencies. A peer whose stream from the old home lagged found that stand-in, took over, and decided from the value before the last result.

**Fix.** The release now depends on its batch's proposal, which is committed by then and follows every earlier result and receipt. If that cannot be read just then, the next batch makes the release. The heir also no longer counts the release's own batch as indexed, since those receipts may still be on their way.

**Not chosen:** to have the heir wait until the old home's stream has passed the stand-in's time. A settled release does not tell its time, so every new decider would need the old home to be in reach.

**Cost.** One read for each release.

**Test.** `TestAReleaseDependsOnEveryResultBeforeIt`. The finder's script then made 30 moves under 233,811 increments, with no number given twice.
