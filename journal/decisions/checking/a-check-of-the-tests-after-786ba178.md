# A check of the tests after 786ba178

- About: an independent check of later changes to tests and promises
- State: current
- Commit: d84fc47a
- Test: `TestManyConnectionsWriteTheSameKeysInAStall`, `TestLargeResponseLeavesABrowserAMarkOnlyIfItMayGoOn`, `TestASessionThatSyncedJustBeforeACutIsServedAtHome`

An independent model, which wrote none of the changes, checked the promises and the tests. Each verdict says whether it comes from reading or from a run. Runs were made at 385455f5, and at 5772d72e for the fixes in between. Each flaw was run once. The reading goes up to e1b3136e.

## The promises

By reading, `guarantees.md` has no sentence that is weaker than at 2ca5181a. The other pages had these.

| page | sentence | verdict |
| --- | --- | --- |
| `deploying.md` | With `evict`, "this budget refuses no write", in place of "no write is refused". | **Weaker.** The old words are back. |
| `transfer.md` | A counter may pass a migration's comparison with too high a count. | A wrong answer, given as behaviour. It is now only a known issue. |
| `transfer.md` | An `EXPIRE` is lost if two regions restore one value. | A loss with no known issue. It has moved there. |
| `commands.md` | `EXEC` may give nil with no conflict. | A new refusal with no known issue. It has moved there. |
| `commands.md` | Kept replies and popped values give `BUSY` on a shard that is not full. | The same. It has a row now, and the page still describes it. |
| `deploying.md` | A new or recovered group waits for a silent region. | The same. It has a row now, and the page still describes it. |
| `transfer.md` | A migration only warns of a missing string if that cache evicts. | `guarantees.md` says that each key agreed, so one of the two is wrong. |
| `guarantees.md`, `transfer.md` | An import halts nothing, a volume's snapshot looks like a reboot, and an export may stop being a snapshot. | Not weaker than the release. They are bugs given as behaviour, and each also has a row. |

## Changes to existing tests

No CI script has changed. Tests that only gained cases are left out.

| test | verdict | from |
| --- | --- | --- |
| `export_is_no_snapshot.py` | **It was deleted, and still shows its bug**, in three runs of three. It rewrites 20,000 values of 300 bytes on idle nodes of 128 MiB. The export now warns. The script is back. | runs |
| `TestManyConnectionsWriteTheSameKeysInAStall` | **Weaker** than at 786ba178, since it repeats until it passes. It is as at 2ca5181a. Why the strict form failed is untraced. | reading |
| `TestLargeResponseLeavesABrowserAMarkOnlyIfItMayGoOn` | **Weaker**, since a fix was taken out. Two cases now demand the mark that is a known issue. They are not marked as expected to fail. | reading |
| A callee's reply beside a second fallback, in `outgoing.test.ts` | **Weaker, with the behaviour.** After a call of 100 ms the fallback had to stay, and now must go. It must still stay after a slow call. | reading |
| `TestALargeCommandWaitsForRoomAndASmallOneDoesNot` | It went with its fix. A script in `test/known` shows the bug. | reading |
| Celery's release after `retry` | It went from an ordinary test to an expected failure, with its fix. It has a row. | reading |
| `mayLoseUnnoticed` | **Wider**, by shards whose loss the operator has accepted. | reading |
| `isLate` | Wider for a decision that meets a later change of TTL, which follows a deliberate change. Narrower for plain calls, messages, reads and second requests. | reading |
| The region of a delayed write, in `delayMixed` | As strict. The constraint moves to the region that takes the write. | reading |
| `namesRetiredRegion`, and evictions with no flood | Stricter. | reading |
| `TestASessionThatSyncedJustBeforeACutIsServedAtHome` | It had 3 rounds in place of 20, and failed without its fix even so. It passes with 20, which it has again. | runs |
| `far_read_just_before_a_cut.py` | It was deleted, and its bug no longer shows. | a run |
| `TestALeaseGivesWayToTheDisk` | All four cases fail without the fix. The expected failure that it replaced still reaches 401% of the memory limit, but that one left out the bound's fixed 200 MiB. | runs |
| `TestAHomeThatLeftARegionOfCopiesNamesItsHalt` | It fails without its fix. With its old set-up the oracle calls the halt needless, so the set-up had to change. | runs |
| `TestKeysWithOneHashAreCrowdedOnlyUntilTheySettle` | It went with the refusal that it demanded. | reading |
| `TestACutOffNodeInvitesNoResendOfWhatHasRun`, and the two exports behind a cut | They follow deliberate changes, and demand more. | reading |
| `turnedAwayTwice`, the backlog's sample, two tests of `ErrResend`, `TestAHedgedReadReportsItsWholeWait`, redis-py's pipelines, Daphne's stream, and the list of skips that CI allows | Stricter. | reading |
| Expected failures that passed either way, the timed scripts among them | Stricter: each must now show its bug. The flood of tokens is heavier than it was. | reading |
| Other expected failures that became ordinary tests | Each demands what it failed to get. | reading |
| The ports of `startSource`, the nodes of `test/membership`, the mutants, the gaps' ends, the format of a history, and the Express login's `settle` | As strict. | reading |

## Fixes that were taken out

These are all from runs. Where a commit could not be reverted, or its test would then not compile, the lines that do its work were switched off; a star marks those.

**Three were missed.**

| fix | what passed without it |
| --- | --- |
| 58163cc9, which frees no value that an export's view has | Its own test, `TestAFrozenViewOutlastsItsValuesDeadlines`. The value had not settled when the freeze began, so nothing could free it. With a TTL of 3 s and a wait of 2.5 s before the freeze, the test fails without the fix and passes with it. It has those now. |
| That commit's two other parts\*: the refusal of a read whose values may have been freed, and a full node that gives a freeze up | Eight tests of freezes and exports. |
| d01d5ced\*, which doubts the miss of a source that has restarted | Sixteen tests of migrations, with the only call of `vouch` removed. Its test calls `vouch` itself, and does fail if that is emptied. |

The last two have since got tests, which fail without those lines: `freeze_test.go` in `replica`, and `TestAComparisonTakesNoMissFromASourceThatRestarted`.

A test fails for each of the rest.

| kind | commits |
| --- | --- |
| Holds and other decisions that were lost | 2289738e\*, 155dc2ef, 3c03456c, ee655d4e, b3770562, 74f31f65, 43bbcc52\*, 57749e86\*, 5772d72e, 3e943140, 664c4747, 03d4b492 |
| Recoveries, copies and restores | 5e16cdad, b31969a4, 2f6d9da3\*, 23281a8a |
| Pipelines, counts and exports | 12cff4ba\*, 3fb5d943\*, 5cd007a5\*, 5bc9ecb8 |
| Go clients | 0049f967\*, d2b7b818, a7c8b11f |
| Python, reverted together | cdcae5f4 with 4df995d8, 59d57d6a, 73c2faac |
| Node.js, reverted together | 29b7cf87, f936cd6d, f9f17c69 |
| Refusals | 418a745f with f837633e\*, ae3bc1ba, 42ef6432, de70ec30, dc8df657, 07171c33\*, 84242f5b\* |
| Bounds | b457f5a7, fbda6710\*, 8490edcc, 91a1a44f, c08aa57f |

`TestDecisionsThatAnExpiredSetHasReplacedStayGoneAfterARestart` passes without 3e943140, which added it, but fails at 51010681. So it does show its bug, which another commit fixed.

Not tried: d2f41e5e, 172a7afc, 638fafdf, fad59356, the commits that tune the wait for a floor, and the fixes after 5772d72e.

## The known issues

This is by reading. These rows under "Wrong answers and losses" have no test that is expected to fail.

| row | note |
| --- | --- |
| A Celery retry is told that it stored a field which is gone. | The row's other half has one. |
| TTLs end early on fast clocks, and a message beats a writer with a slow clock. | Both are beyond any fix. |
| `EXEC` after a client has moved, redis-py's threads, a gRPC handler's header, an `EXPIRE` after two restores, a message's decision in a recovery, and a kill on a file system that proves nothing | Each row says so. |

Five more had none, and now have. The stories of a message or an `EXPIRE` that crosses a decision, and of a decision that was given up, were run and show their bugs. The tests of a plain write that replaces a later one, a script's `ERR` after a write, and a restore that lacks an increment were not run.

Each row that was removed since 51010681 has a fix and a test, but for these.

- Three were [found to be no bugs](../../bugs/decisions/three-leads-that-were-no-bugs.md). One of those, a pipelined `WP.SET` that overtakes a `WP.DO`, still happens, and the manual of 2ca5181a allows it.
- An export that is no snapshot has a narrower row, though its first case still fails.
- Three schedules that were not linearizable are recorded as fixed, and were not replayed for this check.
