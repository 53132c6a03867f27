# A write that outran its past was refused

**Found by** the simulator, as seed 42084648; see [its trace](seeds-after-decisions.md).

**How it showed.** A session changed region about 90 ms faster than its writes travelled, and its next write got `TRYAGAIN` with no fault.

**Cause.** A write waited over 88 ms for the floor only if its past had reached its node. A node with no replica cannot see that.

**Fix.** It also waits while its region is heard, the floor rises, and the floor is near enough to get there within the write's 500 ms.

**Cost.** Behind a link that lags by under half a second, such a write is now late where it was refused.

**Test.** `TestASessionThatOvertakesItsWritesIsNotRefused` was an expected failure, and passes.
