# A slow reader's decisions got BUSY

- About: `BUSY` for a client that reads slowly
- State: fixed
- Commit: 07171c33
- Test: `TestDecisionsThatWaitForRoomKeepNoOtherCallOut`, `TestDecisionsWaitForTheirOwnClientToRead`, `TestADecisionWaitsWhileItsConnectionsOtherCallsGetRoom`

**Found by** an independent model testing [the room for replies](../storage/room-for-every-reply.md), which had added it.

**How it showed.** A client pipelined 400 `WP.DO` reads of 200 KB, and read the replies at 10 MB a second. Up to 191 got `BUSY`. The last release answered them all.

**Cause.** A decision that was sent back for room waited for 2 s from its arrival, whoever had the room. A read waits for as long as its own client is behind.

**Fix.** The same rule for decisions. While their connection has unread replies, their 2 s begin again. A connection that stops reading is closed after 30 s, and its waiting decisions then get no room, so none is made after its client has gone.

The server could instead have sent the call again, as it does for a read. That would give a plain decision a new date.

**Cost.** A waiting decision keeps its slot in the gateway. So at most 4,096 wait in this way on a node, and they do not count against the admission of other calls. Further ones get `BUSY` after 2 s, as before.

**A regression,** found by an independent model testing this fix. When two slow readers hung up, their 2,000 decisions counted against admission again, for their renewed 2 s, and every other write waited for that. They are now refused at once, and no decision that waits for room counts, whoever has the room. `TestDecisionsThatWaitForRoomKeepNoOtherCallOut` shows it.

**Test.** `TestDecisionsWaitForTheirOwnClientToRead`, in which 194 of 400 calls were refused without the fix.

## On a slow machine

That test failed once in its set-up, while the host stole 32% of the time. Five copies at once under `scripts/stalled` and `-race` all failed so. It had two causes.

- **The test's.** It needed 12 MB of replies within the calls' 2 s, to fill the socket and put its client behind. The nodes made about 50 replies, and the other calls rightly timed out. The client now falls behind first, with `ECHO`s, which have no time limit.
- **The product's,** which showed in 1 of 40 runs after that. Once the client had caught up, its remaining calls had 2 s in all, though they waited only for the room that its own earlier calls were using. 194 got `BUSY`, which blamed unread replies. A decision's 2 s now also begin again whenever another of its connection's gives room back. That ends, since a connection has only so many calls ahead. One that passes them under `WP.UNORDERED` can keep it waiting for longer.

Then 96 of 96 runs passed, eight at once. `TestADecisionWaitsWhileItsConnectionsOtherCallsGetRoom` fails without the second change.
