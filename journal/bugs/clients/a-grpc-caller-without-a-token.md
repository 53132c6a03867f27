# A gRPC stream failed for a caller that keeps no token

- About: a stream that failed for an outside caller
- State: fixed
- Commit: 89187a39
- Test: `TestCallerWithoutATokenIsOwedNone`

**Found by** an independent test of the middleware's fixes, by a model.

At an entry point, a stream sent its header, read the cache and replied. An outside caller got `FailedPrecondition`, 10 times of 10, since [the reply could not carry the token](tokens-in-grpc-replies.md).

A caller that sent no token has no session, and gRPC has no cookies, so it is owed none. Its replies now pass. `TestCallerWithoutATokenIsOwedNone` shows it. It costs nothing.
