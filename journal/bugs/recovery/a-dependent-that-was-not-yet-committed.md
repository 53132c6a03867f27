# An inquest missed a write that had yet to commit

- About: a write that an inquest missed
- State: fixed
- Commit: 380ef2bb
- Test: `TestAWriteThatARefoundingCommitsCountsAsADependent`

**Found by** the simulator: seed 113325752, at 4afd8797.

**How it showed.** Two replicas acknowledged a write and lost their disks. The session's next write reached the third, which logged it and could not commit it. After the refounding, new sessions saw that write beside the value which the lost one had replaced.

**Cause.** When a node hears of a restart, it records what its writes depend on, and the inquest goes by that. Only committed writes counted. The third replica commits its own log when it stands aside, and a restart that was announced before then had no trace of it. So nothing was hidden.

**Fix.** A write counts from when it is logged, and again after a start from a whole journal. What a torn journal has uncommitted is dropped, and still does not count.

**Test.** `TestAWriteThatARefoundingCommitsCountsAsADependent`.

**Cost.** One more merge of a vector for each write. Such a group now hides its older values, or waits for the operator.
