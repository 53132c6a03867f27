# Memory that no budget counted

- About: `GETEX`, listings and idle buffers
- State: fixed
- Commit: 62c97fe3
- Test: `TestIdleConnectionsKeepNoLargeBuffers`, `TestLargeRepliesOfKeysAndGetExWaitForRoom`

Found by an independent test of guards and limits, by a model.

## How it showed

With a limit of 128 MiB, whose bound is 260 MiB, a node occupied:

| load | before, MiB | after |
| --- | --- | --- |
| 1,500 idle connections that had each made one `MGET` of 4,000 keys | 356 | 102 |
| 24 `KEYS` of 15 MB at once | 412 to 509 | 169 |
| 300 `GETEX` of 4 MiB at once | 366 to 384 | 171 |

## The cause

A connection kept its buffers at their largest. `KEYS`, `SCAN` and `GETEX` built their replies outside the budget for unread replies.

## The fix

A connection borrows its buffers from a pool while it has input in hand. A listing reserves room once it passes 64 KiB, for four times its size so far. At first it reserved the most that it could ever need, and an independent test, by a model, had two thirds of 100 concurrent `KEYS` of 140 KB refused. `GETEX` learns the size first, and reserves that before it changes anything.

Reading the value after the change would have saved `GETEX` a round, but could return a value whose TTL it had not changed.

## Tests

`TestIdleConnectionsKeepNoLargeBuffers` and `TestLargeRepliesOfKeysAndGetExWaitForRoom`.

## Cost

`GETEX` with an option takes one more read. Of the 24 `KEYS`, 22 got `BUSY` after 5 s, where 15 to 21 had got `TRYAGAIN`. Nearly all of the 300 `GETEX`s get `TIMEOUT`, as before: each sends the whole value to the replicas again.
