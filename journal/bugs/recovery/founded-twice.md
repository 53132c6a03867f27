# A group that was founded twice

- About: a new group that never served after a loss of power
- State: fixed
- Commit: 04116049
- Test: `TestAScopeIsFoundedTwice`

**Found by** the simulator: seed 82007653 with scopes, at bcc17420.

**How it showed.** A node lost power while a new scope's groups were founded. The change of scope never ended, and its prefix stayed fenced.

**The cause.** Replica 0 founded the first epoch, told a peer, and lost that with its power. It came back and founded the first epoch again, under a new incarnation. The peer still had the old answer, copied the new state, found the epochs equal, and started with the old list of members. The two never accepted each other's messages, so the watermark stayed at zero and the third replica could not join. Later epochs are named by the time, so only a first one can repeat. A new region's groups begin in the same way.

**The fix.** A waiting replica forgets an answer that names it, when that answer's sender probes with no epoch. The founder cannot found again without such a probe being answered.

**The test.** `TestAScopeIsFoundedTwice`. Without the fix, 3 of its 21 timings hang. The seed passes at its commit with the fix applied.

**The cost.** None in speed or formats.
