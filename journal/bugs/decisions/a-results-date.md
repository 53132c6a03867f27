# A result's version was taken for a date

- About: messages, late writes and a loss erased later decisions
- State: replaced in part by [blind-writes-against-decisions](../recovery/blind-writes-against-decisions.md)
- Commit: 52dab73e
- Test: `TestDecisionsThatPollForAMessagesWriteGetIt`, `TestDecisionsOutlastAWriteAtTheEndOfAPausedNodesBacklog`, `TestALossHidesAResultByItsDate`

**Found by** independent models testing decisions, commands and a record of clients, on real processes. Their ten scripts had one cause, but for the three that have [their own](what-a-decision-must-see.md).

## How it showed

- A message's `SET` or `DEL` erased a hold that its sender took after sending it.
- A plain write that had waited in a stall, or behind reads, erased a decision that was acknowledged meanwhile: 30 of 30 times.
- A write whose ID was 36 s old was acknowledged and never readable, because somebody had read the key with `WP.DO GET`.
- A message's step got `STALE` because of that message's own decision.
- After another region's loss, `recover --accept-loss` dropped every counter and list that the healthy home had made since.

## Cause

A result's version lay just above the one that it read, or else 30 s back. That lets a write which the home has missed win. But the guards for late writes, the rule for messages and the hiding after a loss all read a version as the time of its write. And 30 s back is above some writes that can still arrive, since an ID is good for 60 s.

## The options

| option | why not |
| --- | --- |
| Date the version by the clock | A `DEL` that another region has acknowledged loses to a result made from the deleted value. The simulator's oracle fails 10 of 2,000 schedules with it. |
| Date it as far as the home has seen every region | Every write's version is a little older than its stamp, so a busy counter would lose most deletes. |
| Lift it above its token | A busy session's token is the clock again. Waiting for all regions up to there costs each decision a far trip, and stops the home in a cut. |
| Send every write of a decided key through the home | No `DEL` of such a key in a cut. Atomic writes cannot go that way, and no other region knows of a key's first decision. |
| **Keep the version, and add a date** | |

Only the first and the last were built. No single order of versions can do it. Take an ordinary write W, a later message M, and a result R that has missed both and follows M's sending. R must lose to W, W to M, and M to R.

## Fix

- **The version** lies 60 s below the time up to which the home has settled every region's writes, unless it read a higher one. That is below every write that can still arrive. It is above every purge line, because a replica purges only up to a time that all had reported at least 250 ms before.
- **The date** is the version that the call would have had as a set. It is kept in the result's history. A decision that changes nothing, and is no delete, inherits the date that it read, and one that changes only the TTL has a second date, as an ordinary value has.
- Every guard, and the hiding after a loss, goes by the date.
- A replica refuses a message's write, or any write whose version is over 100 ms old, if it would replace a result of a later date. It first gets a fresh report from a peer, unless its shard has never decided anything and it is up to date.

A younger write is taken, and counts as made when it is logged. So is an old one that is no message's, if the later decisions have only amended a value that stays, or counted. No node can tell a retry from a copy that the network has delayed, and a busy key would refuse every retry. A node that has just been paused knows better, and its writes are refused for those too.

A late decision that only adds to a value that is there, such as `INCR` or `RPUSH`, or a `SET NX` of a held key, undoes no other decision. It is not refused, since busy machines stall often.

A first version let a replica skip the report if it was under 100 ms behind. A node that resumed and read half its backlog then took an old write.

An independent model then tested the fix on real processes, and found these. Each is fixed, and has a story.

- Additions to a counter refused old IDs too. So a client that retried a delete, or was 140 ms from its servers, could never delete a busy counter. Such changes now have a date of their own.
- `DELIFEQ`, and an `INCR` of a key that had been deleted, passed for commands that undo nothing.
- A message's delete lost, by a hash, to the decision of its own step. A decision now comes first in its step.
- A result's tombstone that had moved to disk was not found, since the disk is searched by version.

It also found that a delete of an absent key got no date, so an earlier message's write could follow it. Dating such deletes was tried, and a second independent model showed the price. A `GETDEL` that polled for a worker's answer erased that answer, and refused every retry of its `WP.SET`. So that was undone: a decision that changes nothing beats no write. `TestDecisionsThatPollForAMessagesWriteGetIt` keeps it so.

That model also found that a write counted as delayed by a pause only in the 100 ms after it. One at the end of a long backlog erased increments. It now also counts if its connection's input dates from before the pause, as for a plain write. `TestDecisionsOutlastAWriteAtTheEndOfAPausedNodesBacklog` shows that. A write that waits in a paused replica is not covered.

## Cost

- 18 to 66 bytes for each decided key. Results of earlier releases have no date, and count as made at their version.
- On a key that decisions keep creating and ending, such as a busy lock, a `WP.SET` or `WP.DEL` that takes over 100 ms to arrive gets `BADID`, as does one from a clock that slow. A client whose earlier copy may have landed cannot take a new ID, and fails.
- Such an old write waits one local round trip.

## What was left

The refusals of old IDs, and the cases that still slipped through, were taken up by [a later change](../recovery/blind-writes-against-decisions.md).

## Tests

`decidedorder_test.go` in the simulator has a story for each, and `TestALossHidesAResultByItsDate` the last. Random schedules now send messages and late writes to decided keys. Without dates, 3 of 2,000 fail.
