# A message from a fast clock was refused

- About: `BADID` that no client could correct
- State: replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md)
- Commit: 9d4ad8be
- Test: `TestAMessageFromAFastClockCanBeSentAgain`

**Found by** an independent test of the Go client, by a model.

**How it showed.** A sender's clock was a second fast. The worker's write got `BADID` at once, though the same ID was good 750 ms later.

**Cause.** `BADID` tells a client to correct its clock and make another ID. It cannot do so for a message, so all three clients gave up.

**Fix.** The server holds a message's write whose time is up to 10 s ahead, and then answers `TRYAGAIN`, after which every client sends the same ID again. A [stamp](messages-that-shared-an-id.md) within a second of the timestamp spares the wait.

**Tests.** `TestAMessageFromAFastClockCanBeSentAgain`, and a conformance story.

**Cost.** The call waits for the clock, up to its timeout.
