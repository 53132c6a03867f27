# Expiries in a transaction

- About: an `EXEC` that half applied
- State: fixed
- Commit: f365beb5
- Test: `TestAnAtomicWriteThatChangesATTL`, `TestAKeyTakesAnyNumberOfAtomicChangesOfItsTTL`, `TestARefusedTransactionLeavesNothingToSee`

Found by a reading of the code, and shown on real processes by an independent test of known bugs, by a model.

## How it showed

`MULTI`, `SET fare 455`, `EXPIRE hold 600`, `EXEC` was sent while two replicas of the hold were down. The fare changed, the TTL did not, and `EXEC` answered `[OK, TIMEOUT]`.

## The cause

A commit record could hold only sets and deletes. An expiry of a key that the transaction did not write was made afterwards, by itself.

## The fix

| option | verdict |
| --- | --- |
| refuse such transactions | Several clients wrap every pipeline in `MULTI`, so working programs would break. |
| read the value, and set it again | The new version would undo a write or a delete made meanwhile. |
| have the finisher make the change of TTL, with no mark | Whole in the end, but readers see one half first. |
| put the [change of TTL](../../decisions/commands/changing-a-ttl.md) in the commit record, and mark its key | Chosen. |

The server reads the value, and the record repeats it at its own version, with the atomic write's version as the ID of the change. A reader that meets the mark shows the change only if it would win the join.

An ordinary mark leaves when its key reaches its version, which this key never does. It would stay for a minute, and a key that is extended often would be `BUSY`. So this mark leaves with its change of TTL, or a later one. It has no dot, or it would erase a filled value.

## Tests

The simulator's clients make some of their changes of TTL in this way. Beside that there are `TestAnAtomicWriteThatChangesATTL` and `TestAKeyTakesAnyNumberOfAtomicChangesOfItsTTL` in the simulator, `TestARefusedTransactionLeavesNothingToSee` in the fault suite, and two in `multi_test.go`. One of those replaces a test that required the half-applied reply.

## Cost

The values whose TTLs change count towards the transaction's 4 MiB, and their keys must be kept in the same regions as its others. A transaction that passes either limit is [refused](transactions-that-were-refused.md). Commit records and marks have one more kind each; older ones read as before.
