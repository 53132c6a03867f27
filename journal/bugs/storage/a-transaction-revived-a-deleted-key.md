# A transaction's expiry brought a deleted key back

- About: a late change of TTL after a purge
- State: fixed
- Commit: d855d615
- Test: `TestAChangeOfTTLIsNotRefusedForAFillThatItsReadDidNotShow`, `TestATransactionsExpiryRevivesNoDeletedKey`, `TestALateChangeOfTTLRepeatsNoValueWhoseTombstoneMayBePurged`

Found by an independent test of transactions under faults, by a model. The bug came with [expiries in a transaction](../writes/expiries-in-a-transaction.md), and was never released.

## How it showed

One region deleted 400 keys early in a cut of a minute. Late in it the other ran `MULTI`, `EXPIRE`, `SET`, `EXEC` on them, through a node that was then paused across the healing. When it resumed, 2 to 42 keys had their old values in its region, even for the token that had deleted them.

## The cause

A change of TTL repeats the value that it found. Its last step was judged by the age of the transaction, which was young. But the value and the delete were old, so the tombstone was purged as soon as a finisher had cleared the mark. The paused node's copy then met nothing that beat it. A mark that was held up until after the purge did the same, since its readers take the value from the commit record.

## The fix

An old value is marked or repeated only by a replica that still has its version, or has a replacement too young to be purged. That is the rule of a lone `EXPIRE`. Otherwise a mark is refused, and a last step is left out, or is logged without the value if a mark is still to be cleared.

At first we looked only at the highest version. A fill's is old from the start, so an independent test of the core, by a model, got `TIMEOUT` in 9 of 20 races with another region's fill: `TestAChangeOfTTLIsNotRefusedForAFillThatItsReadDidNotShow`.

## Tests

`TestATransactionsExpiryRevivesNoDeletedKey` and `TestALateChangeOfTTLRepeatsNoValueWhoseTombstoneMayBePurged`.

## Cost

A mark's request has a version more. A transaction that meets a delete of over a minute ago, which it had not seen, gets `TIMEOUT`.
