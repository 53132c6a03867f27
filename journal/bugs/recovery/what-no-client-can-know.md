# Open bugs of the clients that no fix was found for

- About: why seven bugs of the clients stay
- State: open
- Commit: 36e83650
- Test: `TestOnlySyncShowsTheWritesOfACalleeWhoseAnswerWasLost`, `TestAnOldTokenFitsWithAMarkAfterARestart`, `TestStreamThatOpensBeforeAnyCallHasTheMarkOfTheClusterThatItUses`

Each of these was looked at again, by reasoning unless it says otherwise. Nothing was built for them.

| bug | why it stays |
| --- | --- |
| A caller misses a callee's writes when no token comes back, as after a timeout or with a proxy's error page. | The callee may still be at work, so not even a sync with every region covers it. To sync by default would also fail every such session during any cut. `TestOnlySyncShowsTheWritesOfACalleeWhoseAnswerWasLost` shows what holds. |
| A stock library, such as connect-redis, shows a login for a moment after its logout in another region. | Its command has no token. A node gets the same bytes from a user who has just logged out elsewhere and from one who has not. To be right it would have to ask every region at every read, and refuse all reads in a cut. |
| A FastAPI dependency writes after a response that has background tasks. | The write comes after the tasks, and the response before them. No token can cover a write that is yet to be made; see [the attempts](../clients/a-dependency-that-ends-late.md). |
| With Node.js's `ambient`, a queue's job has another request's session. | The [proof for Python](../../decisions/clients/python-never-guesses.md#why-a-workers-jobs-must-bring-their-sessions) holds here too: putting a job on a list runs none of the client's code. |
| A token with a mark passes 171 characters after a restart from disks. | It [must keep](a-merge-in-the-go-client.md) two times for each region, and the mark its era. `TestAnOldTokenFitsWithAMarkAfterARestart` is expected to fail. |
| A Go stream that opens before any call has the mark of the wrong cluster. | Nothing yet says which client the session will call. With the marks of both, a receiver without `SeveralClusters` would refuse every such stream. `TestStreamThatOpensBeforeAnyCallHasTheMarkOfTheClusterThatItUses` is expected to fail. |
| A user who may only read loses its hits to a page of missing rows. | The session must never be given an older row of any key that it has seen to be missing. A token of 128 bytes cannot list any number of keys, so it must also cover others. The list could be kept only in the cache, where that user would then cancel others' fills, and use memory. |
| A Node.js stream is aborted with `severalClusters`, after a callee's stream that ends with its connection. | That callee may have written in any cluster, and the header that has left names only those of this process's clients. Nothing later reaches the receiver, so the choice is between an error and a stale read. |
| A Django logout that sees no session loses to a fast clock, once its mark has expired. | The logout has only the cookie, which tells neither the login's version nor its age. So only a mark with no TTL would cover every session, and anyone with a made-up cookie could leave those for good. `test_unseen_logout_on_a_slow_clock_outlasts_a_long_session` is expected to fail. |
| A token grows if a callee drops `waypoint-sender`. | Its response then looks like a cache's copy of another caller's, so it does not show that any server has judged this caller's old times. [They must be kept](../clients/a-gateways-token-grew.md#what-no-merge-can-do) until one has. |
| The fakes accept a message's write that a cluster refuses. | A cluster gives either answer to the same calls, by what replication has brought, and both are right. A fake has one answer, so it differs from some cluster whichever it gives. |
