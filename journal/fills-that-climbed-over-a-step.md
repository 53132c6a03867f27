# Fills climbed over a message's next step

**Found by** an independent test of the fixes to messages and plain writes, by a model.

**How it showed.** A worker deleted a key at step 0. Readers filled it 40 times, with short TTLs. Step 1 then got `STALE`, and the old row stayed. The last release did not have this.

**Cause.** Each fill lies a step above the last one's tombstone, and that step held the whole time of its miss. [A message's steps](messages-that-shared-an-id.md) leave room for only four of the largest.

**Fix.** A fill's step now only makes up the difference between the time of its miss and the same bits of the version below. So a chain of fills climbs by one such step in 262 s, however many they are, and a message lives for 60 s. Wider gaps would only have taken more fills, and the version has no bits to spare.

**Test.** `TestAMinuteOfFillsStaysBelowTheNextWrite`.

**Cost.** None in format. Hundreds of fills of one key, each within 8 ms of the last, can still use up the room.
