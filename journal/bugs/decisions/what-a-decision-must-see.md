# Decisions that missed a write, or ran too late

- About: decisions that missed acknowledged writes, or ran after their timeout
- State: fixed
- Commit: 52dab73e
- Test: `TestDecisionsSeeWhatTheirHomeHasAcknowledged`, `TestDecisionsSeeThePlainWriteAheadOfThem`, `TestDecisionsThatTimedOutInACutUndoNoLaterWrite`

Independent models found the first three on real processes. The simulator found the fourth.

| how it showed | cause | fix | cost |
| --- | --- | --- | --- |
| With one link cut, `WP.DO` missed a `WP.SET` that its own home had acknowledged, in 294 of 4,878 calls. | A leading decider read its store at once. Only a plain call had made a fresh read. | A replica takes any other call only after a fresh report from a peer. | One more local round trip for `WP.DO`, and for calls from other regions. Not timed. |
| Outside the home, `SET k 10` and then `WP.DO k new INCR` on one connection gave 1. | The call's token lacked the plain write. | A call that follows plain writes on its connection first reads its key, if its home is elsewhere. | A local read beside a far trip. |
| A decision that got `TIMEOUT` in a cut ran after the healing, over its connection's next `SET`. | A replica that held a call for its past gave it 500 ms more, even if it had lapsed. The gateway could also time out before the time that it had sent. | No replica extends that time. A held copy that lapses is sent back, and the gateway waits out what it has promised. | On a node that is short of CPU, a decision's timeout may come up to 1 s later. |
| A plain read missed an answered decision. | Any replica that stores the receipts may answer, before the decider knows that they are committed. A plain read passed over its replica's own unconfirmed entries. | It waits for the last receipts, as it does for [a message's write](../writes/acknowledged-by-a-redelivery.md). | With `sync = "always"`, up to one sync of a peer. |
| A decision from another region missed an atomic write that its home had acknowledged, and was erased by it: 68 of 100, with one slow node. An independent model found it. | Its node looked for commit records in its own region, which had yet to get them. | A home that finds a mark sends the call back with its time. The node looks again once its floor has passed that. | A second far trip, for a key with an unfinished atomic write. A commit that is stamped over a one-way trip ahead of the decider's clock can still be missed. |

The third was first put down to the allowance for queues alone. A story with no queueing showed the hold.

The tests are `TestDecisionsSeeWhatTheirHomeHasAcknowledged`, `TestDecisionsSeeThePlainWriteAheadOfThem`, `TestDecisionsThatTimedOutInACutUndoNoLaterWrite`, `TestDecisionsFromAfarSeeAnAtomicWriteThatTheirHomeHasAcknowledged` and `TestDecisionsThatOnlyAPeerHasAnsweredShowInPlainReads`.
