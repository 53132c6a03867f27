# A redelivery erased a later fill

- About: reading before a message's write
- State: fixed
- Commit: 9d4ad8be
- Test: `TestARedeliveryLeavesALaterFill`

**Found by** an independent test of the commands, by a model.

**How it showed.** A message's atomic delete was followed by a miss and a fill. The message came again, and the filled value was gone. The same happened when step 0 set the key and step 1 deleted it.

**Cause.** A fill loses to every write that its miss did not see, and knows writes by their places in the logs. Each copy has a new place. Only a single write with the very version that the miss found was excused.

**Fix.** Every message's write first reads its keys' versions, and for a fill the version that its miss found. If each is that write's own or a later step's, nothing is logged, and the session takes on what was read.

Excusing the copy in the fill's rule was no option: a key's history keeps the places of beaten writes, but not their versions. Skipping every write that loses would be wrong, since a first delivery must still end the fills that missed it.

**Test.** `TestARedeliveryLeavesALaterFill`.

**Cost.** One more round trip between replicas for each write with a message's ID. A redelivery in a region that the first has yet to reach still costs a miss, as does one [without a stamp](messages-that-shared-an-id.md).
