# A read error on the scratch file crashed the node

- About: a read error that ended a node
- State: fixed
- Commit: 74f813ac
- Test: `TestAPageThatCannotBeReadIsReportedAndNeverUsed`

The project's own records admitted it. It was shown by truncating the file of a node that had tombstones there.

## The cause

The read is deep inside a step of the protocol, under the lock. Going on without the page could give a wrong answer, so it panicked, and the node stayed down unless something supervised it.

## The fix

The journal has all that the scratch file had. So the node logs the error and executes itself again, as for `waypoint restart` but without finishing anything. To its peers that is a crash. In the run above it served again after 0.2 s, with its journal whole. If the read fails during the replay, it exits with that error.

| option | why not |
| --- | --- |
| return the error | Dozens of callers would have to undo half a step. |
| drop only the replica that owns the page | The same, and it would lose what its journal has. |
| write each page twice | Twice the disk, on the disk that is failing. |

## The test

`TestAPageThatCannotBeReadIsReportedAndNeverUsed`. The restart itself was checked by that run, and by one more, which truncated a file of 16 MB. That node did not panic, and served again after 4.6 s with its journal whole.

## The cost

The node's connections break, and its groups have two replicas during its replay.
