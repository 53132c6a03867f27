# A change of TTL answered 1, and was dropped

- About: an `EXPIRE` beside a first decision or a twin
- State: fixed
- Commit: d768e511

**Found by** an independent model that checked a record of clients.

A change of TTL applies to the version that it found. If a higher version has come since, it counts as made just before that. But two kinds of higher version must take the change: a [twin](../../decisions/storage/a-ttl-change-beside-a-fill.md), and a decision's result that [kept the deadline](../decisions/writes-that-cross-a-decision.md). Two paths overlooked them.

| how it showed | cause | fix |
| --- | --- | --- |
| `MULTI; EXPIRE k; SET other; EXEC` raced the first `INCR` of an old value, and the key never expired. Or it raced another region's load, and the row kept its TTL. There was no fault. | An atomic write may not repeat a value that was replaced over a minute ago, since the tombstone may be gone. `mayRepeat` judged that by the higher version's time, and those of results and fills are always old. | A live twin, or a live result with that deadline, has replaced nothing. |
| A lone `EXPIRE` from a slow node raced a first `INCR`, with the same end. | The result had settled when the change arrived. The node read again, found another version, and answered. | If that is a result with the target's deadline, the change goes on as a decision. |

**Tests.** `sim/lostretimings_test.go`. Without the first fix, its stories fail at the mark, which the same line refused. The finders' three scripts then lost none of 793, 18,973 and 15,989 changes.

**Cost.** None.
