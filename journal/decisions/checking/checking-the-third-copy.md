# Checking that a write is secure

- About: checking that no client hears of a write too soon
- State: current
- Commit: f76c1c2f

No client may be told of a write until it is on three replicas, or on two and a disk. To see what that rule costs, we built a variant that acknowledges at two replicas. It passed 1,500 schedules, though it breaks the promise about a loss of power. The power would have had to fail on just those two machines, in the millisecond before the third had the write.

| option | verdict |
| --- | --- |
| cut the power of two replicas right after an acknowledgement | Not built. A schedule can afford one such fault, and the disaster that follows excuses the loss of many writes. |
| ask the replicas whether they think a write is secure | Not built. It would trust the code under test. |
| read each batch that a node journals, and count the machines that have a value whenever a client hears of it | Chosen (`sim/custody.go`). It judges every value that is acknowledged or read. |

| variant | schedules that fail |
| --- | --- |
| acknowledge at two replicas | 103 of 200 |
| the same, and send to the third only with a report | 127 of 200 |
| the real code, when the check was new | 2 of 1,000 |
| the real code, mended | 0 of 8,000 |

We took those two failures for flaws in the check, and they were a fault. A replica that got an entry which was already committed, as after a broken link, reported that it held it but put off journalling it. The coordinator counted that as the third copy. Had that process been killed while the other two lost power, its journal would have been whole, and lacked an acknowledged write. It now journals its group's entries before it reports them.

The check knows a write by its value, so it does not follow deletes, which take the same path. It counts a replica that has since copied the shard as a holder.
