# An export left out holds just after a healing

- About: an export just after a healing
- State: fixed
- Commit: 3fb5d943
- Test: `TestListingsAndCountsHaveTheHoldsThatDeletesCrossed`

**Found by** an independent model testing the operator's tools, on real processes.

**How it showed.** Behind a cut, one region deleted 2,000 absent keys, and the home then granted a hold of each. An export just after the healing lacked up to 1,763 of them, and exited 0. `KEYS` lacked them too, though `GET` showed them all.

**Cause.** A hold overrules a delete that [crossed it](../decisions/writes-that-cross-a-decision.md), and reads show it until the home has written it again. Listings and counts looked at the bare store.

**Fix.** A listing finds each key as a read does. A replica that has such crossings is [counted in pages](../recovery/what-a-delete-counts.md#dbsize), by the same code.

**Cost.** While a shard has crossings, `DBSIZE` takes as long as a `SCAN` of it.

**Test.** `TestListingsAndCountsHaveTheHoldsThatDeletesCrossed`.
