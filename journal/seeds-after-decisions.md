# Seven failing seeds of 2ca5181a

**Found by** the simulator. Each was traced at that commit.

| seed | verdict | cause |
| --- | --- | --- |
| 42021766 `-scopes` | a used key was taken for unused | [A real bug](rows-after-a-lost-region.md), fixed. |
| 77007706 `-scopes` | a wrong error | [A real bug](a-scope-in-an-unknown-region.md), fixed. |
| 42072947 `-scopes` | a needless loss | A real bug; see below. |
| 42084648 | a needless refusal | A real bug, still open; see below. |
| 77004545 | a wrong deadline | The oracle. |
| 77002867 `-decisions` | a needless `LOST` | The oracle. |
| 77008922 `-decisions` | a needless refusal | The oracle. |

## The oracle's three

With these changes, each seed passes at 2ca5181a.

- **77004545.** A change of TTL holds for a fill's [twin](a-ttl-change-beside-a-fill.md), which is a fill whose miss did not see the first. The oracle took a miss to have seen everything up to its session's latest write. But a token lists such a write so that reads need not wait for its time. The oracle now goes by the token's cut, except for fills in the session's own past.
- **77002867.** A read met the mark of an open atomic write, whose commit record was on a shard that had given up its values. The session might have depended on that record, so `LOST` was right. The oracle now allows it for keys of such writes, and for no others.
- **77008922.** A token named a restart that only a lost region knew of. It gets `TRYAGAIN` until every node has spoken, and then `LOST`. All nodes had just restarted, and the oracle gave them a second. That one refusal, of a session that had used the lost region, now has the 4 s that the same roll has after a restore.

## A write that overtakes its past

In 42084648 a session went from C to B by way of A in 9 ms, while C's writes took 110 ms. A write waits longer than a read only if its past has reached its node. A node with no replica cannot see that, and refused after 88 ms. A retry works. No fix was tried. `TestASessionThatOvertakesItsWritesIsNotRefused` is expected to fail.
