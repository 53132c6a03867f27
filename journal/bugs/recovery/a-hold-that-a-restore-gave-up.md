# A hold that a restore gave up

- About: an earlier delete that erases a hold after two disks are restored
- State: open
- Commit: 4c0be370
- Test: `TestAHoldOutlastsAnEarlierDeleteThroughARestoreOfItsHome`

An independent model that recorded clients under faults found this. It is open, and 2ca5181a has it too.

**How it showed.** Behind a cut, a far region acknowledged `DEL` of a key with no value, and the home then granted a hold on it. Two of the home's nodes were killed, the cut healed, and they started from backups that were 2 s old. After `home resume`, 48 of 48 holds were gone. All stood without the `DEL`, or with the nodes' own disks.

**Cause,** from reading. `tendCrossing` gives up a crossing that was open at a loss, although the hold has survived on the third replica.

**No fix was tried.** As for [a change of TTL](three-seeds-and-a-dropped-ttl.md#a-change-of-ttl-that-a-loss-drops), the mend may depend on writes that the loss has destroyed.

`TestAHoldOutlastsAnEarlierDeleteThroughARestoreOfItsHome` in the simulator is expected to fail.
