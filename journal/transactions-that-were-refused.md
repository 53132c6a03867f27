# A transaction of expiries was refused for good

**Found by** an independent test of the fix for [expiries in a transaction](expiries-in-a-transaction.md), by a model.

**How it showed.** `MULTI` with 1,000 `EXPIRE`s of 5 KB values got `ERR`, and so did one with a scoped and an unscoped key. 7bc46f7 made both, and redis-py wraps every pipeline in `MULTI` by default.

**Cause.** The commit record repeats each value whose TTL changes. It holds 4 MiB, and may take no value out of its scope. So success depended on values that the client never sent.

**Fix.** If the expiries do not fit in the atomic write, the sets and deletes are written first, and those expiries follow one by one, as in 7bc46f7. Both refusals come before anything is written.

**What is left.** Such a transaction can be half made. The reply of each expiry that failed says so. Keeping the values out of the record would lift the limit of size, but a replica that has freed a value as expired could then not show it with its new TTL. No record can serve two scopes.

**Test.** `TestATransactionChangesTheTTLsOfLargeValues`. It replaces a test that required the refusal.

**Cost.** A transaction that changes TTLs is encoded once more, to measure it. One that does not fit takes a read and a write for each expiry, in turn.
