# An extension took an overruled message's value

- About: a `GETEX` that took an earlier message's value
- State: fixed
- Commit: 74f31f65
- Test: `TestAHoldIsExtendedBesideAMessageThatIsNotYetApplied`

**Found by** an independent model that recorded clients beside a message from another region.

**How it showed.** A session stamped a message, set a key by a decision, and renewed it with `GETEX`. A worker in another region delivered the message as an atomic write. With no fault, 9 of 1,576 calls returned the message's value, and their TTL was lost.

**Cause.** While an atomic write is only in its commit record, a read compares that record with the key's result, and keeps the result if it overrules the message. That was off for every write, since a decision must have the record applied for its home to judge. But a change of TTL, a delete's count and a message's check of versions only read the key.

**Fix.** It is now off only for a decision. The tester's script then had no wrong answer in 6,520 calls, where the build before had 11 in 133. It costs nothing.

**Test.** `TestAHoldIsExtendedBesideAMessageThatIsNotYetApplied` fails without the fix. The random schedules had not found this, and were not taught to.
