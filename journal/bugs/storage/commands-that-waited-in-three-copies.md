# A large command that waited took three times its size

- About: large commands that took a node to its bound
- State: fixed
- Commit: eae512e4
- Test: `TestLargeWritesStayWithinTheLimit`, `TestALongMessageTakesLittleMoreThanItsSize`, `TestALargeAtomicWriteHasNoCopyWhileItIsHeld`

**Found by** a full run of the tests, in which the `MSET` case of `TestLargeWritesStayWithinTheLimit` [occupied 421 MiB of 420](../../decisions/storage/large-writes.md#a-thin-margin).

**Cause.** A heap profile of the entry server, at its largest, had 157 MiB live. The collector's soft limit was 158, so the process went as far past that as the collector was behind. Sixteen commands of 3 MiB were in hand, and most were waiting for the budget of large writes.

| live heap | before | after |
| --- | --- | --- |
| input buffers | 97 MiB | 45 |
| commit records | 39 | 3 |
| links and entries | 18 | 53 |

- An input buffer doubled whenever it was three quarters full, and so took 5 to 7 MiB for such a command. The rest was filled with the next one.
- An atomic write encoded its commit record when it was checked, and kept that while it was held.

The last row is one sample of each, and swings with the writes that are under way.

**Fix.** The server tells the socket how much of the current argument is missing, and the buffer ends 64 KiB after that. It still grows by at least a quarter, and to at most three times what has come, since a length is only a claim. A large atomic write that is held drops its record, and encodes it again once it is admitted. `WP.ATOMIC` also sizes its copy of the input at once.

| on four shared cores, by turns | occupied, of 420 MiB |
| --- | --- |
| before, 12 runs | 382 to 398 |
| after, 12 runs | 365 to 370 |

What is occupied now is the store, the program and the soft limit. The live heap is usually 70 MiB below that limit, so the collector keeps up.

**Tried first.** Growing every buffer by a quarter, with no word from the server, left up to 139 MiB live. It would also have copied the frames of links more often.

**Cost.** A large atomic write that is held is encoded twice.

**What is left.** Commands that have arrived still [have no budget](room-for-every-reply.md), so enough clients pass the bound.

**Tests.** `TestALongMessageTakesLittleMoreThanItsSize` and `TestALargeAtomicWriteHasNoCopyWhileItIsHeld` fail without their halves of the fix.
