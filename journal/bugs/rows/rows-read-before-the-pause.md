# Rows that were read before the pause

- About: warming rows that were already in hand
- State: fixed in part
- Commit: 60f9eaa2

**Found by** an independent test of the clients on PostgreSQL, by a model.

**How it showed.** `warm(rows, age=0)` was given an open cursor. A delete 10 ms later was undone, and its own session read the old row.

**Cause.** With an age of zero, all three clients pause for 300 ms, so that a change just before the call does not count against the rows. They dated the rows after that, and servers look back 250 ms. So 50 ms, or more in a busy process, were covered by nothing, unless the query ran only at the first pull.

**Fix.** The rows are dated 250 ms after the call, or after the token's time if that is later, so servers look back to the call and no further. Dating them at the call itself would skip every row of a group that was invalidated just before, which the manual says to do.

An independent test of that, by a model, reopened the gap with a token that had met a fast clock's ID. So a token that is ahead of the client now counts only if a server's `TIME` has reached it. Counting it as far as that time left a gap as long as the way to the server, which two more tests found.

**What is left.** Rows that were read before the call have no allowance for a deleter's slow clock, and are older than zero by their query's time. An age above zero gives both. A token that leads by less than `TIME` takes to reach a server still leaves a gap as long as its lead, up to 50 ms: `warm_with_a_leading_token_in_a_stall.py` is expected to fail. Taking the whole round trip off would close it, but a slow reply would then skip the rows of a group that the session had just invalidated.

**Test.** The story "warming dates rows by its call". Its first form sent a delete with an old ID, and passed without the fix.

**Cost.** Another session's change just before the call can get its row skipped, by as much as the two clocks differ: about a quarter of such rows were, in a Python process with 20 busy threads. So can its own, after it has met a fast clock.
