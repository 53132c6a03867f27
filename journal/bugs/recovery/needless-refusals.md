# Where each needless refusal stands

- About: where each needless refusal stands
- State: open
- Commit: ff8edf25
- Test: `TestASessionThatReadsAsACutBeginsBesideAnIdleGroupIsServedSomewhere`, `TestASessionThatMadeAFarCallJustBeforeACutIsServedAtHome`, `TestAFarCallerWhoseAnswerOutranTheStreamIsServedAtHome`

The rows are the server's needless refusals and `LOST`s, as they were listed for 2ca5181a. A test that is named as open is expected to fail. Tests are in `internal/lab/sim` unless a folder is given. "Not tried" means that no fix was built.

| row | what | state | open tests |
| --- | --- | --- | --- |
| R1 | A session that moves, syncs or calls far as a cut begins | [Fixed](sessions-that-a-cut-stranded.md) for `WP.SYNC`, and for a first read under load. Tried and failed beside an idle group, and for a far call. | `TestASessionThatReadsAsACutBeginsBesideAnIdleGroupIsServedSomewhere`, `TestASessionThatMadeAFarCallJustBeforeACutIsServedAtHome`, `TestAFarCallerWhoseAnswerOutranTheStreamIsServedAtHome` |
| R2 | The same, for a scope of several regions | [Fixed](sessions-that-a-cut-stranded.md) for far reads, and for a newcomer that reads just after the cut. For a session that returns, an earlier fix [was undone](far-readers-taken-for-visitors.md), and no other was tried. | `TestASessionThatReturnsToAnOutsiderJustAfterACutCanGoBack` |
| R3 | A mark gets `LOST` | [Fixed](a-planned-restart-that-ended-streams.md) for planned restarts that keep the memory, as it was for planned retirements. Not tried after a replay, a loss or a region that is gone. | `TestAMarkOutlastsAReplayOfEveryJournal` |
| R4 | Older sessions get `LOST` after a disaster that took nothing of theirs | Not tried. A token has times and no shards, so each case needs more in the token or on disk. | `openrefusals_test.go`, `open_test.go`, `leftloss_test.go`, `internal/protocol/recovery/manyoutages_test.go` |
| R5 | A group that is down hides a third region's writes | [Fixed](a-gap-that-hid-a-third-region.md) if the group went down first. Not tried if it goes down during the cut. | `TestAGroupThatFailsDuringACutHidesNoThirdRegionsWrites` |
| R6 | Sessions that leave a region with a group down cannot write | Not tried. Such a write could not be shown, and [would be lost](failing-over-from-a-scopes-region.md) with that region. | `TestASessionLeavesARegionThatHasAGroupDown` |
| R7 | Sessions that leave or call a parted scope cannot write | Not tried, for the same reason. For a plain connection, an earlier fix [was undone](reads-that-went-back-on-a-new-connection.md). | `TestASessionLeavesAScopeWhoseRegionsAreParted`, `TestASessionLeavesAScopesRegionJustAfterItsOtherFallsSilent`, `test/faults/stranded_test.go` |
| R8 | A scope's survivor shows no outside writes | Not tried. | `TestAScopesSurvivorThatWasOutShowsAnOutsidersNewWrites` |
| R9 | `LOST` for a scope that is removed after its regions | Not tried. | `TestTheRemovalOfAnAbandonedScopeEndsNoSessionThatNeverTouchedIt` |
| R10 | `LOST` for a scope's keys after an outsider's retirement | Seed 5700078 is traced, and no fix was tried. The unscoped shard on the same nodes had lost the outsider's last times, and no shard takes a write from a session that was there and has one. | `TestAScopeThatWasDownOutlivesAnOutsidersRetirement` |
| R11 | `LOST` for the reader of a forged write | Not tried. | `TestAReaderOfAClaimedTimeOutlivesARestart` |
| R12 | An empty node waits for its only whole peer | Not tried. | None. It took relays, and a link that drops only large packets. |
| R13 | A node that missed two regions' retirement of each other stops | Not tried. | `internal/control/opengone_test.go` |
| R14 | Rare errors around a leap of time, full links or a shrinking region | [Fixed](../writes/errors-around-a-leap.md) for two nodes that have yet to hear of a leap. The rest was not tried. | `opensweeps_test.go`, `internal/protocol/clock/open_test.go` |
| R15 | A plain `SET` in a stall, beside a delete or a change of TTL | Not tried. The other call has answered for the old value, so the `SET` could only follow it, and might undo what its own client did after giving up. | `TestASetThatWaitedInAStallIsNotRefused` |
| R16 | A plain write in a stall that cannot be dated | Not tried again. Dating more of them [lost acknowledged writes](../writes/dated-by-arrival.md). | `stall_test.go`, `test/faults/shortstall_linux_test.go` |
| R22 | A write is refused in seed 42084648 | [Fixed](a-write-that-outran-its-past.md). | |
| R23 | `LOST` in 1 of 100 retirements beside a group that is down | Not traced, and not tried. It may be R10's cause. | None of its own. No seed was kept. |
| R24 | A loss of power halts decisions, though none was lost | Not tried. | `TestDecisionsGoOnAfterALossOfPowerThatTookNone` |
| R25 | A group that is cut from two aggregators holds a far region back | Not tried. To pass it would bring back [a loss](an-aggregator-that-heard-only-itself.md). | `TestAGroupThatIsCutFromAFarRegionAndTwoAggregatorsHoldsNoOtherBack` |
| R26 | Far reads of a parted scope | Not tried. No replica has the past of a session with late times of both regions. | `TestAPartedScopeServesASessionWithLateTimesOfBothItsRegions` |
| R27 | Plain writes are refused in a crowd of TLS handshakes | Not tried. | None. It was 3 of 12,000 writes on real processes, so no test shows it every time. |
