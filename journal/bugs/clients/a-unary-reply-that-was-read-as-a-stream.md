# A unary reply that was read as a stream

- About: a gRPC reply that came ahead of its token
- State: fixed, but for retries through a generic proxy
- Commit: a7c8b11f
- Test: `TestAUnaryCallThatIsMadeAsAStreamIsRetried`, `TestAUnaryReplyThatIsReadAsAStreamComesWithItsToken`

**Found by** an independent model testing the clients, from reading the code.

**How it showed.** A gRPC caller that takes every method for a stream, as a generic proxy does, had a unary handler's reply before its token. A cache call before the stream's end missed the handler's writes.

**Cause.** A unary call sent its token only in the trailer.

**Fix.** One that succeeds sends it in the header too. The caller could not read ahead to the trailer, since a real stream may never end.

**Cost.** One more token in each such reply, and one more merge; not measured. An independent model testing the fix found that the header commits the call. So an `Aborted` from an interceptor further out is no longer retried, and 10 of 20 such calls failed.

## The lost retries, and an early header

That fix also missed a unary handler that calls `SendHeader`, since its header has left by then.

| option | verdict |
| --- | --- |
| Give an early header a mark, and pin before the reply | A server with no client would fail calls that work. |
| Hold `SendHeader` back until the reply | A caller that waits for the header would hang. |
| Send no header, and have every caller wait for the trailer | A relay that forwards the header first would have to pin, and fails with no client. |
| **The caller says that it reads a stream, and only then gets the header. A header with no token waits for the trailer.** | Chosen. |

The metadata `waypoint-stream` says it. A unary call reads its trailer before it returns, so it needs no header, and gRPC retries it again. The wait also covers a server of 2ca5181a. After 500 ms it ends with a mark for every region, so the timer decides only the cost.

**Cost.** A stream from a server that sends no token ahead of its messages waits 500 ms once, and its session then syncs with every region. So does a caller that asks for an early header while the handler is at work. At first only the message waited. An independent model showed that a relay with no client, which had forwarded the header, then failed every call to a service of 2ca5181a.

**What is left.** A unary call that is made as a stream is still committed by its header. `TestAUnaryCallThatIsMadeAsAStreamIsRetried` is expected to fail. A caller of 2ca5181a does not say that it reads a stream, and stays as it was.

**Tests.** `TestAUnaryReplyThatIsReadAsAStreamComesWithItsToken`, and those in `wpgrpc/unary_test.go`.
