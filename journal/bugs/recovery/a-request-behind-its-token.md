# A gRPC request that left after its token

- About: a gRPC request that missed a write
- State: fixed; the rest by [writes that follow their token](../../decisions/clients/writes-that-follow-their-token.md)
- Commit: 5a84ef24

**Found by** an independent model testing the Go client.

**How it showed.** A caller opened a server's stream with `NewStream`, wrote a key, and then sent its one request. The handler read the old value.

**Cause.** The token left with `NewStream`. Only a call that streams its requests had a mark.

| option | verdict |
| --- | --- |
| Give every such call a mark | Each callee would pay a sync, and fail in a cut. |
| Refuse the request if the session has moved | Parallel calls move a shared session all the time. |
| **Begin the call with its request** | Chosen. A caller that waits for a header or a reply first gets the mark. |

**Cost.** An error in reaching the server comes from the first `SendMsg`, and not from `NewStream`. So a generated stub's call, which has the option `StaticMethod` and sends at once, begins as before. Interceptors that retry or count those errors are then left alone. An independent model showed that older stubs lack that option, and lost their retries as a server restarted. So a call on a connection that is not ready also begins at once. It was first given a mark, but the same model showed that a parallel call then aborted it in a process with no client.

**What is left.** An interceptor that writes between such a stub's `NewStream` and its request, and any such write on a connection that was not ready. The last two tests of `late_test.go` are expected to fail.

**Tests.** Those in `wpgrpc/late_test.go`.
