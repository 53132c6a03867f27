# A decoder stopped before the trailer

- About: a caller that never reads a body's end
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: 520f4458

**Found by** an independent test of the clients, by a model.

**How it showed.** A Go callee streamed one JSON document, and wrote to the cache midway. Its caller used `json.Decoder`, closed the body, and read stale 20 times of 20.

**The cause.** The trailer was merged only when a read met the body's end. A decoder stops at its document's last byte.

**The fix.** If a trailer was promised, `Close` reads on for up to 250 ms and 4 KiB. It returns an error for a trailer that is bad or was dropped. It does not wait if it interrupts a read, or if the request was cancelled.

A second such test found that it missed a Python callee's breaking off, since that promises no trailer. `Close` now looks for the end of any stream that came with a token: `TestCloseReportsAStreamThatWasBrokenOffAfterItsDocument`. A third found that it missed HTTP/2's reset, and an error that a decoder had dropped, so it now reports any failed read but the caller's own leaving: `TestCloseGivesNoErrorToACallerThatHasLeft`. After `http.Client.Timeout` it may still repeat the read's error.

**What stays.** A caller that uses the cache before it closes the body, as with `defer`, still lacks the token. So does one whose callee takes longer to return, and a Node.js caller that stops reading early. To hold each read back until more has come would delay every event of a stream. To fail the session would break every caller that leaves one.

**Tests.** `TestCloseTakesTheTrailerAfterADocument` and the two after it. `TestCallerHasAStreamsTokenWithItsDocument` is expected to fail.

**Cost.** Closing a quiet stream that goes on takes 250 ms. Until then it looks just like one whose end is on its way. An independent test, by a model, had that use up a task's deadline. So `Close` takes at most a quarter of the time that is left, and gives `ErrNoToken` if that cuts its wait short: `TestCloseLeavesATaskMostOfItsTime`.
