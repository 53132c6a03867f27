# A session that only writes, after a loss

- About: a session that only writes, and was never told
- State: fixed
- Commit: 841d7300
- Test: `TestALossThatHidesValuesEndsItsWritersSession`, `TestADisasterTakesNothingFromOtherShards`

**Found by** a second reading of the guarantees, and shown on real processes by an independent test, by a model.

**How it showed.** A session wrote a fare, and then a quote on another shard. The fare's group was destroyed and recovered. The session's next 20 writes to other shards were acknowledged, and everybody saw them with the fare missing.

## The cause

Other shards refuse a writer only if they have been told the destroyed times. The founder told them when it hoped to hide nothing. It skipped that on both ways to hiding: when a dependent was already known, and when the operator had it go on behind a cut.

## The fix

`awaitsInquest` announces the times as soon as it has gathered all that it will, whatever it does next.

Writes that were made before the announcement cannot be refused, since nobody knew of the loss. Hiding answers for those.

## Tests

`TestALossThatHidesValuesEndsItsWritersSession`, in one region and behind a cut.

`TestADisasterTakesNothingFromOtherShards` demanded that a bystander of that time could still write. Tokens have times and no shards, so no rule can let it and refuse the session above. It now demands that the bystander reads, and that the dependent writer is refused.

## Cost

After a loss that hides values, every older session with a time among the destroyed ones gets `LOST` at its next write, on any shard. That was already so after a loss that hides nothing. It stands even if a loss that was accepted behind a cut is withdrawn later.
