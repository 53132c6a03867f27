# A dead shard failed the sound commands beside its own

- About: a dead shard that failed a whole pipeline
- State: fixed
- Commit: a4ed9b6d
- Test: `TestDeadShardFailsOnlyItsOwnCommands`, `TestACallThatIsRefusedAtOnceHasWrittenNothing`

Found by the project's CI: `TestDeadShardFailsOnlyItsOwnCommands` ran out of its minute.

## How it showed

With two replicas of some shards dead, a pipeline of `MGET`s or `SET`s was refused whole, keys of sound shards too. The test tries again until one pipeline is answered rightly, which hid this: 58 runs took from 2 to 62 s, and four failed.

## The cause

A pipeline's commands share one request. If that is refused, those whose shards did answer are run again, unless the request may have written. The node judged that by the request's verb. But the circuit breaker refuses a call before its first round, when the verb is still zero, and zero is `Write`. So a pipeline was answered rightly only if each of its requests happened to be one of the breaker's trials. 7bc46f7 has the same code.

We first suspected a snapshot that needed the dead shards' watermarks, and then a verb left over in a pooled request.

## The fix

An Op records that it has begun a round of writes. That also stays true while an `EXPIRE` is held between two tries, which the verb's test missed.

Making `Read` the zero verb would also have changed when forwarded reads are hedged, so we left the numbers alone.

## Tests

`TestACallThatIsRefusedAtOnceHasWrittenNothing`. The fault test is unchanged. It passed 120 runs of 120, and the 60 that were traced needed at most one second try.

## Cost

None.
