# Writes that cross a decision

- About: a message's write or an `EXPIRE` that crossed a decision
- State: replaced in part by [blind-writes-against-decisions](../recovery/blind-writes-against-decisions.md)
- Commit: 52dab73e
- Test: `TestDecisionsOutlastAMessageThatCrossesThem`, `TestDecisionsTakeOnAChangeOfTTLThatTheyMissed`

**Found by** reading, while [results were given dates](a-results-date.md). The second case was a listed limit. The simulator shows both.

## How it showed

- A sender stamps a message and takes a hold. A worker in another region deletes the key with the message's ID, before the hold has arrived there. The delete wins, and the seat is granted again.
- One region sets a TTL on an ordinary value while the home makes its first `INCR`. The TTL is lost, and the counter lives for ever.

## Cause

No replica had both, so none could refuse either. The message's version is higher than the result's. The change of TTL has the version of the old value, which the result beats.

## The options

| option | why not |
| --- | --- |
| Compare dates in the merge | The order has a cycle, so replicas would differ by the order of arrival. |
| Send messages' writes and changes of TTL through the home | A far trip for every one, whether or not its key is ever decided, and nothing in a cut. |
| Let any replica log the result again | An older result could then beat a newer one. |
| **The home writes the result again, as a batch** | |

The first three were weighed on paper.

## Fix

A message's write has a mark in its history. A result names the ordinary value whose deadline it still has. Each of the home's replicas notes a crossing as the second of the two records arrives. From then on decisions read the result, with the missed deadline if there is one, and the next batch writes it. That happens within a heartbeat, or after 50 ms if no replica leads.

A result is not brought back if an ordinary write lies between it and the message. That write was right to replace it. A deadline is not applied once a decision has set or cleared its own.

An independent model found three flaws in the first version, on real processes. It compared deadlines, so after `GETSET` none passed for the same as none, and the new value got the old one's TTL. A fill that followed the message's delete hid the crossing. And a deadline from behind a cut ended increments that were made after it. Such a deadline is now dropped, since in time it would have left a new counter with no TTL.

The simulator then found that the mark of an earlier message's atomic write passed for an ordinary write in between. Only values count now.

## Cost

Three bytes in a message's write, which also takes the slower way through the merge.

## What is left

- Readers saw the message's write until the new result arrived, and the note was only in the home's memory. [A later change](../recovery/blind-writes-against-decisions.md) mended both.
- After a long cut, the backlog may leave out a change of TTL that the result has already replaced in its own region. [That is fixed](five-ways-to-lose-a-decision.md#a-change-of-ttl-that-the-home-forgot).
- An ordinary write from before the message's stamp that reaches the home after the mending loses, as it does to the message.

## Tests

`TestDecisionsOutlastAMessageThatCrossesThem`, `TestDecisionsTakeOnAChangeOfTTLThatTheyMissed` and their neighbours. In random schedules, the oracle forbids a message to take effect after a decision that follows its sending, on keys that get no other blind write or fill. Without the notes, 3 of 2,000 schedules fail.
