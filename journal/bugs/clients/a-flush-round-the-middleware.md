# A flush went round the Go middleware

- About: a 402 that arrived as 200
- State: fixed
- Commit: e4cfef4a
- Test: `TestFlushThroughAnotherWriterKeepsStatusAndToken`

**Found by** an independent test of the Go client, by a model.

Behind another middleware whose writer has `Unwrap` and no `Flush`, a 402 arrived as 200 with no token, 20 times of 20. Our writer had only the methods of the one around it, but always `Unwrap`. So `http.ResponseController` went past it, and flushed the connection while the status was still held. A hijack did the same.

The writer is now our own, and always has `Flush`, `FlushError` and `Hijack`. They report `http.ErrNotSupported` if nothing beneath has them. Node.js and Python wrap the response itself, so nothing goes round them.

`TestFlushThroughAnotherWriterKeepsStatusAndToken` shows it. A handler that tests for `http.Hijacker` in HTTP/2 now finds one, which fails when it is called. The client no longer depends on httpsnoop.
