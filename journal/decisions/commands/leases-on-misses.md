# One load for a crowd of misses

- About: one load for a crowd of misses
- State: current
- Commit: a97b8184
- Test: `TestLoadsOnRealServers`

500 callers that missed one key together made 500 database loads. They now make one in each region: 2 for two regions, over six servers, in `TestLoadsOnRealServers`. The options were weighed by reasoning.

| option | verdict |
| --- | --- |
| Share a call within each process | It leaves one load for each process. And the loader's row may be older than a waiter's token. |
| A lock key, made by a fill | Three replicas each grant it, and it travels to every region. |
| A lease in one replica's memory | Chosen. No promise rests on it, so it needs no replication. |

- **Which replica.** Each node prefers its own, so a lease request is routed by rendezvous hashing instead. It is hedged only after 40 ms, since each replica that is asked may grant one. Hits never take that route.
- **Waiters ask again**, each with its own token, after 2 to 32 ms. Nothing is handed from one caller to another, so no waiter can get a value that its token forbids.
- **The caller names itself.** Clients resend by themselves, and the second copy of a request would otherwise be told to wait for the first.
- **A lease belongs to the version that its miss saw.** After a delete the holder's fill is doomed, so the next miss takes over at once.
- **No renewal, at first.** A lease lasted 500 ms, so a load of 2 s was made about four times. [It is now renewed](pages-and-slow-loaders.md#a-slow-loader).
- **Failure.** A row that does not exist would make a crowd load one after another. After two failed loads nobody waits. That stopped working once a failed load was noted in the cache: the note ended the lease, and its count with it. The count now outlasts the lease. With 12 callers of each of 24 keys, and a loader that fails after 7 s, 102 callers had missed a deadline of 32 s; now the slowest takes 21 s, for 288 loads in place of 186.

A caller that cannot reach the cache for 300 ms reads the primary. That moves the cache's load to the database in an outage, which we prefer to aborting the booking.

## What a load does

| when | the call |
| --- | --- |
| the row is below a revision that the cache knows of | loads it again from the primary, and fails with `STALE` if that row is lower too |
| the key is written or deleted during the load | returns the row, which is not cached |
| others in the region miss the same key | waits for the one that loads it, and reads the result with its own token |
| that loader dies, or takes over 500 ms | loads in its place; after 2 s of waiting, or two failed loads, every caller loads |
| the cache is unreachable, or silent for 300 ms | reads the primary, and caches nothing |
| the loader fails | returns its error, and caches nothing |
