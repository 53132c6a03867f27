# A TTL that ended while its write waited

- About: a needless `BADID` after a move
- State: fixed
- Commit: d046d6c1
- Test: `TestAWaitForTheFloorSpoilsNoID`

**Found by** an independent test of the fixes to scopes, by a model. [The wait for the floor](failing-over-from-a-scopes-region.md) caused it.

**How it showed.** With no fault, a session left a distant region of a scope and at once set a key with a TTL of 100 ms. It got `BADID`, 12 times of 12, and the old value stayed.

**The cause.** A write whose TTL has ended by its ID is refused, since its client's clock may be slow. That was judged after the server's own wait.

**The fix.** It is judged as of before that wait. The write is made, and reads as a miss. The same goes for atomic writes.

**The test.** `TestAWaitForTheFloorSpoilsNoID`.

**The cost.** None.
