# A late copy of a replaced write erases a fill

**Found by** an independent test of the clients, by a model. It is open.

**How it shows.** A client's first node is paused, so it sends a `Set` again through another. Its session deletes the key, and fills it. The node resumes and makes its copy of the `Set`, and the key is a miss. No old value comes back. Sending the same ID again by hand does the same.

**Cause.** A fill loses to every write that its miss did not see, and knows writes by their dots. Each copy has a new one. `Miss.overlooks` excuses only copies of the very version that the miss found, here the delete's. A history keeps the dots of beaten writes, but not their versions, so a replica cannot tell such a copy from the first arrival of an older write. That must [end the fill](safe-fill.md).

**Attempt.** A single write that its replica finds already replaced was logged with no dot, as [an atomic write's value](a-late-value-that-erased-a-fill.md) is. The fill then stayed. But a single write has no mark to be the rival in its place, so fills also outlived writes that their misses had not seen: `TestOnlyAWriteThatItsMissDidNotSeeSpoilsAFill` and `TestABacklogKeepsTheWriteThatSpoilsAFill` failed in every timing. That trades a miss for an old row, so it was not kept.

**What a fix needs.** Replicas would have to keep the version of every beaten write for an ID's life. That changes the stored history, and takes memory for each write of the last minute.

**Test.** `TestACopyOfADeletedSetErasesNoLaterFill`, which is expected to fail.
