# Stock clients made writes twice, or out of order

- About: pipelines that counted twice at a node that was cut off or drained
- State: fixed, but for old redis-py and some pipelines
- Commit: ce6e3854
- Test: `TestPipelinesOfRedisPyWithNoNameCountOnce`, `TestIORedisKeepsItsWatchWhenItLeavesANode`, `TestRedisPyPipelinesLeaveANodeAndCountOnce`

**Found by** two independent models, one testing clients and one recording calls under faults. Each case took one node that was cut off or drained, and most gave no error.

| client | how it showed | what it sends again |
| --- | --- | --- |
| redis-py in cluster mode | Three `INCR`s in a pipeline gave `[4, 1, 4]`. After a drain, every pipeline failed for good, and counted four times. | After `CLUSTERDOWN`, the whole pipeline, to every node. |
| its transactions | `EXEC` committed over another client's write. | After `CLUSTERDOWN`, all but the `WATCH`. |
| its asyncio client | `DEL`, `HSET`, `EXPIRE` left no hash. | The refused `DEL` alone, after the writes that ran once the cut had healed. |
| ioredis, rueidis | `GET` and `DEL` deleted a value, and gave nothing. | The refused read alone. |
| go-redis with `DisableIdentity` | An `INCR` counted twice. | The whole pipeline, if its first reply is a refusal. |

**Cause.** [The earlier rules](../writes/a-pipeline-that-go-redis-resent.md) each guarded one library, known by its name. And `CLUSTERDOWN` was [taken to be harmless](../../decisions/commands/errors-that-clients-resend.md) for redis-py, from reading only its code for single commands.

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

## The asyncio client

A lone command that repeats a refused one may still be a pipeline's only command for that node, if many callers send it. After a hang-up on that, the asyncio client resends the pipeline's commands that had answered 0 or nil on other nodes, and closes its other connections under their writes. About 2 in 1,000 such pipelines counted twice at a drain.

| option | what decided |
| --- | --- |
| Count more repeats, or only those of one connection | Any bytes that a repeat has, another caller's pipeline can have too. |
| Hang up as a connection opens | The client opens it beside the writes to other nodes, and then resends as above. |
| `TRYAGAIN` for good | The client never leaves, which is promised. |
| **Answer the repeat with `ASK` to the node itself, and hang up on the `ASKING` that follows** | Chosen. A pipeline takes `ASK` as it does `TRYAGAIN`, and only the code for single commands sends `ASKING`. |

**Cost.** In plain mode, redis-py reports a repeated command at a cut-off node as `AskError`, where it had `ConnectionError`. A client with `address_remap` cannot follow an `ASK`, so its calls to such a node fail until the node heals or stops.

**Why redis-py cannot have `CLUSTERDOWN` or `TIMEOUT` again.** Its plain client sends the same bytes as its cluster client, and a node cannot know what other nodes made of a pipeline. So any `CLUSTERDOWN` may count something twice. After `TIMEOUT` the client neither resends nor moves. Its `TRYAGAIN` is given only if nothing was written, and is resent while the caller waits.

## Three more

| found by | how it showed | cause | fix |
| --- | --- | --- | --- |
| an independent model testing clients | go-redis counted twice in a pipeline that began with a `WP.` command. | That command's refusal came after the writes had been started. And a write with `ID *` was not guarded for a client with no name. | A write without an ID waits for the first reply to its input. That costs such a pipeline one more round between replicas. |
| reading the code | `LOST` closed a connection with part of a pipeline unanswered, which go-redis answers by sending all of it again. A write that was held behind the lost read still ran. | The hang-up came at once. | The rest of the input gets `LOST`, and the hang-up follows. |
| an independent model testing clients | go-redis's `Watch` returned nil for a transaction that never ran, 1 to 5 times in 5,000 at a cut. | After `READONLY` for the `WATCH` of its last attempt, it overwrites the error. | `WATCH` gets `CLUSTERDOWN`. A client that only watches now leaves the node at its next reload. |

## What no node can mend

- When redis-py reads the slots again, it closes connections that its other tasks or threads have just taken. With 16 tasks on one asyncio client of 7.4, pipelines were still resent in 2 drains of 15. An independent model saw threads of 6.4 and 5.2 get other keys' values, and transactions of 6.4 fail for good. Not sending those versions away would only put that off until the node stops, which closes their connections too.
- redis-py with no name, or older than 5.0, gets `CLUSTERDOWN` and `MASTERDOWN`, and then counts twice on other nodes, as it does with Redis. It sends what ioredis with no name does. That must not get `TRYAGAIN` or `ASK` for a write, since it [resends those after its caller has given up](../../decisions/commands/errors-that-clients-resend.md). And `TIMEOUT` would leave both on the node. `TestPipelinesOfRedisPyWithNoNameCountOnce` is expected to fail.
- A write that reaches the node only after the refusal of the read ahead of it has left looks just like the client's next call.
- Any of these clients may resend what a broken connection left unanswered.
- In cluster mode, ioredis and valkey-glide may read the slots between `WATCH` and `EXEC`, and send the transaction to another node. That node sees a transaction with no `WATCH`, so it commits over a rival's write. An independent model saw 7 such in 2,135 with cuts, and none in plain mode. `TestIORedisKeepsItsWatchWhenItLeavesANode` is expected to fail.

**Tests.** `TestRedisPyPipelinesLeaveANodeAndCountOnce` on real processes, where the asyncio client's cut fails without `ASK`. `TestACutOffNodeInvitesNoResendOfWhatHasRun`, `TestNoWriteOvertakesARefusedReadOfAnyLibrary`, `TestNoWriteRunsBehindARefusedCallWithAToken` and `TestAPipelineIsAnsweredToItsEndBeforeLostClosesItsConnection`.
