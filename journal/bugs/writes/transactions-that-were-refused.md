# A transaction whose expiries do not fit

- About: expiries that do not fit in one atomic write
- State: fixed
- Commit: b0ec0324
- Test: `TestATransactionChangesTheTTLsOfLargeValues`

**Found by** independent tests of the fix for [expiries in a transaction](expiries-in-a-transaction.md), by models.

**How it showed.** `MULTI` with 1,000 `EXPIRE`s of 5 KB values first got `ERR`, and so did one with a scoped and an unscoped key. 7bc46f7 made both, and redis-py wraps every pipeline in `MULTI` by default. So they were made in steps, as in 7bc46f7. A reader then found a transaction's new fare, and a hold that had yet to get its TTL.

**Cause.** The commit record repeats each value whose TTL changes. It holds 4 MiB, and may take no value out of its scope. Keeping the values out of the record would lift the limit of size, but a replica that has freed a value as expired could then not show it with its new TTL. No record can serve two scopes.

**Fix.** Such a transaction is refused before anything is written. A server cannot tell a pipeline that was wrapped by default from a transaction that is relied on, and only a refusal is right for both. The error says to split it, or to leave `MULTI` out.

**Test.** `TestATransactionChangesTheTTLsOfLargeValues`, whose second half required the steps.

**Cost.** Whether a transaction fits depends on values that its client did not send. A program that relied on the steps must send a pipeline without `MULTI`: in redis-py, `pipeline(transaction=False)`.
