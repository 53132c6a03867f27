# A write that never left aborted its stream

- About: a stream that an outage aborted
- State: fixed in part
- Commit: 9f0050e4
- Test: `TestAStreamOutlastsAFailedWriteOnlyIfNoServerCanHaveIt`

**Found by** an independent model testing the Node.js client. It was a regression of [the order of unanswered writes](writes-with-no-version-to-pass.md).

**How it showed.** A stream made a write while no node could be reached, and ignored its error. Its next part stalled for 5 s, and the stream was aborted. The Go client did the same, and Python moved its token in the same way.

**Cause.** The session's time passed the write, and a session that has moved needs a pin, which the same outage refused.

**Fix.** A write that has failed with no copy that may land moves no session. A Node.js write is also passed while it is under way. So if a pin finds no server, and the session has gained only such times, the stream waits for those writes to end. It goes on if none of them can have reached a node.

| option for the rest | verdict |
| --- | --- |
| Go on once the clocks have passed the write's time | The order would then depend on clocks, which no promise does. |
| Give up a write that has not left, and send the part | An awaited write beside a heartbeat would fail in any short outage. |

**What is left.** A Node.js part still waits for a write that has yet to find a server, and the last test of `unsent.test.ts` is expected to fail. In every language a stream is aborted behind a write that may land, as at nodes that are paused: its receiver's next write could lose to that one. Ordinary tests demand that.

**Tests.** `unsent.test.ts`, `TestAStreamOutlastsAFailedWriteOnlyIfNoServerCanHaveIt` and `test_write_that_no_server_can_have_leaves_the_token_alone`.
