# go-redis made a pipeline's increments twice

- About: writes behind a read that a stock client resends
- State: fixed, but for pipelines that arrive in pieces
- Commit: 8b5d10b1
- Test: `TestNoWriteOvertakesAReadThatRedisPyWillSendAgain`, `TestNoWriteOvertakesALargeReadThatIsRefusedHalfWay`, `TestNothingRunsThatGoRedisWillSendAgain`

**Found by** an independent model testing stock clients.

**How it showed.** A node was cut off for 0.2 s. A go-redis pipeline of a read and an `INCR` succeeded, with no error and no timeout, and had counted twice.

**Cause.** The read got `TRYAGAIN` or `READONLY`, and the node went on to the `INCR`, which was made once the cut had healed. go-redis sends a whole pipeline again if its first reply is such an error. [The earlier rule](../../decisions/commands/errors-that-clients-resend.md) kept those errors only from a write's own reply.

| option | what decided |
| --- | --- |
| Give such a read `TIMEOUT`. | The server does not know whether a write will follow, and go-redis would stop hiding passing refusals of reads. |
| Hang up after the refusal. | go-redis then resends even when the refusal was not its first reply, with writes that were made. |
| Refuse writes until the input is used up. | A long pipeline arrives in pieces, so that may be before its end. |
| **After such a first reply, refuse everything with `READONLY`.** | Nothing behind it runs, and go-redis drops a connection that says so. A lone command is spared. |

**Its kin.** redis-py's cluster client resends only the refused read. So a pipeline of `GET` and `DEL` deleted a value and returned nothing. On its connections, a write gets `TIMEOUT` behind a refused read of the same key, until the input is used up. `TestNoWriteOvertakesAReadThatRedisPyWillSendAgain` shows that. A second model found that a large value's second read was overlooked, which `TestNoWriteOvertakesALargeReadThatIsRefusedHalfWay` shows.

**Cost.** go-redis opens a new connection after such a pipeline, and uses one more of its retries. If a long pipeline's later piece begins with a refusal, the rest of it is refused too.

[Other clients](../recovery/what-stock-clients-send-again.md) had the same flaws, and that page says what is left.

**Test.** `TestNothingRunsThatGoRedisWillSendAgain`.
