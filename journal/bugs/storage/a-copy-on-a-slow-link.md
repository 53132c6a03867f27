# A copy on a link that writes fill

- About: a copy that never ends
- State: open
- Commit: 153f8680
- Test: `TestACopyEndsThoughWritesExceedItsLink`

This is **open**. The project's own records admitted it: a region that must copy never catches up, if writes exceed its link.

**Cause.** Writers are slowed only for a region whose watermark moves, and that stands still during a copy. Meanwhile three limits of 2 s each end the attempt: the copier gives up a step, the source forgets a copier, and the logs let go of what a stream has yet to be sent. Each new copy is larger than the last.

All runs were in the simulator, once each: 2,000 small writes a second, a cut of 3 s, and logs of 10 or 100 KB.

| tried | 20 KB/s, far below the writes | 60 KB/s, about as much as the writes |
| --- | --- | --- |
| nothing | 83 s behind after 80 s | 76 s behind after 80 s |
| The source keeps its logs for a copier that is in touch, while it has headroom. | the same, with 34 MB of memory for 9 | caught up within 20 s |
| The same, with keys a character or two longer. | not run | 22 s behind after 30 s |
| That, and the copier waits 30 s for a step. | 15 s behind after 12 s | 52 s behind after 60 s |

None was kept. The one success did not outlast a small change of load, and keeping logs makes clients' writes wait for memory.

What is missing is a window for writers that follows a copy's own progress. It would refuse a healthy region's writes for as long as a far one copies, and the source must tell a full link from a copier that is only paced. That was not built.

**Test.** `TestACopyEndsThoughWritesExceedItsLink`, as an expected failure.
