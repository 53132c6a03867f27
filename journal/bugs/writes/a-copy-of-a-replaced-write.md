# A late copy of a replaced write erases a fill

- About: a retried set that erases a later fill
- State: fixed, up to a limit
- Commit: 6df116be
- Test: `TestOnlyAWriteThatItsMissDidNotSeeSpoilsAFill`, `TestABacklogKeepsTheWriteThatSpoilsAFill`, `TestACopyOfADeletedSetErasesNoLaterFill`

**Found by** an independent test of the clients, by a model.

**How it shows.** A client's first node is paused, so it sends a `Set` again through another. Its session deletes the key, and fills it. The node resumes and makes its copy of the `Set`, and the key is a miss. No old value comes back. Sending the same ID again by hand does the same.

**Cause.** A fill loses to every write that its miss did not see, and knows writes by their dots. Each copy has a new one. `Miss.overlooks` excuses only copies of the very version that the miss found, here the delete's. A history keeps the dots of beaten writes, but not their versions, so a replica cannot tell such a copy from the first arrival of an older write. That must [end the fill](../../decisions/commands/safe-fill.md).

**Attempt.** A single write that its replica finds already replaced was logged with no dot, as [an atomic write's value](a-late-value-that-erased-a-fill.md) is. The fill then stayed. But a single write has no mark to be the rival in its place, so fills also outlived writes that their misses had not seen: `TestOnlyAWriteThatItsMissDidNotSeeSpoilsAFill` and `TestABacklogKeepsTheWriteThatSpoilsAFill` failed in every timing. That trades a miss for an old row, so it was not kept.

**Fix.** A history keeps the versions of its two highest writes, each with its own dots. A miss names the one below what it found, its ticket carries that, and its fill excuses copies of both. Every replica still judges by itself, in any order.

| other option | why not |
| --- | --- |
| The copy's replica gives it the original's dot | A node that has just resumed logs its copy before it has heard of the original. |
| Excuse a write if the miss saw any of its dots | The copy can settle before the original, and a cancelled fill cannot come back. |
| Excuse a write whose ID is older than the miss | A client's slow clock would then keep an old row. |
| Keep every version for an ID's life | A key that is written 10,000 times a second would need 600,000 versions in its record and in each ticket. |

**The limit.** A copy of a write that two later ones have replaced still costs a miss. A fill must lose to a write that it did not see, so it can excuse only IDs that it knows exactly. IDs have 64 random bits, so knowing n of them takes about 64n bits, and n has no bound. Any record of bounded size thus forgets some, and must then choose the miss over an old row.

**Cost.** 11 to 13 bytes for a key that was written twice within a minute. A thinned backlog keeps one more write of a key that was written three times or more.

**Tests.** `TestACopyOfADeletedSetErasesNoLaterFill`, `TestAResentWriteLeavesALaterFill`, and `TestACopyOfEitherOfTheLastTwoWritesLeavesAFillAlone`, which also shows the limit.
