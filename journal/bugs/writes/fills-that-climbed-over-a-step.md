# Fills climbed over a message's next step

- About: `STALE` for a message's next step
- State: fixed
- Commit: 28b381e5
- Test: `TestAMinuteOfFillsStaysBelowTheNextWrite`

**Found by** an independent test of the fixes to messages and plain writes, by a model.

**How it showed.** A worker deleted a key at step 0. Readers filled it 40 times, with short TTLs. Step 1 then got `STALE`, and the old row stayed. The last release did not have this.

**Cause.** Each fill lies a step above the last one's tombstone, and that step held the whole time of its miss. [A message's steps](messages-that-shared-an-id.md) leave room for only four of the largest.

**Fix.** A fill's step now only makes up the difference between the time of its miss and the same bits of the version below. So a chain of fills climbs by one such step in 262 s, however many they are, and a message lives for 60 s. Wider gaps would only have taken more fills, and the version has no bits to spare.

**Test.** `TestAMinuteOfFillsStaysBelowTheNextWrite`.

**Cost.** None in format.

## Fills within 8 ms of each other

Hundreds of such fills still used up the room. A step's hash was worth half a unit of its time bits on average, so quick fills ran ahead of time. Once 64 units ahead, a version looked almost a whole lap behind, and the next fill took the largest step.

A fill that has no time to make up now takes the small step that fills near a decision take: its hash, with no spare bits. That is a 64th as much. The same test now has fills 2 ms and 0.2 ms apart, and failed after 106 ms of the latter. By arithmetic, a chain would now have to keep up over 8,000 fills a second, each made after a miss that saw the last.
