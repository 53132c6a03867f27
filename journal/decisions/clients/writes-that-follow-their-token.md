# Writes that follow their token

- About: a write between a response's token and its leaving, and between a gRPC call's token and its request
- State: current
- Test: `TestARequestsOwnWriteBehindItsTokenIsRefused`, `TestAWriteBehindAMarkFailsOnlyInAnotherRegion`, `TestAStubsRequestComesWithAWriteOfAnInterceptor`

## The problem

Two open wrong answers had one shape: a token was fixed, the session wrote, and the receiver took the token for the session's whole past. [Echo's error handler](../../bugs/recovery/echos-error-handler.md) runs after the middleware has returned. [A gRPC call](../../bugs/recovery/a-request-behind-its-token.md) of a generated stub, or on a connection that is not ready, begins ahead of its request. Three tests showed them, as expected failures. Both entries had assumed that every write must be served.

## HTTP

| option | verdict |
| --- | --- |
| Fail every write once the token has left with no mark. | It breaks programs that write in the background after they answer, which is sound: their caller expects nothing of it. |
| Fail them only until the request's context ends, which net/http does just before it sends the response. | A goroutine that a handler starts as it returns falls into that very moment, and would fail by chance. |
| **Have them wait for that end, for up to the client's timeout.** | Chosen. Work in the background waits for as long as the outer middleware runs, and goes on. The request's own code can never see the end, so it gets `ErrLateCall`, and nothing is written. |

The rule needs no knowledge of Echo. Only the outermost layer of the middleware applies it, since an inner one's token is not the last. A response that the handler had not begun still gets its mark inside Echo, because documented programs rely on that. The mark stands only for its own region, so a write behind it that an outage sends elsewhere now returns `ErrLateCall` too. We first tried to keep such a write at home, but a call has three ways abroad, and the test found one that we had missed.

An independent model found a fourth: a homed key's write is made in its home, where the mark's region does not find it. So each write behind a mark is now followed by a pin, as in any stream. That fails only outside the mark's region.

**Cost.** One allocation for a request, and one atomic load for a call. The refusal is slow: it comes after the client's timeout. A write in the background fails if outer middleware runs for longer than that.

## gRPC

| option | verdict |
| --- | --- |
| Give a mark to each call that begins ahead of its request. | Every server stream of a generated stub would cost its callee a sync. In a process with no client, a parallel call aborted it. |
| Refuse the request if the session has moved. | Parallel calls move a shared session all the time. |
| **Cancel the call and begin it again, if the session has moved by its request.** | Chosen. No request was sent, so no generated handler has run. |

**Cost.** The server's interceptors see one more call, which is cancelled, when the session moves in that moment. `OnFinish` is told only of the call that counts.

Neither change was timed, and Echo itself was not run: the tests stand in for it.
