# Open bugs of the clients that no fix was found for

Each of these was looked at again, by reasoning unless it says otherwise. Nothing was built for them.

| bug | why it stays |
| --- | --- |
| A caller misses a callee's writes when no token comes back, as after a timeout or with a proxy's error page. | The callee may still be at work, so not even a sync with every region covers it. To sync by default would also fail every such session during any cut. `TestOnlySyncShowsTheWritesOfACalleeWhoseAnswerWasLost` shows what holds. |
| A stock library, such as connect-redis, shows a login for a moment after its logout in another region. | Its command has no token. A node gets the same bytes from a user who has just logged out elsewhere and from one who has not. To be right it would have to ask every region at every read, and refuse all reads in a cut. |
| A FastAPI dependency writes after a response that has background tasks. | The write comes after the tasks, and the response before them. No token can cover a write that is yet to be made; see [the attempts](a-dependency-that-ends-late.md). |
| With Node.js's `ambient`, a queue's job has another request's session. | The [proof for Python](python-never-guesses.md#why-a-workers-jobs-must-bring-their-sessions) holds here too: putting a job on a list runs none of the client's code. |
| A token with a mark passes 171 characters after a restart from disks. | It [must keep](a-merge-in-the-go-client.md) two times for each region, and the mark its era. `TestAnOldTokenFitsWithAMarkAfterARestart` is expected to fail. |
| A Go stream that opens before any call has the mark of the wrong cluster. | Nothing yet says which client the session will call. With the marks of both, a receiver without `SeveralClusters` would refuse every such stream. `TestStreamThatOpensBeforeAnyCallHasTheMarkOfTheClusterThatItUses` is expected to fail. |
| A user who may only read loses its hits to a page of missing rows. | The token has 64 bits for such keys. To let that user record an absence would let it cancel others' fills, and use memory. |

A key was also thought to be loaded without end if one region's loader is much slower than another's. We could not show that in the simulator. Nine sets of load times, from 200 ms to 20 s in two and three regions, each ended with a row after at most eight loads. Their regions all began at once, so a staggered start may still show it.
