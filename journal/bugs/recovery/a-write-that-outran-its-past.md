# A write that outran its past was refused

- About: a refusal with no fault
- State: fixed
- Commit: ff8edf25
- Test: `TestAWriteIsNotTakenAcrossACut`, `TestASessionThatOvertakesItsWritesIsNotRefused`

**Found by** the simulator, as seed 42084648; see [its trace](seeds-after-decisions.md).

**How it showed.** A session changed region about 90 ms faster than its writes travelled, and its next write got `TRYAGAIN` with no fault.

**Cause.** A write waited over 88 ms for the floor only if its past had reached its node. A node with no replica cannot see that.

**Fix.** At such a node, a past counts as having come once it is within 120 ms of the regional cut, which trails the streams by up to that much.

**A wrong guess.** At first any node waited while the floor could get there in time. But a third region's last news keeps the floor rising after a cut, and `TestAWriteIsNotTakenAcrossACut` had a refusal take 102 ms.

**Cost.** As a cut begins, such a node may take a little longer to refuse a write.

**Test.** `TestASessionThatOvertakesItsWritesIsNotRefused` was an expected failure, and passes.
