# Nil and prepared replies

- About: gRPC replies that silently lacked the token
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: 6df116be

**Found by** an independent test of the gRPC connector, by a model.

**How it showed.** A handler wrote a key, and sent a stream's second or later reply as a nil pointer, or as a `grpc.PreparedMsg`. The caller's next read was stale for all 40 replies of each kind, with no error.

**The cause.** Neither has room for [the token](tokens-in-grpc-replies.md), and only a first reply failed for that.

**The fix.** An empty message with the token stands in for a nil one. A `PreparedMsg` hides its bytes, so it is refused if the caller takes tokens in replies, and lacks the present one. The script that showed this now stops at that error.

At first the refusal did not end the stream. An independent test of the fix, by a model, found that a handler which took it for the end then cut its stream short with status OK. Another found that a handler which waited for its context hung. The stream now sends nothing more, cancels that context, and ends with the refusal, as it does for a first reply's.

**What remains.** gRPC's `RecvMsg` does not watch that context, so a handler that waits there does not return. `TestARefusedReplyEndsAStreamWhoseHandlerIsReceiving` is the expected failure. No fix was built.

**The cost.** A handler that uses the cache between prepared replies must send plain ones, or use a fork.

**The test** is `TestANilReplyCarriesTheTokenAndAPreparedOneFailsWithoutIt`.
