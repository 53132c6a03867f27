# Stock clients made writes twice, or out of order

**Found by** two independent models, one testing clients and one recording calls under faults. Each case took one node that was cut off or drained, and most gave no error.

| client | how it showed | what it sends again |
| --- | --- | --- |
| redis-py in cluster mode | Three `INCR`s in a pipeline gave `[4, 1, 4]`. After a drain, every pipeline failed for good, and counted four times. | After `CLUSTERDOWN`, the whole pipeline, to every node. |
| its transactions | `EXEC` committed over another client's write. | After `CLUSTERDOWN`, all but the `WATCH`. |
| its asyncio client | `DEL`, `HSET`, `EXPIRE` left no hash. | The refused `DEL` alone, after the writes that ran once the cut had healed. |
| ioredis, rueidis | `GET` and `DEL` deleted a value, and gave nothing. | The refused read alone. |
| go-redis with `DisableIdentity` | An `INCR` counted twice. | The whole pipeline, if its first reply is a refusal. |

**Cause.** [The earlier rules](a-pipeline-that-go-redis-resent.md) each guarded one library, known by its name. And `CLUSTERDOWN` was [taken to be harmless](errors-that-clients-resend.md) for redis-py, from reading only its code for single commands.

**Fix.** `server/resendorder.go` is now the one place that refuses what would overtake a resend.

- For every client, a write behind a refused read of its key gets `TIMEOUT`. That holds for the input which had arrived by the refusal, since a connection that many callers share may never be idle.
- A client with no name may be go-redis, so it makes no write behind a refused first command.
- Once a write has been told that its node is cut off, nothing more of that input runs.
- redis-py never gets `CLUSTERDOWN`. It gets `TRYAGAIN`, and then a hang-up.

## Moving redis-py

| option | what decided |
| --- | --- |
| `MOVED` | Waypoint promises never to send it. |
| `TRYAGAIN` alone | It resends only that command, but never reads the slots. |
| `LOADING`, which is a kind of `ConnectionError` there, and has room for a reason | Built. Its single commands retry only on the exact class, so the error rose to the pipeline: 28 of 34 still counted twice. |
| A hang-up on the next input | It then resends all of that node's commands. A long pipeline arrives in pieces, so some may have run. |
| **A hang-up on an input that repeats a lone refused command, or begins a transaction** | Chosen. That input surely begins a call. |

All eight of the finders' scripts then passed.

A third model then found two clients that never left the node. The asyncio client hands out its connections in turn, so its repeat came on another, and the node now remembers lone commands for all connections. A transaction sends `UNWATCH` after a refused `WATCH`, which had ended the warning.

**Cost.** A transaction of redis-py at such a node fails once with `TryAgainError`. A client with no name loses the writes of a pipeline whose first read is refused, even on healthy shards.

**What is left.** After a hang-up, the asyncio client also resends a pipeline's commands that had answered 0 or nil on other nodes, and closes its other connections under their writes. A pipeline gets that hang-up if its only command for the node is one that many callers send. So about 2 in 1,000 such pipelines still counted twice at a drain. No test shows that. redis-py with no name, or older than 5.0, still gets `CLUSTERDOWN` and `MASTERDOWN`, since it cannot be told from ioredis. go-redis's pipeline is not guarded if it begins with a `WP.` command that a replica refuses. A write that reaches the node only after the refusal of the read ahead of it has left is not guarded either. Any of these clients may resend what a broken connection left unanswered, as with Redis.

**Tests.** `TestRedisPyPipelinesLeaveANodeAndCountOnce` on real processes, `TestACutOffNodeInvitesNoResendOfWhatHasRun` and `TestNoWriteOvertakesARefusedReadOfAnyLibrary`.
