# A result that one replica had saved reached no other

- About: replicas that differed after a loss
- State: fixed
- Commit: 03d4b492
- Test: `TestAResultThatOneReplicaHasSavedFromALossReachesAll`

**Found by** the simulator, at seed 313000011 with `-decisions`, on 51010681.

**How it showed.** A newcomer had copied a decision's result. Its group then lost that result with its disks, and went on without hiding older values. Once the newcomer served, it showed the value for good, and the other replicas a miss.

**Cause.** A replica that holds a write which its group has lost commits it again. It picks those by their latest times. A result's version is a minute older than its decision, and its record gets a stamp only as it settles. So one that had yet to settle passed for old.

**Fix.** The search commits again every unsettled result from before the loss. That costs a few more writes after a loss.

**Test.** `TestAResultThatOneReplicaHasSavedFromALossReachesAll` fails without the fix in one of its three timings. In the others, the result settles before the search.
