# One function judges a late write

- About: one function for abandoned plain writes
- State: current
- Commit: e1becd2e
- Test: `TestAnAbandonedWriteLandsEverywhereOrNowhere`, `TestAResentWriteIsANewOneUnlessItHasAnID`

**The problem.** A write without an ID may be abandoned by its client, which then writes the key elsewhere. Five guards asked whether such a write had waited too long, and three bugs lay between them.

**The limit.** A delayed write and a new one can bring the same bytes at the same moment, and the new one must win. So no guard is complete: without an ID, an unanswered write may take effect at any later time. `TestAnAbandonedWriteLandsEverywhereOrNowhere` and `TestAResentWriteIsANewOneUnlessItHasAnID` hold what is left.

| option | verdict |
| --- | --- |
| Delete all guards but that for pauses, about 490 lines. | It takes away protection that users of the release have. |
| Keep one earliest and one latest time of arrival, and derive all else. | Not built. The estimate is 400 lines fewer, but the fault suite fixes how each kind of wait ends, so it belongs with the rewrite of each command's steps. |
| Keep the evidence of each wait, and weigh all of it in `judgeLate`. | Chosen. It returns one of three verdicts after a write's first round. It saves no lines. The count of pauses is still checked apart, since it needs no round. |

**The bugs.**

- *Two deletes counted nothing.* A `SET` that waited in a stall was dated before a delete that had already answered 0. Now no value is put before a delete from its stall: the write waits up to 200 ms for another value to hide it, and is otherwise refused with nothing written. That is one more cause of `TIMEOUT`. A delete's count is still no lock: it reads and then writes, so one that overlaps a `SET` can remove a value that it did not count.
- *Atomic writes stayed `BUSY`.* One that began again took another of its keys' 64 turns each time, and gave back at most one. It now remembers that it has a turn.
- *A dead shard failed healthy writes.* Input that had waited 100 ms behind timeouts was refused outright, and on a busy node one timeout takes 105 ms. Now the longest timeout counts for at most 50 ms, and the writes behind it check whether their keys were written meanwhile. A cap alone would have left them unguarded.
