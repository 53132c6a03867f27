# `GETEX` read its value before it had room to write it

- About: a crowd of `GETEX` passed the bound on memory
- State: fixed
- Commit: 7be89f21
- Test: `TestGetExCountsItsValueBeforeReadingIt`

**Found by** an independent model running the scripts of earlier bugs again.

**How it showed.** 300 callers of `GETEX` on one value of 4 MiB took a node with a limit of 128 MiB to 483 to 573 MiB.

**Cause.** A change of TTL repeats its value, and so waits for the budget of large writes. But it learnt its size only by reading the value. Calls read it, were held, timed out, and made way for the next to do the same.

The earlier fix made `GETEX` wait for room for its reply, and its test checks only that wait. Neither looks at the gateway.

**Fix.** The server already knows the size, and passes it on. So the call waits before it reads. The same load peaked at 133 to 138 MiB in three runs.

**Cost.** None. Most of those 300 calls time out, as they did before.

**Test.** `TestGetExCountsItsValueBeforeReadingIt`.
