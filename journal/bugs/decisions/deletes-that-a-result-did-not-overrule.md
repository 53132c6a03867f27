# Two deletes that a result did not overrule

- About: a message's hold, and a decided delete, that an earlier `DEL` undid
- State: the second is fixed; an attempt at the first failed
- Commit: 72c602ee
- Test: `TestAMessagesHoldOutlastsADeleteFromAfterItsStamp`, `TestDecisionsOfAMessageGiveWayToItsOwnLaterDelete`, `TestDecisionsThatDeleteOutlastADeleteAndAMessageThatCrossThem`

**Found by** an independent model testing the core, on real processes. A result [overrules](../recovery/blind-writes-against-decisions.md#the-rule-for-a-write-that-has-crossed-a-result) a delete that was logged before its value was created. Both bugs were in that time.

## A hold with a message's ID

**How it showed.** A job was stamped, another region acknowledged `DEL seat`, and the worker took the seat with the message's ID. The delete arrived and erased it, 20 times of 20 and with no fault.

**Cause.** The value counted as created at the message's stamp.

**Tried:** to count it as created when its batch ran. That cured the script. But the mend then lay above the delete, and so above the message's own later steps. A second independent model had a worker sell or release the seat as its step 1, and then read `held` again for good, 35 times of 40. That breaks a session's own order, and is worse, so it was taken out.

**Tests.** `TestAMessagesHoldOutlastsADeleteFromAfterItsStamp` is expected to fail. `TestDecisionsOfAMessageGiveWayToItsOwnLaterDelete` guards the other side.

## A decided delete

**How it showed.** Behind a cut, a region acknowledged a `DEL` and then a message's `SET`. The message's sender took the key in the home, and released it with `GETDEL`. After the healing the key had the message's value.

**Cause.** A decided tombstone had no such time. So it gave way to the `DEL`, and to all above that.

**Fix.** A decision that deletes a key records that time too, and one that changes nothing inherits it.

**Cost.** 16 more bytes in a decided tombstone, and a mend when a delete crosses one. The key then takes no fill for a minute, as after any decided delete.

**Test.** `TestDecisionsThatDeleteOutlastADeleteAndAMessageThatCrossThem`.
