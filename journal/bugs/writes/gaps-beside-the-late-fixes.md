# Gaps beside the late fixes

- About: misdated plain writes
- State: open: through the stalled node, and two deletes' counts
- Commit: 7f8966bd
- Test: `TestOneOfTwoDeletesCountsAKeyThatWasSetInAStall`

**Found by** independent tests of plain writes, by a model.

| how it showed | cause | fix |
| --- | --- | --- |
| An abandoned `DEL b; SET a` landed over a write that was sent just as a short stall ended. | It is not [dated by arrival](dated-by-arrival.md), and `mayUndo` passed over versions from after the stall. | Another node's write counts against it, however late its version. |
| An abandoned set undid a plain write whose connection had read an ID from a fast clock. | That write's version led beyond the stall. | The same. |
| By reading, an abandoned write undid a `PERSIST` from just after the stall. | `mayUndoRetiming` had that bound too. | The same. |
| A plain write that waited behind reads got `TIMEOUT` for one that had been acknowledged before. | Once a record with a leading ID had settled, `madeBy` rose to that ID's time. | It goes by the record's dots. |

**A wrong guess.** At first only the writes that had waited in the same stall were excused. With 64 connections on one key of one node, which stood 30 times for 25 ms, that refused about 1,040 pipelines of gets and sets, against 230 to 460 before. So every version that the node itself has chosen since is excused, and that load has no more refusals than it had.

**Tests.** Those in the simulator's `afterstall_test.go`. The finders' scripts pass.

**Cost.** More refusals for a key that several nodes write all the time. On three cores, 24 clients sent 28,000 to 40,000 short pipelines of sets, deletes and expiries through three nodes, which stood 90 times for 12 to 50 ms. Each figure is of one run.

| keys | refused before | after |
| --- | --- | --- |
| each client's own | 0 | 0 |
| 1,000 shared | 11 | 11 |
| 30 shared | 126 | 123 |
| 3 shared | 69 | 194 |

A peer's reply has the whole ID of a change of TTL, where it had the time.

## What is left

**A later write through the stalled node itself** can still be undone, by that excuse. To the node it looks like any other connection's. The first version above caught those that arrived after the stall, at that cost. `TestAWriteThatWaitedInAStallUndoesNoLaterOneOfItsOwnNode` is expected to fail.

An independent test of the fix, by a model, had 8 of 2,904 abandoned writes undo a later one, against 607 of 1,920 before. All 8 of those went through another node, within about 2 ms of the stall's end, and probably were not yet committed when the guard read.

**Two deletes that count nothing.** A stalled `SET k; DEL k` and another client's `DEL k` can both count nothing, though the key was set and is gone. A delete reads and then writes, and the set is dated between those two. No value is wrong: the key ends absent in every order. `TestOneOfTwoDeletesCountsAKeyThatWasSetInAStall` is expected to fail. These were weighed by reasoning, and not built:

| option | verdict |
| --- | --- |
| Let the set beat a delete that found nothing | That delete may be its own client's, after giving up, and would be undone. |
| Refuse the set | Every invalidation in a stall would refuse a sound write, for the sake of a count. |
| Make a delete's count and its write one step | Replicas take writes independently, so a set can fall between them with no stall. It would take agreement on each key. |

An atomic write's third copy is [fixed](a-late-value-that-erased-a-fill.md#so-did-a-third-copy).
