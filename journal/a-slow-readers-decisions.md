# A slow reader's decisions got BUSY

**Found by** an independent model testing [the room for replies](room-for-every-reply.md), which had added it.

**How it showed.** A client pipelined 400 `WP.DO` reads of 200 KB, and read the replies at 10 MB a second. Up to 191 got `BUSY`. The last release answered them all.

**Cause.** A decision that was sent back for room waited for 2 s from its arrival, whoever had the room. A read waits for as long as its own client is behind.

**Fix.** The same rule for decisions. While their connection has unread replies, their 2 s begin again. A connection that stops reading is closed after 30 s, and its waiting decisions then get no room, so none is made after its client has gone.

The server could instead have sent the call again, as it does for a read. That would give a plain decision a new date.

**Cost.** A waiting decision keeps its slot in the gateway. So at most 4,096 wait in this way on a node, and they do not count against the admission of other calls. Further ones get `BUSY` after 2 s, as before.

**A regression,** found by an independent model testing this fix. When two slow readers hung up, their 2,000 decisions counted against admission again, for their renewed 2 s, and every other write waited for that. They are now refused at once, and no decision that waits for room counts, whoever has the room. `TestDecisionsThatWaitForRoomKeepNoOtherCallOut` shows it.

**Test.** `TestDecisionsWaitForTheirOwnClientToRead`, in which 194 of 400 calls were refused without the fix.
