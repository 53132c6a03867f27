# Tests that changed

- About: which tests became looser after cd69611, and whether they had to
- State: current
- Commit: 25200d12
- Test: `TestAPlainReadShowsAVisitorsWriteOnceItsPastHasArrived`, `TestDistantServerIsNotSilent`, `TestCopiesFollowTheLoad`

## The problem

A test that is edited along with the code no longer checks that code independently. So a model that had made none of the changes read the edits to the Go tests, `test/witness` and the oracle between cd69611 and 7cab15d, and the edits to newer tests that were known to loosen them. Most were renames. No fault test's time limit, memory limit or seed had changed. Values became incompressible, so that they take the room that they took before.

## Looser than they needed to be

| test | what had changed | now |
| --- | --- | --- |
| Restores, in the fault suite and the simulator | They took `LOST` for `TRYAGAIN` at any time. It is right only once every node has answered. | `LOST` fails while a node is down or cut off. |
| The fault suite's verdict | It took `MASTERDOWN` for any plain command. | A read that gets it fails. |
| `TestAPlainReadShowsAVisitorsWriteOnceItsPastHasArrived` | A write that now [waits for its past](../speed/waiting-for-arrival.md) got a read's whole time, in place of 20 ms. | 20 ms and one idle heartbeat. |
| `TestDistantServerIsNotSilent` | Its fake was wrong to charge two trips for one write. But the mended one let `WP.WAITS` go free however it was sent. | It is free only in one write with `WP.UNORDERED`. |
| `TestCopiesFollowTheLoad` | Credits became a rate. Its bounds are the same, but it only reads that rate, and no test saw a copy keep to it. | `TestACopyKeepsToItsRate`, which fails if steps are not charged. |

The first draft of that last test sent 8 MB at once. Its entries were unsettled, and a step that had no settled record was charged nothing, as at cd69611.

## Looser because the behaviour changed

| test | change | verdict |
| --- | --- | --- |
| `TestAWriteIsNotTakenAcrossACut` | A healthy hop has 29 ms, or 72 on a node with no replica, where it had 5. | Writes wait for their past. The limits are one idle heartbeat and three, and the refusals are checked as before. |
| `TestHonestWritesAreNotHeld` | The session reads before it writes. | The 5 ms stay. The test above times the first write. |
| The cookie story | A writer's cookie may last 60 s, not 5. | The old bound required [a lost write](../clients/cookies.md#which-cookie). A new story requires the 60 s. |
| A busy region | Each session is retried once, where 500 shared 100 retries. | [Deliberate](../speed/gate-for-busy-machines.md), and the count is now exact. |
| The Go client on a machine of several nodes | The test that it divides keys among them is gone. | So is that behaviour, which [the relay replaced](../speed/one-link-for-a-machine.md). |
| Hedges and deadlines in `node` | The test of a budget for hedges is gone, and a read in a queue has up to 1 s more. | [Deliberate](../speed/hedging-only-round-silence.md). A new case requires that a growing queue gets no hedge at all. |
| `TestNobodyReadsAWriteThatTwoMachinesCanLose` | Its old workload may now end in misses. A lighter one may not. | [Deliberate](../restarts/asking-before-hiding.md#what-times-cannot-tell), and a real cost. Stale values still fail both. |
| Destroyed groups | One that has a disk left needs `waypoint recover`. | [Deliberate](../restarts/asking-before-hiding.md). |
| `TIMEOUT` for `TRYAGAIN` | Many tests take both. | As strict: the fault suite fails any call that gets the wrong one of the two. |
| The oracle | Fills of different values may cancel each other. | [Deliberate](../commands/rows-that-never-go-back.md). It also checks more: rows, and which writes excuse a miss. |
| Schedules with scopes | Far reads get 2 s, and a scope's region that is cut off or lost excuses refusals, `LOST` and misses. No data is destroyed while a scope is founded. | They are new, and the others are judged as before. A loss during founding is untested. |

## As strict as before

`TestASealBehindTheHorizonHangsNoSnapshot` stops other clients, and in return tolerates no violation. The test of metrics uses a bare connection, since the client leaves a slow node, and asserts the same. The gate's limits are the old constants, written out. Stories with `overlookCuts` need a write that nodes now refuse, and keep their assertions.

`scripts/test` runs the simulator under the race detector for 20 schedules only, since that makes it ten times as slow. Those are now the whole check that local reads change nothing.

## A second reading

Another such model read the edits between 0c841c94 and 6d50a7ee, and `leaptoken_test.go`. No fault test's limits, timing or seed had changed.

| looser than it needed to be | now |
| --- | --- |
| The test of a leap took `BADTOKEN` for a good token. | The strict check is back, as an expected failure. [A fix](../../bugs/writes/errors-around-a-leap.md) needs a round to the peers. |
| The expected failure of a proxy that drops trailers was removed as fixed, but its proxy had been changed to pass every header back. | The old proxy still loses the token, and is an expected failure again. |
| Damaged exports were tried only with `--undo-deletes`. | They are tried without it too. |
| The oracle, [which now judges `STALE` by the journals](../../bugs/rows/rows-that-are-gone.md), let a bulk fill's own entry excuse it. After a loss, any fill excused a message's. | The older conditions must hold as well. |
| A write that follows a change of region waits for the floor, and four stories' limits grew by more than that takes. | See below. |

| story | at first | widened to | now |
| --- | --- | --- | --- |
| `TestAWriteIsNotTakenAcrossACut` | 29 ms | 72 | 34 |
| `TestHonestWritesAreNotHeld`, its first write | 5 ms | 72 | 34 |
| `TestAPlainReadShowsAVisitorsWriteOnceItsPastHasArrived` | 44 ms | 92 | 68 |
| `TestAPlainReadShowsAWriteWhosePastOneReplicaHas` | 100 ms | 200 | 134 |

Each first limit now fails in some timing, and each present one passes in 30.

| changed with the behaviour | verdict |
| --- | --- |
| `TestWhatDependsOnAGoneRegionIsNeverShown` requires a refusal, where it required `OK`. | The freeing of such a write is now checked only in the simulator, with `overlookCuts`. |
| Schedules with a parted scope excuse refusals of visitors' writes. | A real cost, and a known issue. They excuse fewer plain reads and fewer losses. |
| `TestAScopeThatMissedAGoneRegionsWriteShowsNoOlderValue` has one more cut. | Without it the scope keeps its values, which a new story requires. |
| The tests of the poll for plain reads are gone. | So is the poll. |
| A transaction whose TTLs do not fit gets `ERR`. | Every key's deadline is checked, where two were. |
| `TestChangesReachOpenConnections` and `TestPeersCheckKeysButNotClocks` | Each now requires a refusal of what it allowed: a password that is gone, and an expired certificate. |
| Node's queued callback was expected to fail for want of its own session. | Its call must now fail. The case that stays open is still expected to fail. |

As strict as before: `TestBlockedDisk`, the shortened stories of a dying region, Python's test of lookups, and `TestTwoMessagesOfOneTimestampAreTwoWrites`, whose messages still get one date.

It then read others' edits up to 9fd12c12. These had lost something:

| test | now |
| --- | --- |
| `TestRepliesOfTheFirstProtobufAPICarryTheToken` gave its message methods that marshal it. | The wrapper that passed the old test broke other programs, and was taken out. Its case is an expected failure: `TestRepliesWithNoRoomForUnknownFieldsCarryTheToken`. |
| The rewritten test of expiries of evicted keys lacked the values that were written or retimed meanwhile. | They pass, as `TestAnExpiryOfAnAbsentKeyLeavesWhatChangedMeanwhile`. |
| Its `PERSIST` now starts from a value with no TTL. | Such an expiry [prolongs no life](../../bugs/storage/an-expiry-of-an-evicted-key.md), and a new case requires that. |
| Node's proxy that drops a trailer now hides the sender's name, as if in another process. | A proxy in the caller's own process is no longer tested. |

The simulator dated a recovery by when a restored group first served. If that group later finds a dependent write, and the operator accepts the loss, the recovery now counts from then. The old date took a rightful `LOST` for needless (seed 113104189 at 4afd8797).
Another model replayed that seed, agreed, and had the change limited to restored disks.

## With the dating of late writes

A model that had not written the change found the old tests wrong for it: they required a refusal where a write now rightly [loses](../../bugs/writes/dated-by-arrival.md). Two fault tests now reach the guard behind an `EXPIRE`, and the simulator's story has both kinds of session. Three replacements had lost strictness, and got it back:

| what was weaker | now |
| --- | --- |
| The simulator excused an expiry that did nothing. | It does not, since no expiry is dated so. |
| The fault test that replaced a script tried again after a wrong value. | A wrong value fails it. |
| The script of a burst of `MSET`s had no successor. | `TestManyConnectionsWriteTheSameKeysInAStall` |

The stories of stalls had been made to begin after 4 s in place of 1, since nothing is dated so for 1.5 s after the clocks agree. They were not wrong: that hid a needless refusal, which is a known issue. Each now plays at both times. Three cases are expected to fail at 1 s, for that refusal alone. The two that read their key back still fail on a wrong value. All behave so in 30 timings.

The tests of a write after a message now connect after the stamp. Another model found them as strict, and that each fails without its fix.

A Python test briefly required a quick error for a broken-off body with a length on a Unix socket. That change let a stale read through and was undone, so the test requires a timeout again.

Another model read the later changes, and found these weaker:

| test | what it had lost | now |
| --- | --- | --- |
| `TestPipelinesInAStallLoseToLaterWrites` | Three cases with a delete or an expiry took any refusal, since those are no longer dated by their arrival. | They are expected to fail for the guard's refusal, and take no other. |
| `TestAnImportLeavesOutTheKeysThatAnEvictingReplicaHas`, in place of a script | A cut stands for the evictions, so it passes if only one replica of a region is asked. | `TestAnImportReplacesNoValueThatOneReplicaHasKept` has real evictions, and fails if one or two are asked. |

## Run without their fixes

These tests had only been seen to pass. A model that had written none of them took each fix out, and each then failed.

| fix | test |
| --- | --- |
| [`roll` deletes a pod that does not run](../../bugs/recovery/a-roll-that-kept-a-broken-pod.md) | `test/kubernetes/run` |
| [A drain names the node that lacks memory](../../bugs/recovery/a-drain-that-blamed-the-dead-node.md) | `TestADeadNodesDrainSaysThatItsSuccessorLacksMemory` |
| [A restart refuses a neighbour's port for clients](../membership/checking-before-a-restart.md) | `TestOnlyAnAddressForClientsMayBeAnothersForClients`. It calls only one function, so `TestRestartChecksTheBinaryAndSettings` has gained the case on real processes. |
| [Backups with `plain-clients`](../../bugs/rows/transfers-with-plain-clients.md), in the tool and in the node | `TestAClusterWithPlainClientsCanBeExported` |
| [An import passes over a crashed holder](../../bugs/rows/an-import-in-a-region-that-evicts.md) | `TestAnImportPassesOverAHolderThatHasCrashed` |
| [No floor is followed past a scope's survivor](../../bugs/recovery/a-floor-that-spread.md) | `TestAnotherOutsiderTakesTheFloorNoFurtherThanTheSurvivor` |
| [A leading token dates no warmed row](../../bugs/rows/rows-read-before-the-pause.md) | Node.js's `warm.test.ts` |

`TestHealingAfterMoreKeysExpiredThanMemoryCouldList`, which runs only with `-long`, wrote more short-lived keys in a minute than [the disk's bound](../../bugs/storage/tombstones-and-the-disk.md) now allows, and failed for `OOM`. It makes as many keys at the same pace, and goes on through refusals. It fails if one comes before the manual's allowance is used, or after two minutes.

Another model read that change, and two more. None is wholly as strict:

| test | what it lost |
| --- | --- |
| That healing | Nothing about the healing. But it takes refusals that 7bc46f7 did not make. |
| `TestAWriteToAnAbandonedScopeIsReportedOnceThatIsRemoved` | An older session that never used the scope could read its keys. Its token cannot be told from one that depends on a destroyed write, so it now gets `LOST`. |
| `test_task_after_a_generators_inner_with_has_its_past_and_a_later_callers` | The caller starts the task, not the generator. A generator's own task no longer has its caller's session too, which broke off streams that used a fork. |

Ten more had [held one session to what another had done](a-story-that-bound-a-stranger.md), and two [needed a quick machine](tests-on-starved-cores.md).

## Since 6069996

A model that had written none of them read the edits to tests between 6069996 and 151176e3. No fault test's time limit or seed had changed.

| what had been lost | now |
| --- | --- |
| `TestABulkFillIsNoNewerThanItsRow` went with the dated fills, and [the bug that it guarded against came back](../commands/tickets-before-rows.md#a-files-row-passed-for-a-new-one). | `TestAFilesRowIsNotGivenToASessionThatFellBack` |
| Two stories that a message never loses in silence took any error, even for every write. | The first write must succeed, and the others may get only `STALE`. |
| The story `oldMessage` lost its limit of 60 s. A test can no longer backdate a stamp, and the server now judges the age. | `TestAMessagesIDLastsAMinute` checks 59 and 61 s in the simulator. |
| Node.js's test of a merge's timeout checks the deadline exactly, but no longer the error. | A second test requires `UNAVAILABLE`. |
| `TestAnExpiredRowOutranksItsKeysOthers` and `TestAnOverlappingWarmReplacesNoRowWithoutARevision` had no successor. | `TestTheHighestRevisionOfAKeyIsImportedOrElseItsFirstRow`. One case has changed: a higher revision after an expired row is now a miss. |
| Nor had the script of two warms with a TTL in between, which showed a miss. | `TestAKeyThatTwoRegionsWarmIsNoMissForATTLGivenInBetween`. The miss is gone. But the second fill may now win with its own TTL, as a read-through call's always could. |

| changed, and left so | verdict |
| --- | --- |
| `FuzzDamage` stops after 2,000 damaged batches of each kind. | It still fails on any panic. It no longer shows that damage without end feeds itself, which needs a peer that lies for ever. |
| The simulator's excuse `namesRetiredRegion` | Right: it asks the operator's map, and excuses only the documented `LOST`. A sync of all regions is not excused. |
| `marksPredateRestart` | It excuses a documented, needless `LOST`; 3 of 60 schedules fail without it. It takes the node's word for the restart, but not in gentle schedules. |
| `backdated` | It excused a hidden write after any recovery with several regions, which was more than the known issue. It has been removed. |
| Tests of trailers, of tokens in gRPC messages, and of guessed sessions | Those mechanisms are gone. Their successors require the write to be read, where many of these took an error. |
| Tests in which a load overruled a `Set` | They use `SetRow`, and new cases require the `Set` to stay. |
| Restores call `endWait`. | The group now waits for an operator. What is read afterwards is checked as before. |
| `TestARefusedAtomicWriteHarmsNoOtherGroup` lets a new session miss for a while. | Nothing promises it the write at once. A wrong value still fails, on every node. |
| `TestOnRealServers` repeats cases that were refused. | Only for `TIMEOUT`, `TRYAGAIN` or silence. A dropped token must give stale reads behind a cut. |

It then read the replacements that came after 151176e3:

| test | verdict |
| --- | --- |
| Conformance stories are told up to four times, if a fallback, a refusal or too many loads spoils them. | Weaker. A fault of those kinds passes unless it shows in every telling, and so does a wrong value in a telling that also fell back. Each repeat is logged. |
| The crowd in `TestLoadsOnRealServers` tries again with a new key. | Weaker in the same way, for the count of loads. A wrong row fails at once. |
| `TestNoOldPriceComesFromTheDatabase` waits for watermarks in place of 1 s. | It no longer times convergence, which the fault suite does. It is stricter about the standby's row. |
| The tests of expiries of evicted values | Such an expiry is now a delete. They still require that it spares later and racing writes, in either order of arrival. |

`TestSessionsThatCrossACutSpareLocalOnes` was replaced later. It makes its old measurement in twelve clusters, and [judges them together](a-ratio-of-two-tails.md). That is weaker for a slowdown in only one or two of them, or beside rising steal.

### The test for each cause

The rows are those of the survey of wrong answers at 6069996. Go's names lack their `Test`, and quoted ones are conformance stories or Node.js tests. A limit's test shows what holds.

| row | what went wrong | test |
| --- | --- | --- |
| K1 | acting before a stream ends | `AStreamsReaderSeesWhatItsSenderHadDone` |
| K2 | browsers' streams | "a streamed page arrives whole…", `EachEndOfAWebSocketSeesTheOthersWrites` |
| K3, K4 | gRPC's later requests, and its codecs | `EachMessageOfAnyCodecBringsItsSendersWrites` |
| K5 | a broken stream looked whole | `test_stream_that_is_broken_off_has_no_orderly_end_in_http_1_0` |
| K6 | proxies dropped trailers | `AStreamsWritesComeBackThroughEveryLayer` |
| K7 | a proxy forwarded an old header | `AStreamsReaderSeesWhatItsSenderHadDone` |
| K8, limit | FastAPI's late dependencies | `test_dependency_comes_back_beside_background_tasks_only_if_it_ends_first` |
| K9, limit | no token returns | `OnlySyncShowsTheWritesOfACalleeWhoseAnswerWasLost` |
| K10 | Node.js's pools | "a callback from a shared … reads and writes in its own request's session" |
| K11 | Python's generators | `test_generator_may_not_enter_a_session` |
| K12 | nested chords | `test_error_handler_of_a_branch_that_ends_in_a_chord_sees_every_write` |
| K13, K14, limits | abandoned plain writes | `AnAbandonedWriteLandsEverywhereOrNowhere`, `PipelinesInAStallLoseToLaterWrites` |
| K15, limit | resent ones | `AResentWriteIsANewOneUnlessItHasAnID` |
| K16 | two deletes counted nothing | `OneOfTwoDeletesCountsAKeyThatWasSetInAStall` |
| K17; K19, limit | a load replaced a `Set` | `ARacingLoadReplacesAHintAndNoValue` |
| K18 | so it did after a fallback | `ASessionThatFellBackStillReadsAValue` |
| K20 | a lagging standby | "a standby is used only if it reports a short lag" |
| K21 | a bulk fill undid a delete | `AFilesRowThroughARestartedNodeLosesToADeleteOverAMinuteBehind`, "warming loses to a delete on a slow clock" |
| K22 | its copy undid an expiry | `ASecondCopyOfABulkFillUndoesNoExpiry` |
| K23 | imports revived keys | `AnEmptiedClusterTakesAFileOnlyWithOverwrite` |
| K24, limit | an `EXPIRE` before an import | `AFilesRowIsTakenAfterAnExpiryOfItsAbsentKey`; for exports, `AnExportWaitsForEveryWriteBeforeItsStart` |
| K25, limit | near-equal IDs | `AWriteThatAFillHasSteppedOverEndsThatFill` |
| K26 | the fakes' old rows | `ARacingLoadReplacesASetRowAndNoSet`, and its twins in Node.js and Python |
| K27, limit | a late extension | `ALateExtensionRevivesAnExpiredKeyButNoDeletedOne` |
| K28 | an expiry missed evicted values | `AnExpiryReachesWhatWasEvictedOnceNothingEvicts` |
| K29 | Django's logout | `test_logout_outlives_a_save_from_a_region_that_had_not_heard_of_it` |
| K30, K31, F3 | messages beat later writes | `AMessageLiesBetweenItsSendersWritesWhateverTheirClocks`, `AMessagesIDNeedsThisClustersStamp` |
| K32, limit | a group loses power | `ALossOfPowerToAWholeGroupTakesOnlyUnsyncedWritesAndTellsTheirSessions` |
| K33 | old disks, with the third away | `TwoOldDisksShowNoReplacedValueWhileTheThirdIsAway` |
| K34, limit | old disks that nobody can tell | `TwoOldDisksThatNobodyCanTellShowAReplacedValueUnlessDeclared` |
| K35 | a second group | `RestoredFoundersStartNoSecondGroup`, `RestoredFoundersAreNotToldToFound` |
| K36 | a recovery hid writes | `ALossBehindACutHidesNoWriteWithAnOldID` |
| K37, limit | a retirement empties a scope | `AScopeThatWasOutWhenItsOtherRegionWasLostAwaitsTheOperator` |
| K38 | it emptied a shard | `ReplicasThatCatchUpFromACompactedLogLoseNoValue`, `DisksThatAreLostInTurnAsARegionDiesLoseNoValue` |
| K39 | both sides retired each other | `AScopeOutlivesRetirementsOnBothSidesOfACut` |
| K40 | an abandoned scope's miss | `AReaderOfADependentIsToldOfAnAbandonedScopesWrite` |
| K41 | copied files of 4eca8de | `ALossOfPowerUnderTheFirstReleaseShowsNoReplacedValue` |
| K42 | a slow clock | `ASlightlySlowClockShortensNoReboot` |
| K43, limit | fast clocks | `WallClocksThatAreAllFastOnlyEndTTLsEarly` |
| K44 | benchmarks overlapped | `RunsThatShareFaresMayOverlap` |
| F1 | the largest transaction | `TheLargestTransactionIsKeptAfterAStall` |
| F2 | leaked turns | `AtomicWritesThatYieldInAStallGiveTheirTurnsBack` |
| F4 | messages out of order | `MessagesKeepTheirOrderWhileTheirTokenLeadsTheClock` |
| F5 | `LOST` after an upgrade | `TheLastReadersOfTheFirstReleaseOutliveTheUpgrade` |
| F6 | a resent write erased a fill | `ACopyOfADeletedSetErasesNoLaterFill` |
| F7 | a full source evicted | `AFullSourceKeepsItsKeys` |
| F8 | a deaf replica as the source | `ADoubtfulSourceIsReported` |
| F9 | streamed requests | "a streamed request covers its late calls" |
| F10 | a worker's ended session | `test_worker_that_outlives_its_session_has_none` |
| F11 | a key was never cached | `RacingFillsEndWithARowCached` |
| F12 | a closed log | `ANodeOutlivesItsTerminalAndTheReaderOfItsLogs` |
| F13 | a printed password | `NoErrorShowsAPassword` |

### Deliberate flaws

Twenty-two flaws were put in, one at a time, and each failed a test. The other rows' tests were read or matched by name, and not tried so.

| for | flaws |
| --- | --- |
| K1, K17, K19, K23, K28, K30 | A pin writes nothing. Every write is a hint, or none is. No shard counts as forgetful. Only a node that evicts has holes. A stamp leads its token. |
| K33, K37, K44, F2, F12 | No group awaits witnesses. Every loss counts as accepted. No run overlaps. A write takes a second turn. Signals are not ignored. |
| Exports | Reads take no token. Peers answer for a node's own replicas. |
| Pipelines | One timeout is too many. No write counts as late, or every one on a busy connection does. ioredis gets `CLUSTERDOWN`. |
| Links | Crossed hellos are both taken. A paused peer takes the standby connection. |
| Others | A span has no wait. Status names no stalling node. `--drop-token` drops nothing. |

`TestALostHistoryStaysLostAfterASecondRestoreBehindACut` passes without the wait for witnesses, so it does not test that.

### Under stalls

These ran under `scripts/stalled`, on two cores, or three at a time on three. A count under 20 is where we stopped.

| test | passed |
| --- | --- |
| `TestCrossedDialsSettleOnOneConnection`, `TestPausedPeerKeepsItsConnection`, which now make their own sweeps | 20 of 20 each |
| `TestAPlainWriteBehindSlowReadsUndoesNoLaterOne`, bounded by a count of reads; `TestAPromptWriteOnABusyConnectionIsNotTakenForALateOne`, which is given its times | 20 of 20 each |
| `TestSpansShowTheWaitForAToken`, `TestStutteringNodeIsNamed` | 20 of 20 each |
| `TestDeadShardFailsOnlyItsOwnCommands`, unchanged | 20 of 20 |
| `TestIORedisUndoesNoLaterWrite` | 20 of 20 |
| Python's tests of failed attempts, of a missing trace, of a first server's stand-in, of a merge's timeout and of a refused pipeline | 20 of 20 |
| Five new tests of exports and imports | 20 of 20 each |
| The story `loadIsShared`, with every client | 20 of 20 |
| `pageIsShared`, `pageOfRows`, `writeRacesLoad` and `slowLoader`, with every client | 10 of 10; two tellings were repeated |
| `TestLoadsOnRealServers`, `TestNoOldPriceComesFromTheDatabase` | 13 of 13 each |
| `TestOnRealServers` | 12 of 12 |
| `TestRestartInTurn`, whose 5 s for a call no longer count the machine's stalls | 7 of 7 |

Our first `TestIORedisUndoesNoLaterWrite` waited until the node knew that it was cut off, and hung in 1 of 11 runs. A node that stalls every second never knows that, since it blames itself for the silence. The story now goes on either way. It still gives ioredis real timeouts of 50 and 250 ms. The other conformance stories and the Node.js tests are not in these counts.

We did not find the `TRYAGAIN` that once lasted 5 s in a Python test. We paused one node of three 239 times, 128 of them under stalls, and sent a plain read to another. One read was refused once, and none took over 0.4 s.

## With decisions and kept memory

A model that had written none of them read the listed replacements from 151176e3 to 76a0a3c8, and every change to the fault suite after d0589b96. No fault test's limit, workload or seed had changed. A verdict is from reading, unless it names a flaw.

### The cost of a cut to local sessions

`TestSessionsThatCrossACutSpareLocalOnes` now [judges twelve cuts together](a-ratio-of-two-tails.md). Each cut is the old test, so one run gives twelve old verdicts. Our flaw made a node sleep while it refused crossing reads. On three cores, the p99 before a cut was 25 to 150 ms.

| the node sleeps | old test fails | the mean of twelve |
| --- | --- | --- |
| 300 ms | 12 of 12 | 3.40, and fails |
| 300 ms, in clusters drawn at random | 7 of 12 | 2.43, and fails |
| 40 ms | 4 of 12 | 1.56, and passes |
| 40 ms, in clusters drawn at random | 2 of 12 | 1.28, and passes |

The mean alone passed a factor of eight in four cuts. A count of doubled cuts was then added, which we read but did not run. **The test is still weaker** for a flaw in one or two cuts, or beside rising steal. On the shared connection, noise can add to that count but not take from it, so it may still fail for nothing.

### A change to the emulated link

8d63aa22 spared packets that overflowed a queue only because the emulator had paused. We compared it with an exact queue, on 300 random traces for each length of pause. It hid real overflows too, and was taken out.

| longest pause | real overflows with no drop: before, after | false overflows: before, after |
| --- | --- | --- |
| 5 ms | 14, 14 of 99 | 10, 8 |
| 15 ms | 14, 18 of 86 | 63, 29 |
| 40 ms | 1, 13 of 88 | 190, 43 |

### Mended

| what was weak | now |
| --- | --- |
| `pageOfRows` cleared a bit of its token in order to fall back, and nothing required that a page is refused after a `Set`. | It requires that, and fails if only pages fall back. `pageFallsBack` has its old last steps. |
| `racingDecisions` was told again if any buyer was refused, even if two others held the seat. | It judges the answers first. |
| A freed fill could take another row from its twin's change of TTL, and neither the store's tests nor 400 schedules noticed that flaw. | `TestAFreedFillTakesNoOtherRowFromItsTwinsChangeOfTTL` fails for it. |
| Half of the simulator's crashes had become planned restarts. | Restarts come on top. 320 schedules had 1,011 crashes, and 224 restarts that kept the memory. |
| The oracle let a change of TTL reach any fill that began before it ended. | It goes by the miss's cut. A flaw that lets a change reach every fill fails 3 of 320 schedules. |
| The simulator excused `OOM` for a cached absence. | That is right, since one takes room. A new story requires that an uncached one is not refused. |
| Random scripts avoided negative zero. | They no longer do. |

### Still weaker

[Some have been mended since](#put-back).

| test | what it lets pass |
| --- | --- |
| Stories that are told up to four times | A needless fallback, refusal or load that shows in half of all tellings fails one run in 16. So does a miss or a primary's row in a telling that fell back. Any other wrong value fails at once. [Mended since](#after-an-audit-of-ci). |
| The two tests of the join's law | In 29 of 10,000 seeds they ignore the value, for [a row that no record has](../storage/a-ttl-change-beside-a-fill.md). Both fail if a freed fill never takes its row back. |
| The end of a simulated restore | Convergence is timed up to 3 s later, while a node says that it doubts its disks. That is the node's own word. |
| `TestRandomPipelinesMatchValkeys` | Its nodes have no race detector, and no connection outlasts one story. |
| The tests of crafted keys | They rightly no longer require a refusal. But a step of a scan has no bound among such keys, and the store's test no longer requires that a key which was taken can be written again while its crowd is unsettled. |
| redis-py and drained nodes | Each key may fail for 60 s. Only a client that never recovers fails the test. |
| The test of a broken stream in HTTP/1.0 | It no longer requires the bytes before the break. It is stricter about the end. |
| `TestADeletedKeyIsReadWhileAnotherRegionsGroupIsDown` | It was removed with the code that it was meant for, though it still passed. |

### As strict as before

- `TestThousandsConnectToANewProcess` turns off only its own process's collector. We tried no flaw, since it fails on three cores without one.
- Tests that expected a fallback past a mark or a `Set`, a loss beside a dying region, an erased fill or a wrong length of a Node.js response now require the right outcome.
- Tests that `INCR` and its kin are refused use commands that still are. Django's and the fakes' tests follow suit.
- The dead loader, the slow loaders, Django's old session, the fake's greeting, the read rule's helpers and the tests of copies keep their assertions.
- The simulator excuses a loss on a shard only after the operator has accepted it, and otherwise requires that nothing is given up.

## After an audit of CI

A model read CI at 2ca5181a for tests that fail without a flaw, or pass with one. Another made the changes below, and gave each a deliberate flaw. A third then [found four stories weaker](#an-independent-check-of-the-changes-since-2ca5181a) than before. They were mended, and **it has not checked those mends.** No fault test's limit, workload or seed has changed, but for the twelve cuts.

### Tests that failed without a flaw

| test | now | the flaw that fails it |
| --- | --- | --- |
| `TestSessionsThatCrossACutSpareLocalOnes` | One cluster. No local session may be refused or read a wrong value, and reads on their own connection have 100 ms. | A node sleeps for 120 ms in one read of 2,000. |
| Its ratio | `TestSessionsThatCrossACutDelayNoLocalOnes` requires the factor of two [in virtual time](a-ratio-of-two-tails.md#in-virtual-time). | See there. |
| `TestOneReadCannotFillMemory` | Its set-up writes have IDs, and a read that gets `CLUSTERDOWN` goes again. Every `GET` must in the end give the whole value; all could be refused before. | Not tried. |
| `TestSlowHandlerHoldsTheSenderBack` | It runs over pipes on synctest's clock. The handler blocks for 30 s, and the session must outlast that. The old one also blocked new connections; we could not make it fail. | The sender ignores its credit. |
| `TestANodeOutlivesItsTerminalAndTheReaderOfItsLogs` | Its node once died of the signal, 0.14 s into the test. We infer that a stranger's process had the port, so it also waits for a file in its directory. | Not tried. |
| `TestABatchForADeadGroupIsRefusedWithoutTheNode` | Its set-up stuck in 10 of 10 runs at once. Each batch followed the last one's refusal, and so was the next trial. A second connection now sends during a trial, and 80 of 80 pass. Its assertions are the same. | Not tried. |

### Conformance stories

No story is told twice. The 47 that were passed 376 of 376 times under `scripts/stalled`. The flaws are in the Go client.

| story | now | the flaw that fails it |
| --- | --- | --- |
| Those of rows | Their clients reach servers through relays that send a command again after `TRYAGAIN`, so a stall causes no fallback. Any fallback that a story did not cause fails it. | Not tried. |
| `loadIsShared`, `pageIsShared`, `slowLoader` | A relay keeps the lease for its first holder. There must be one load, where three passed, besides those of callers that fell back. Under half may: Python's threads did in 1 of about 30 runs, when the relay was silent to others. `TestALeaseLastsForAsLongAsItIsRenewed` checks the server's part in virtual time, and fails if it ignores `RENEW`. The server itself must make a caller wait, and renewals must come within a term. A first relay took one command at a time from all connections, and a page's calls then fell back in 2 of 7 runs in Python's threads. | No lease is asked for. The server gives one to all. Renewals are 600 ms apart. A slow load's TTL is not stretched. |
| `slowClock`, `slowLink`, `verySlowLoader`, `mergeBeforeAFallback`, `racingDecisions` | Their assertions are errors again. | The first two: a slow reading is trusted; copies have no ration, and large values no patience. |
| `refusalBesideACopy` | One try, where it had twenty. `TRYAGAIN` passes only after the client's 500 ms, and if the first copy's answer took over 250. | The client does not wait, or drops that answer. |
| `lateAnswer` | It counts the copies of the first 400 ms, which a stall can only lower. | Copies do not back off. |
| `turnedAwayTwice`, `refusals` | They count the tries on one connection, since a stall's copies take others. A final refusal may have one. | A third try. `OOM` is retried. |
| `callGoesAbroad` | Half of a local session's reads may go abroad, as before, but of 24 in 2.4 s, each pair after a crossing. From a second after its crossing, the other session is compared with new ones. | Any session follows a trail. Reads keep to it for 2 s. |

A relay also passes `+WAITED` on with the reply that follows it. It had taken that line for the reply.

### Checks that judged nothing

| test | now | the flaw that fails it |
| --- | --- | --- |
| `TestThousandsConnectToANewProcess` | It requires the value. | Every read misses. |
| `beside` | The other client's read may not be refused. `TestLargeRepliesAreCountedBeforeTheyAreBuilt` sends a refused large read again, until all twenty are answered. | The small read gets an error. |
| `TestHealingAfterEveryKeyWasOverwritten` | Its reads are also held to 100 ms. | One read in ten sleeps for 160 ms. |
| `served`, and the witness's `checkCalls` | A stall excuses only its own length of a late read. | A doctored record, in each. |
| `TestABusyNodeDoesNotTakeItselfForPaused` | Refusals in a stall count against the 1%. | Not tried. |
| `converges` | It times the reply that agrees. | Not tried. |
| `TestFillLosesToWritesThatItsMissDidNotSee`, `TestLargeReadsAreAnswered` | Their waits for a write to show have 1 s each, so the first is now a timed test. | Not tried. |
| `TestDeletesOutliveACutThatIsLongerThanTheirTombstones` | It is new, and cuts for 75 s in CI. | A replica purges by its own clock. |
| `TestALargeCrowdOnAWipedNodeIsAnsweredInTime`, `TestAFirewallThatResetsDelaysNoBacklog` | They are held to their limits, with `-long`. Their bugs did not show in two runs each: the worst were 93 ms and 0.95 s. | Not tried. |
| `TestRepeatedCutsDelayNoBacklog` | It fails if its bug does not show. | Not tried. |
| The witness's test | It requires every promise without a time limit to be checked and kept, aborted decisions and barriers too. | Not tried on a cluster. |
| The witness | It judges the size of shoppers' tokens, and the times and refusals of their ordinary reads. A pause excuses no lost mark. `one-machine.sh` needs a third of its moves to succeed. | Doctored records, but for the moves. |
| `test/known` | Each script must fail, and pass with `CONTROL=1`. The far read's script cuts up to ten times. | The flood's script, whose bug did not show. |
| `test/report` | In CI, a skip fails unless its reason is listed. | `TestOnlyAListedSkipPassesInCI` |

### Still weaker, or idle

[Most have been mended since](#put-back).

| test | what it lets pass |
| --- | --- |
| Three scripts of `test/known` | Their verdicts are times, so without `TIMED=1` either will do, as at 2ca5181a. The flood's does not show its bug here: a read took 8 to 21 ms, on one core or six. |
| The stories of rows | They never run with the default of 300 ms before a fallback, nor with a real map of the region. |
| The crowds among them | A needless fallback by under half of the callers. `TestLoadsOnRealServers` still tries again with a new key. |
| `slowServer`, `syncBeforeARow`, `wantReadsAt`, and the fault tests of short stalls | They still repeat a step until it goes right. |
| `TestARefusedAtomicWriteHarmsNoOtherGroup` | New sessions may miss for 60 s. |
| `TestRegionRestoredFromBackup`, torn | It heals first, since the group waits for that. So its young session no longer reads behind the cut. |
| The canary | It shares the load's process. A silent write is never judged, nor are the reads of a long link's backlog. |
| The witness | It does not judge refused decisions, since its record lacks the moves of a home. |
| The simulator | `mayLoseUnnoticed` excuses every shard, 2% of histories may go unjudged, and no fixed seed has both scopes and decisions. |
| `turnedAwayTwice`, `refusals` | Retries on other connections go uncounted. |
| `TestNoFileSystemIsBelievedAfterItWasMountedAgain`, `TestAStreamOfAClientWhoseRegionWasRetiredCoversALaterWrite` | They may skip in CI, if their set-up misses. |
| The steady relays | They hide a server's needless `TRYAGAIN` from the stories of rows. |
| The other rows of [Still weaker](#still-weaker) | They are unchanged. |

## An independent check of the changes since 2ca5181a

An independent model, which wrote none of them, read every change to an existing test, oracle, rig or CI script from 2ca5181a to 6d372654. Where it had a doubt, it laid a flaw over the code. Each flaw was run once, and those of clients only in Go. It did not review new test files, but for the successors named here.

### Weaker

| test | change | verdict |
| --- | --- | --- |
| `refusalBesideACopy` | One try, and `TRYAGAIN` passes after 500 ms. | **Weaker.** Flaw: the client drops the first copy's answer, and gives up after 500 ms. The old story fails; the new one and `./client` pass. **Mended since**, and that flaw fails it. |
| `callGoesAbroad` | Half of 24 reads in 2.4 s may go abroad. | **Weaker.** Flaw: reads keep to a detour for 2 s, in place of 1. The old story fails; the new one and `./client` pass. **Mended since**, and that flaw fails it. |
| `slowLoader`, `loadIsShared`, `pageIsShared` | A relay keeps the lease, and one load is required. | Stricter on clients, **weaker** on servers. Flaw: a replica ignores `RENEW`. The old `slowLoader` fails and the new passes, but the simulator catches it. Flaw: the parser of `RENEW` names the wrong loader. The two slow stories, `internal/server` and `test/goclient` all pass. **`TestALeaseLastsForAsLongAsItIsRenewed` was added since**, and fails for the first; the second was not tried. The crowds now bear some fallbacks. |
| `pageIsShared` | 8 keys, where it had 50. | **Weaker, and needlessly.** With the mended relay, 50 keys passed 120 of 120 times under the race detector, in Go and both Pythons. **It has 50 again.** |
| `judgeRefusedErrand`, `BADID` | Allowed for a write with an old ID. | **Was weaker, and is mended** in 54f7555d: it also held for calls with no ID. Flaw: `BADID` for a quarter of the plain writes of mixed keys. It failed at seed 280 before, passed 1,500 seeds with the change, and fails at seed 38 with the mend. The rest follows a documented change, but asks for no decision. Flaw: any result refuses an old ID. 250 schedules pass; `TestDecisionsThatAmendAValueRefuseNoRetry` fails. |
| `judgeRefusedErrand`, `STALE` | Allowed for any message's write. | New calls, loosely judged. Flaw: all such writes of mixed keys get `STALE`. 250 schedules passed. Since a19eb0d5 one must succeed (by reading), but no refusal needs a cause. |
| `awaitsRollCall` | One refusal may last until 5 s after healing, where it had 1 s. | **Weaker, narrowly, with a reason**; by reading. It takes a session that used a lost region, and one text. The 4 s come on top of the 1 s. A verdict is still required. |
| `mayNeedLostShard` | `LOST` for a key whose atomic write has its record on a lost shard. | Follows a documented loss, but is **wider than its reason**; by reading. It holds for any atomic write of the run, and not only an open one. |
| `TestSessionsThatCrossACutSpareLocalOnes` and its successor; `TestAFlawInSomeCutsIsToldFromNoise` is gone | The ratio is in virtual time. Real processes have 100 ms, and values are checked. | Stricter on waits, by reading. **Blind to processor time**, as its journal says. Flaw: each refusal spins for 200,000 rounds. Both pass; `TestCallsThatWaitInVainDelayNoOthers` fails, and passes without it. |
| The three timed scripts of `test/known` | Skipped without `TIMED=1`. | **Weaker:** CI no longer notices if they cannot run. Run by hand, the streams' showed its bug (203 ms), and the flood's did not (9 ms). So no test shows that bug. The third was not run. |
| The stories of rows (`patiently`) | Told once, through relays that resend after `TRYAGAIN`. | Stricter on clients. **Weaker** on a server's needless refusals, which the relay hides. By reading. |
| `turnedAwayTwice` | Counts the tries on one connection. | Slightly **weaker:** retries on other connections go uncounted. By reading. |

### The rest

| test | change | verdict |
| --- | --- | --- |
| `Linearize` | A change of TTL may apply to what decisions made of its value. Messages are ordered. | Follows a documented change. Three flaws fail it: a change applies to any result (seed 356), or past a decision's own deadline (356); no crossing is mended (116). Stories catch each too. |
| `uncovered` | A miss covers its token's cut. | As strict for this flaw: every later fill takes a twin's change of TTL. It fails at seed 147, before and after. |
| `writeBlind`, `judgeMixed`, `sendErrand`, `TestSchedulesWithDecisions` | More writes are certain, ordered or dated. Messages must occur. | Stricter, by reading. |
| `resumeDecisions`, `cmd/mutants` | Follow the code; seven new mutants. | As strict, by reading. The mutants were not run. |
| `TestAMarkOfARetiredRegionIsLostOnlyIfThatIsGone`, `TestDecisionsOfATTLLeaveARowARow` | A planned retirement gives the value. `Written` replaces `Found`. | Follow documented changes, by reading. |
| The witness: shoppers' reads, and the excuse for a first read of a scope that is cut off | Newly judged. | Stricter, by reading. The excuse is the one that ordinary far reads have. A shopper with any past is taken to have been everywhere, so a cut excuses most of its refusals. |
| The witness: stalls, lost marks, `requireRightAnswers`, `one-machine.sh`, doctored records | Less is excused, and more required. | Stricter, by reading. |
| The witness's workload | 3% of steps go from leases to seats amid writes. | As strict, by reading. |
| `test/known`'s runner | Each script must fail, and its control pass. | Stricter, by reading. |
| `far_read_just_before_a_cut.py` | Up to ten cuts. Only one text counts as a refusal. The control rests 2 s, and cuts once. | Stricter than a script that could not fail, by reading. The control has a tenth of the tries, and overlooks other errors. |
| `restore_needs_more_memory.py` | Deleted. | Follows a fix, by reading. Its successor was not read. |
| `served`, `converges`, `beside`, `outlastInTime`, `awaitSeen` | A stall excuses less, and waits are timed. | Stricter, by reading. |
| `TestFillLosesToWritesThatItsMissDidNotSee`, `TestLargeReadsAreAnswered`, `TestLargeRepliesAreCountedBeforeTheyAreBuilt`, `TestThousandsConnectToANewProcess`, `TestHealingAfterEveryKeyWasOverwritten`, `TestABusyNodeDoesNotTakeItselfForPaused` | More is judged. | Stricter, by reading. |
| The three long tests of known issues in `test/faults` | Two are held to their limits, and one must show its bug. | Stricter, by reading. |
| `stolenShare` | One running probe. | As strict, by reading. |
| `.ci/run`, `.ci/checks`, `scripts/test` | A new order; `test/membership` in two parts. | As strict, by reading: no check or package is dropped. |
| `test/report` | An unlisted skip fails. | Stricter, by reading. |
| Stories that lost `despiteStalls`; `racingDecisions`, `slowClock`, `slowLink`, `verySlowLoader`, `mergeBeforeAFallback`, `refusals`; `want` | Told once, and their assertions are errors. | Stricter, by reading. |
| `lateAnswer`, `deleteBehindACut`, `pageOfRows`, `impatientCaller`, the relay's `WAITED` | Copies of 400 ms are counted; one read bypasses the steady relay; fallbacks are counted at the end; moved. | As strict, by reading. |
| `TestOneReadCannotFillMemory` | Refused reads go again, and all must be answered. | Stricter on its subject, by reading. It now bears `CLUSTERDOWN` from a healthy node. |
| `TestSlowHandlerHoldsTheSenderBack`, `TestABatchForADeadGroupIsRefusedWithoutTheNode`, `startSource` | Virtual time; other set-ups. | As strict, by reading. |
| `TestTransportJoinsAStoredIncomingHeader`, `test_message_still_carries_the_token_if_nothing_can_stamp_it`, the endless lines of Node.js and Python | New exact answers; 3 MiB. | Follow deliberate changes, by reading. |
| `mvcc/hint_test.go`, `server/dump_test.go`, `importrows_test.go`, `transferdecided_test.go`, `migrateraces_test.go` | New exact answers. | Follow deliberate changes, by reading. |
| `transfer_test.go`, `restoreraces_test.go`, `membership/homes_test.go`, `TestAMinuteOfFillsStaysBelowTheNextWrite`, `TestEveryPartOfAHistoryIsStored`, `TestBadHomesAreRefused`, `runaways`, Node.js's logins | Cases added. | Stricter, by reading. |
| `TestRestartChecksTheBinaryAndSettings` | Another text for a changed zone, and one more case. | As strict, by reading. It no longer reaches `checkIdentity`'s test of the zone. |
| `test/upgrade` | Four archives, with rules for their hints. | As strict for the old archives, by reading. |
| `homes_test.go` of `topology` and `wire`, `decider/group_test.go`, `jsonrows/dispute_test.go`, `control/cluster_test.go` | Ported. | As strict, by reading. |
| Every other changed file of tests | Only new tests. | Stricter, by reading. |

## After that check

[Another model has checked these](#a-check-of-6d372654-to-dfa2cb89).

| test | change |
| --- | --- |
| `TestDecisionsThatDeleteOutlastAMessage` | Its `GETDEL` now takes a value. It had required that an empty one beat a message, which [erased workers' answers](../../bugs/decisions/a-results-date.md). That case is now the expected failure `TestAMessageLosesToADecidedDeleteOfAnAbsentKey`. |
| `TestSchedulesWithDecisions` | It counts only the messages' writes that are acknowledged, which is stricter. |
| `awaitsRollCall`, `mayNeedLostShard` | Both are taken out again, since each excused more than the old oracle. |
| The three timed scripts of `test/known` | CI runs them again, and requires a verdict. |

## A check of 6d372654 to dfa2cb89

A model that had written none of them read every change to a test, and laid a flaw over dfa2cb89 for each. A flaw was run once, and those of clients only in Go.

| test | the flaw | verdict |
| --- | --- | --- |
| `refusalBesideACopy` | The client drops the first copy's answer, and gives up after 500 ms. | Fails. As strict. |
| `callGoesAbroad` | Reads keep to a detour for 2 s. | Fails. As strict. |
| `TestALeaseLastsForAsLongAsItIsRenewed` | The parser of `RENEW` names the wrong loader. | Fails. |
| `TestANodeOutlivesItsTerminalAndTheReaderOfItsLogs` | `SIGHUP` is not ignored. | Fails. As strict. |
| `TestDecisionsThatDeleteOutlastAMessage` | A decided delete gets no date. | Fails. It follows a deliberate change. |
| The new tests of a poll with `GETDEL`, a paused node's backlog, a group that began empty and a migration's flag | Each one's fix is taken out. | Each fails. |
| `TestNoWriteOvertakesALargeReadThatIsRefusedHalfWay` | Its fix is taken out. | Fails. But it passes if only `replyWithValues` lacks the fix, so a large `GET` or `MGET` is untested. |
| The crowds' fallbacks, the scripts that took either verdict, and a second skip in CI | None. | **Weaker**, and mended below. |
| `pageIsShared`'s 50 keys, and the two excuses that left the oracle | None. | Stricter, by reading. |
| Five new expected failures | None. | By reading, each fails for the reason that it gives. |

It also took five earlier fixes out.

| fix | its test |
| --- | --- |
| Queued scripts count as held. | `TestAQueuedScriptCountsAsHeld` fails. |
| Scripts share no Lua table. | `TestRunsShareNoTable` fails if one machine is kept. |
| A refused `WATCH` | `TestARefusedWatchStopsOneTransaction` fails without any one of the fix's three parts. |
| The matcher of patterns | `TestPatternsMatchAsPathsDo` **passed** with the old matcher. The new `TestTheCostliestPatternTakesAboutItsWork` fails: 8 s of processor time, for a charge of 22 ms. |
| Parallel calls may date one bypass differently. | The test in `token` fails. But the server's tests of pins **passed** if `WP.PIN` left a new fallback undated. The new `TestAPinIsRefusedForASecondFallbackLongAfterItsHeaders` fails for either. |

## Put back

The same model made these changes. A second model read those of the simulator, the stories, the fault suite and the test of mounts, and ran no flaw. It found each as strict as at dfa2cb89 or stricter, but for the new allowance for evictions. No fault test's limit, workload or seed has changed.

### The simulator

Each flaw here passes the oracle of dfa2cb89, on the same seeds.

| check | now | the flaw that fails it |
| --- | --- | --- |
| `uncovered`, and a change of TTL in `Linearize` | Both are as at 2ca5181a. So the first can again [blame a right answer](../../bugs/recovery/seeds-after-decisions.md#the-oracles-three), as it did once in a long sweep. | None needed. |
| `BADID` for an old ID | It is no longer excused at a sound node. | None needed. |
| A message's `STALE` | Some journal must have a later write or decision of one of its keys. | Any result refuses a quarter of messages. |
| `mayLoseUnnoticed` | It takes a loss of the key's shard in one of its homes, or an accepted loss of that shard. What was answered before is still linearized. A first version left out accepted losses, and blamed seed 22289. | After a loss, other shards decide a resent call again. |
| Revisions | They are forgotten by age, and not for a whole run. | With a short grace, no fill is refused for its revision. |
| `readThrough` | Its refusals are judged, but for a visitor's `TRYAGAIN`. | A quarter of read-through calls are refused. |
| Histories that are too hard | None may be, where 2% could. The search is twenty times as long. | Not tried. |
| `TestSchedulesOfRareKinds` | It adds 60 schedules with both scopes and decisions, 30 restores, 100 gentle ones, and 100 in which visitors wait. | Not tried. |
| Evictions with no flood | [They are allowed](../../bugs/recovery/seeds-after-decisions.md#a-sweep-of-a19eb0d5) once decisions have filled a node. This alone allows more than before. | |

### The rest

| test | now | the flaw that fails it |
| --- | --- | --- |
| The crowds among the stories | One load, and no fallback. A client falls back at once only if all its servers have just been silent, so it gets sixteen addresses. | One waiting caller in five falls back. |
| The steady relays | They count what they hide. A story fails if all four clients met a refusal in it, which is the chance that four tellings had at 2ca5181a. | Half of all fills get `TRYAGAIN`. |
| `turnedAwayTwice` | It counts on every connection again, with the old limit. The four worst reads count as three tries at most. | A third try on a new connection. |
| `finalRefusals` | It is new. One of twenty writes must be sent only once, on all connections together. | `OOM` is retried on a new connection. |
| `syncBeforeARow` | One try. | A session with a mark falls back. |
| `TestSessionsThatCrossACutSpareLocalOnes` | A cut may not double the node's processor time for a call. It goes from 15 to 10 µs. A first version compared the totals, and came to 1.65 on busy cores. | Each refusal spins for 200,000 rounds: 236 µs. |
| Three tests of short stalls | A try that was in time decides, unless a node or the machine has stood still in the last 2 s. | Tried only on a fourth; see below. |
| `TestARefusedAtomicWriteHarmsNoOtherGroup` | New sessions get 1 s, not 60, so it is a timed test. | Not tried. |
| The three timed scripts of `test/known` | Each must show its bug, on two cores. A flood goes on until a read is late, for 30 s at most. The flood of tokens sends larger reads, and the values that expire get their deadline by a leap of the clocks. | Their controls pass, and so would fail as scripts. |
| `TestNoFileSystemIsBelievedAfterItWasMountedAgain` | It has a mount namespace of its own, and cannot skip in CI. | Not tried. |
| `TestAStreamOfAClientWhoseRegionWasRetiredCoversALaterWrite` | Its set-up cannot miss. Its bug had been fixed, which only made it skip. It is now an ordinary test. | Not tried. |
| `TestRandomPipelinesMatchValkeys` | A connection lasts until a command on it times out. | Not tried. |
| redis-py and drained nodes | Only ten calls may fail to reach a node. | Not tried. |
| `TestADeletedKeyIsReadWhileAnotherRegionsGroupIsDown` | It is back, unchanged. | Not tried. |

The changed stories passed six runs with every client under `scripts/stalled`, and the changed fault tests six runs beside other work.

`TestManyConnectionsWriteTheSameKeysInAStall` was given the same rule, and then failed if one plain `MSET` in 150 was refused. But on starved cores it also failed one run in five with no flaw, where the other three passed five of five. With a narrower rule, one run had no try that was both in time and unrefused for a minute. We did not trace that, and the test is as it was.

We also had the test of a broken stream in HTTP/1.0 wait for the bytes before the break. It hung, and the change was dropped untraced.

### What is left

| test | what it lets pass |
| --- | --- |
| The steady relays | A needless `TRYAGAIN` that only some clients meet. The stories of rows never have the default of 300 ms. |
| `turnedAwayTwice` | Any number of tries on other connections, by four reads of forty. |
| `slowServer`, `wantReadsAt`, the crowd of `TestLoadsOnRealServers`, and four tests of short stalls | They repeat a step until it goes right. |
| The timed scripts | A stall of the machine passes for their bug. CI skips their controls. |
| `acceptShardsOf`, `marksPredateRestart`, `awaitRoll` | They take the node's word. |
| Schedules with scopes | They have no retirement amid an outage. |
| The join's law, crafted keys, HTTP/1.0, the canary, a long link's backlog and the witness's refused decisions | As above. |

## A check of the fixes after dfa2cb89

The same model read the changes that others made to existing tests, up to 786ba178. Verdicts are from reading, unless they name a run. It did not review new tests.

| test | change | verdict |
| --- | --- | --- |
| `judgeRefusedErrand` | A sound node may [ask for a late write again](../../bugs/recovery/blind-writes-against-decisions.md), if some journal has a later write of its key. | **Weaker, with the behaviour.** Without it, 10 of 285 outages fail for an ordinary retry. It now excuses only a node's first request, and 1,767 outages pass. |
| `TestDecisionsOutlastAWriteWhoseClientHadGivenUp`, `TestDecisionsThatAmendAValueOutlastAWriteFromAPause` | `TRYAGAIN` in place of `BADID`. | They follow that change. At first they took any `TRYAGAIN`, and now require that request. |
| `beginBlind`, `orderMessages`, `Linearize` | Every acknowledged write is certain, a move of a home excuses no message, and deletes are ordered. | Stricter. A quarter of mixed keys now get the new calls in place of the old blind writes. |
| `TestDecisionsStayReplacedIfAMessageHasReplacedTheirSuccessor` | The counter exists before the delete. | Follows a deliberate change. |
| Six expected failures of `openorder_test.go` | Five are ordinary tests. The late commit is still expected to fail, with a `SET`, and its `DEL` must pass. | Stricter. |
| `TestAKeyThatALeadingTokenSawExpireStaysGone` | Its successor requires that the key is not seen to expire early. | Stricter. |
| Two stories of an aggregator behind a cut | They require the values, where they required a wait for the operator. | Stricter. The second now writes after the cut, and reads only the sound group's key. |
| `TestEveryNodeShowsAPlainDecisionThatItsRegionHasAnswered`, `TestHaltsAndReceiptsFollowAKey`, `TestAKeyThatTwoRegionsWarmIsNoMissForATTLGivenInBetween`, `TestNoMarkIsDroppedWhenRegionsAreAddedBehindACut`, `TestRetirementMovesNoHomeIntoAHalt`, `TestRestartChecksTheBinaryAndSettings`, `test_servers.py` | More cases, or exact answers. | Stricter. |
| `TestAGroupIsLeftOutOnlyOnceNoAggregatorHearsIt`, `TestNoMarkIsDroppedWhenRegionsMeet`, `TestOnlyAnOrdinaryWriteComesBetweenAResultAndAMessage`, `TestEveryPartOfAHistoryIsStored` | Ported. | As strict. |
| Three tests in `replica` | Their set-up also sets `Forgot`. | As strict. A new case requires the opposite without it. |
| `test/upgrade` | A fifth archive, which has no disputed write. | As strict for the others. |
| Celery's retry | An answered decision is made anew, and one in doubt is not. | It replaces an expected failure, and follows a deliberate choice. |
| Expected failures of the Go, Node.js and Python clients | Ordinary tests or stories take their places. A large response's is now one in many parts. | Stricter. |
| Django's `cache` fixture, and the racing constants | Their clients fall back after 60 s. | The same assertions, but no longer with the default on a real cluster. |
| `TestNoReaderSeesPartOfADeleteOfSeveralKeys` | It is expected to fail. | Its fix was taken out again. The test came with that fix. |
| `deleteMixed` | A decision creates the key just afterwards. | Stricter. |
| Three scripts of `test/known` | Removed as fixed. | Their successors were not run without the fixes. |

## Changes after 786ba178

[An independent model has checked these](a-check-of-the-tests-after-786ba178.md), and lists four that this table lacks or gives wrongly.

| test | change | why |
| --- | --- | --- |
| `startSource` in `internal/transfer` | Its ports come from a block that the test has claimed. | In a full run, the kernel gave two tests the same free port, and both failed. |
| The added nodes of `test/membership` | They end with the test's process. | Some outlived a run that had timed out. They joined later clusters on the same ports, which then never became ready. |
| `TestACutOffNodeInvitesNoResendOfWhatHasRun` | It adds an `UNWATCH`, and a repeat on another connection. | Two clients never left the node. |
| `TestAMigrationCopiesAgainWhatLostAnEntryOnItsWay`, and the test of a large response with a length | They are expected to fail. | Their fixes were taken out again. |
| The Express login whose `maxAge` is raised past 30 days | It lets the fake settle before its 29 days pass. | The extension is now made outside the browser's session. |
| `TestDecisionsOutlastAnEarlierDeleteWhoseIDLeadsTheClock` | It is expected to fail. | Its fix was taken out again. |
`TestCrashesDuringACheckpointAddNothingToTheDisk` was an expected failure, and is now an ordinary test with the same bound.
`TestALeaseGivesWayToTheDisk` replaces `TestTombstonesThatALeaseKeepsCountAgainstTheDisk`, which demanded `OOM` as the way to keep the disk's bound. It demands the bound itself, and no refusal. It also replaces the expected failure `TestDeletesOfAbsentKeysUnderALeaseKeepWithinTheDisk`, which left out the bound's fixed 200 MiB and had a grace of one second: the new one has the documented bound and the real minute.

`TestAMarkOutlastsARestartOfAllNodesTogether` and `TestAGroupThatIsDownHidesNoThirdRegionsWrites` were expected failures, and are ordinary tests. The first now also reads, in two regions, with several spacings of the stops. Three unit tests name a gap's end by its region, with the same values.

## Changes after 51010681

[The same model](a-check-of-the-tests-after-786ba178.md) has checked these too. No fault test's limit, workload or seed has changed.

| test | change | why, or the flaw that fails it |
| --- | --- | --- |
| The tests of long links | A sample of the backlog was only compared between nodes. Each of its keys must now also have a value that was written to it. | One of the backlog's writes in a hundred is stored as a delete. |
| Expected failures in `wire`, `control`, `relay`, `expectToPassBound`, the blocked disk, Python and Node.js | Each now fails if its bug does not show. | They passed either way. |
| The oracle: a delayed write of a mixed key | It counts in the first region, where it is delivered, and not in its caller's. So plain calls there must follow it, and those elsewhere need not. | Seed 310002679 of 51010681 was blamed wrongly. |
| The oracle: evictions with no flood | They are no longer allowed, as at 2ca5181a. | The allowance covered every key for the rest of a run. One schedule in 24,000 can again be blamed. |
| The oracle: a request for a resend | It is allowed only for a call with its client's own ID, and for a blind write only after a decision. For a decision that writes, a later decided change of TTL now counts too. | It was allowed for plain calls and messages. **It is still more than 2ca5181a allowed.** |
| The oracle: `LOST` for a retired region's mark | It is excused only while some region is gone. | Stricter. |
| `TestACutOffNodeInvitesNoResendOfWhatHasRun` | A repeated lone command must get `ASK`, and the hang-up follows `ASKING`. go-redis's `WATCH` must get `CLUSTERDOWN`. | A hang-up on a lone command could hit a pipeline. |
| `TestAnExportFromBehindACutHasWhatItsRegionShows`, `TestAnExportReadsTheRegionOfItsNode` | They give `--partial`. The first also demands a failure without it. | An export now fails behind a cut. |
| `TestAWriteBelowAnOverruledMessageIsNotLost` | The counter has a value first, which the set follows. It is still expected to fail. | An order of the calls explained the old story's outcome. |
| `TestAHomeThatLeftARegionOfCopiesNamesItsHalt` | It restores its copies as the oracle's restores do, and also demands a decision after `home resume`. | Its bug is fixed. |
| `far_read_just_before_a_cut.py` | `TestASessionThatMadeAFarReadJustBeforeACutWritesAtHome` replaces it, with a scope of two regions in place of three. | The script now passes. One of the story's three timings fails without the fix. |
| `TestTombstonesThatALeaseKeepsCountAgainstTheDisk`, `TestDeletesOfAbsentKeysUnderALeaseKeepWithinTheDisk` | `TestALeaseGivesWayToTheDisk` replaces both. | The fill now fails, in place of other writes. The second's bound left out the documented 200 MiB. |
| `TestKeysWithOneHashAreCrowdedOnlyUntilTheySettle` | It went with the refusal that it demanded. `TestUnsettledCraftedKeysShutOutNoOther` demands that a lookup walks one key's entries. | Its bug is fixed. |
| `test_task_cannot_release_a_hold_that_its_retry_will_be_told_of` | An expected failure takes its place. | Its fix was taken out again. The test came with that fix. |
| `turnedAwayTwice` | Each excused copy needs 2 ms of its read's time. | Stricter, but **four reads of forty still have that excuse.** |
| `slowServer`, `wantReadsAt`, and four tests of short stalls | Unchanged. | **They still repeat a step.** |
| `TestRedisPyPipelinesLeaveANodeAndCountOnce`, `TestAHedgedReadReportsItsWholeWait`, `TestAnExportHasTheValuesThatOnlyOneReplicaHasKept`, `TestARestoreNamesTheRowsThatDecisionsCameAheadOf`, and Daphne's broken stream | More cases or assertions. | Stricter. |
| Expected failures whose bugs are fixed | They are ordinary tests: two of migrations, the count of writes on disk, a page of crafted keys, crashes in a checkpoint, a leading delete, a delayed decision, seven of needless refusals, Echo's error handler, and a callee's fallback. | |
| `TestAnExportSaysWhenReplicasHaveNoRoomForItsVersions` | The export that only warns gives `--allow-torn`. A third, with no flag, must have every key and fail. No second model has read this. | Stricter. The default has changed. |
| `export_is_no_snapshot.py` | It rewrites its keys twice. It is still expected to fail. | Once is now close to the room that a freeze has, and it must show the bug in every run. |
| `TestARestoreNamesARowThatAnIncrementHasEqualled`, `TestARestoreNamesTheRowsThatDecisionsCameAheadOf` | The first was an expected failure, and is an ordinary test. The second demands that a `SET NX` which equals its row is named. The lists of commands in `room_test.go` and `test/access` have `WP.COPIED`. No second model has read this. | Stricter. The second had demanded the bug. |
| `TestAWriteThatAFillHasSteppedOverEndsThatFill`, and the expected failure beside it | The write is made in another region, behind a cut. No second model has read this or the next three. | A replica that has the fill now refuses it, which a new story demands. |
| The oracle: a far write that commits after its ID has lapsed | That one refusal is allowed, if the call took an ID's whole life. A final delete must then succeed in its key's region. | [A false alarm](../../bugs/decisions/three-leads-that-were-no-bugs.md). **It allows more than before.** |
| Four expected failures of decisions | They are ordinary tests. That of a crossed `EXPIRE` has six ways to disturb the home, and demands the exact deadline. | [Their bugs are fixed](../../bugs/decisions/five-ways-to-lose-a-decision.md). |
| The mutants `runGivenUp`, `noHalt`, `noCrossings` and `forgetCrossings` | They name today's code. | The last two had matched nothing. |
| `TestLargeResponseLeavesABrowserAMarkOnlyIfItMayGoOn` | Its two cases with a length are expected failures. No second model has read this. | They had demanded the bug. |
| `TestDecisionsWaitForTheirOwnClientToRead` | Its client falls behind with `ECHO`s before it sends its calls. Its assertions are the same. | Its set-up [needed a fast machine](../../bugs/decisions/a-slow-readers-decisions.md#on-a-slow-machine). Without its fix 287 calls or more are refused, where 194 were. |
| `test_retry_believes_no_hold_that_its_task_releases_after_sending_it` | It is an ordinary test. | Its bug is fixed. |
| `test_stream_that_is_broken_off_has_no_orderly_end_in_http_1_0` | Two more cases. | Stricter. |

## A check of e1b3136e to 92192ddb

A model that had written none of these changes read them all.

| change | verdict |
| --- | --- |
| `test_unseen_logout_on_a_slow_clock_outlasts_a_long_session` | **It was deleted by mistake**, with the tests of a fix that was taken out. Its bug still shows, and it is back. |
| `test_callables_result_is_stored_after_a_counter_has_ended` | It is expected to fail again, since its fix was taken out. It has a known issue. `test_increment_brings_back_no_callables_result_that_was_deleted` came and went with that fix. |
| `TestLargeResponseLeavesABrowserAMarkOnlyIfItMayGoOn` | As strict. Every case still checks its body, and each expected failure must show its mark. |
| `test/faults/large_test.go` | It has not changed since e1b3136e. By reading, it is stricter than at 2ca5181a. |
| The sentence on migrations in `guarantees.md` | Its exception for "a plain string" could be read to cover a counter, which 2ca5181a promised to compare. By reading, the code excepts no decided value. The sentence names counters and collections again. No test has the warning for an evicted string. |

## Put back after 92192ddb

The same model made these changes, and no other has checked them. The flaws of `mayLoseUnnoticed` and `turnedAwayTwice` were also run against the old checks, and passed.

| check | now | the flaw that fails it |
| --- | --- | --- |
| The oracle's `isLate` | A decision excuses another's resend only if it was sent later, and was 100 ms quicker on its way. Before, any later one did, even the call's own. 1,167 outages pass. | A decision that has been made is asked for again: 5 of 273 outages fail, where 1 of 1,167 did. |
| `mayLoseUnnoticed` | An accepted loss excuses a shard only once that has dropped its values and said so, and only after a region was lost. 151 such retirements pass. With no excuse six fail, for a loss that `guarantees.md` describes. | A shard drops its values, and its status does not say so: 3 of 151 fail. |
| `outgoing.test.ts` | A fallback must be kept after a call of 5,001 ms, where only 70 s was tried. `fetch` is tried again. | It is kept only after 45 s, which is more than servers allow for. |
| `turnedAwayTwice` | Three more rounds of forty reads follow. One of the four must meet the limit of 2ca5181a with no excuse. In 60 rounds under `scripts/stalled`, every read was sent just twice. | One read in ten is sent eight more times, on other connections. |
| `TestACrowdMakesOneLoadInEachRegion` | It is new. It has the crowd of `TestLoadsOnRealServers` in virtual time, with one try and exactly two loads. | One waiting caller in a hundred gets a lease. |
| `TestASessionThatTakesRowsBetweenRegionsIsNeverRefused` | It is new. In virtual time, a Go client has its defaults and no steady relay. | One fill gets `TRYAGAIN`. |

For the last two, `startVirtual` gives every node a server. `scriptRounds` now calls `converse`, and acts as before.

We also tried to fail every needless request for a resend, and not only those in an outage of one node. It blamed 7 of 6,200 schedules. In the six traces that we read, a rival call seemed to be on its way and in no journal yet, so the rule was dropped.

### What stays weaker

| check | what it lets pass | why it stays |
| --- | --- | --- |
| The steady relays | A `TRYAGAIN` that ends by itself, and that only some clients meet, if the new story does not reach it. | A stall gives the same refusal. Telling them apart takes a second telling or a verdict by real time. |
| The oracle's `isLate` | One request from each node, which 2ca5181a never made. Outages have too few slow calls to test the 100 ms. | [No node can do without it](../../bugs/decisions/late-and-early-writes-beside-decisions.md#why-each-node-asks-once). |
| `outgoing.test.ts` | A second fallback is dropped after a call of under 5 s. | That is [deliberate](../../bugs/recovery/a-fallback-with-the-same-text.md). |
| `slowServer`, `wantReadsAt`, the crowd on real servers, and four tests of short stalls | They repeat a step, as at 2ca5181a. | A stall rightly changes their outcomes. |

## A check of d92ef16f and d0ff92db

A model that had written neither change read both.

| test | change | verdict |
| --- | --- | --- |
| `TestACheckpointThatLeavesOutWhatItHadWrittenLacksNothing` | Its last lines moved into `expectKeysAfterACrashOfAll`. | As strict, by reading. The helper has the same crash, wait and read of every key, and gets the same numbers. |
| `TestDecisionsWaitForTheirOwnClientToRead` | Its client falls behind with `ECHO`s, and not with its calls' own replies. | As strict in two trials. It has the same 400 calls, threshold, 3 s and assertions. If a client's unread replies do not make its decisions wait, the old test fails with 193 refusals, and the new with 287. If a connection's decisions may exceed its share of the budget, both pass. |

## A check of 92192ddb to 8780055e

A model that had written none of these changes read them all. Those that are not below only add cases or move code.

| change | verdict |
| --- | --- |
| The oracle: a far write whose ID lapses | **Weaker, and now narrower.** It was excused at any distance, so a write that was needlessly slow could pass. Two round trips from its region must now be enough to outlast an ID. Five of the seven old seeds still reach that, and pass. Within it, a needless delay goes unseen. No other model has read this. |
| The oracle's `isLate` and `mayLoseUnnoticed`, `turnedAwayTwice` and `outgoing.test.ts` | Stricter, by reading. Each keeps its old condition and adds one, or more cases. |
| The two tests of exports, and the two of restores | Stricter. `export_is_no_snapshot.py` writes twice as much, so it no longer tries the 6 MB that its known issue names. |
| `TestAWriteThatAFillHasSteppedOverEndsThatFill`, and the expected failure beside it | As strict, with `TestAWriteThatAFillHasSteppedOverIsRefused`, which has the old case of one region. |
| Four expected failures of decisions | Each ordinary test has its old story, but that of the crossed `EXPIRE`, which demands the deadline and no longer waits for it. The cases that stay open have new expected failures. |
| `startVirtual` can sever its links, the decider's test member has `HiddenBelow`, and `waysToDisturbTheHome` is shared | Their old users act as before. |
| `TestDecisionsOfAMessageOutlastADeleteFromAfterItsStamp`, and a refusal in `TestAStreamWithNoConnectionBeginsAtOnce` | They came and went with fixes that were taken out. Each has an expected failure and a known issue. |

The new and changed tests that use real time or real processes ran 5 to 50 times each under `scripts/stalled`, and none failed. Of those that changed only through a shared helper, only the next was run. The last few to be written ran 4 to 10 times without it. In 48 rounds of `turnedAwayTwice` on stalled cores, every round had exactly 80 sends, where 100 are allowed.

### A cut that a stalled node does not report

`TestClusterClientsLeaveANodeThatIsCutOff` failed both its runs under `scripts/stalled`, and its one run there at 92192ddb. The node that was cut off still said `cluster_state:ok`, and in the first two some clients still failed after 40 s. With no stalls it passed three runs of three, without the clients of Node.js. The cause was not traced, and the test is unchanged.

### Fixes that were taken out

We laid 33 flaws over the protocol's fixes, one at a time, and 27 failed a test. The others passed the simulator's tests of decisions, halts and messages. Its other tests were not tried.

| flaw | now |
| --- | --- |
| A copy of a replica leaves out a missed change of TTL. | `TestACopyTakesOverAMissedChangeOfTTLAndJournalsIt` fails. |
| A message's write below a lifted result gets `BADID`. | `TestAMessageHearsOfALaterDecisionAfterAStartFromCopies` fails. It also showed [an open bug](../../bugs/decisions/decisions-after-a-start-from-copies.md#a-message-that-is-not-told). |
| A result that changes nothing does not keep clear of the strays' versions. | **No test.** |
| A home mends while a loss hides values. | **No test.** |
| `HiddenBelow` leaves out a loss that may yet be withdrawn. | **No test.** |
| An atomic delete goes by its first mark even in the key's home. | **No test.** That rule is older than these fixes. |

## Links that can be severed

`startVirtual` in `internal/server` gained `sever`, for [a node with no peers](../../bugs/rows/an-import-that-crashed-nodes.md). It does nothing unless a test calls it, and no existing test does.

## Medians of too few reads

`TestLargeReadsHoldUpNoSmallOne` failed in CI for Python's threads, on a quiet machine: 45.9 ms beside large reads, against 20.5 alone. Six more runs gave ratios of 0.67 to 1.5.

The test was wrong. A thread's read is mostly random waits for the interpreter. In 800 reads of each kind, both had quartiles of 10, 26 and 58 ms. Medians of 40 such reads, drawn at random, differ over twofold in 3% of draws. With 200 that happened in none of 20,000. So the test now waits for 200, with the same load and limit, and the same patience for each 40.

An independent model found it as strict. By its draws, a slowdown of 2.5 times now fails 96% of runs, where it failed 78%. With large reads on the small ones' connection, it failed for Go and for asyncio. No flaw was tried for threads, whose longer run could dilute a delay that comes only at its start.

## The excuse for a lapsed far write is gone

The oracle's allowance of 88584a1d and 1650fb17 is taken out, since it could hide a needless delay. So [that false alarm](../../bugs/decisions/three-leads-that-were-no-bugs.md) is back: 18 of 45,000 new schedules with scopes had it at 92192ddb. The sweeps of 3ada8fd6 and 8780055e ran with the allowance, and would have had more failures without it.

## A check of the changes since a58caa59

An independent model read every change to an existing test, to the oracle and to `test/witness`. Those that are not below only add cases, follow a rename, or give a prefix the home that it now needs. No limit, load or seed of `test/faults` changed.

| change | verdict |
| --- | --- |
| The oracle takes a pooled write's winner in its place (82bc4a33) | As strict as the promise. The winner must be higher, secure, logged during the call, and within the loser's token with its dependencies. An ordinary write that is answered too early still fails at the third seed. **But the rule is seldom reached:** 7 times in 600 schedules. Answering losers at the commit, before the third replica or the disk, passed those and every story of pools. `TestPoolsAcknowledgeNoLoserBeforeItsWinnerIsSecure` now fails for it. |
| `forgetAnnouncements`, with `-homes` | **A new excuse,** for a known issue: a plain read may miss a far homed write after two starts. It is wider than that issue, since the two machines need only share a region, and not a group. Without it, 2 of 3,000 schedules fail. One was read, and has a whole region's crash. It hid [a stale read](../../bugs/recovery/an-announcement-that-a-restart-forgot.md), and has been taken out. |
| A miss covers its cut, and not its token's recent writes (d047e32f) | Looser, and right by reading: a read folds only its own keys' writes. It bears only on a change of TTL beside two fills. |
| A read on a starved machine may be late | A new excuse for a new fault, with the limit that rounds already had. |
| Decisions must see blind writes of every region, and counted deletes must have found a value | Stricter. An atomic write across homes and a decision on a free key may be refused, each only if the keys have been so. |
| The simulator's `WP.EACH` | Each key is judged as a lone read, as the manual says. It takes 30% of the reads of several keys, so fewer snapshots are judged. |
| About fifty stories run with `crossing` | Their assertions are the same, but in a state that no user can reach any more. They guard overruling, and say nothing of homes. |
| Six expected failures of decisions | Five became ordinary tests with homes, one under another name. `TestAWriteBelowAnOverruledMessageIsNotLost` was deleted while its known issue stayed, and is back. |
| `TestAHoldOutlastsADeleteThoughAnEarlierHomeHasStartedFromCopies` and `TestARestoreNamesARowThatADecisionInAnotherRegionMissed` | Their races across a cut are refused now. The second no longer has a cut. |
| `TestAScopesOtherRegionFinishesNoWriteThatIsFinished` | Looser only for another region's entries that a peer passes on, which are no second write. |
| `test/witness` | A decision that is told to run `home set` is retried, for as long as any refusal, and even after the home was given. A note's write is homed, so a refusal of it is no longer judged. Holds now also follow another region's set and delete. Only the shoppers' keys are homed, so **no ordinary session of it writes a homed key.** |
| The suites of Python and Node.js | They run with every key homed. So **they no longer try those clients on free keys,** which are the default. [One such run](../../measurements/breaking-the-short-paths-and-homes.md) of Python's found a change that the changelog lacked. |
| `test/upgrade` | Stricter: it has a58caa59 too, and gives homes only to the prefixes that it goes on deciding. The five tests of old journals that left `wal`, `wire` and `node` have successors in `upgrade` and `wal`, which we matched only by name. |
| Tests of reading another process's store | Gone with that code. |
| The Go client's test of rounds | It reads many keys of the same two slots, since two hot keys now take another route. Its limits are the same. |
| Echo's and gRPC's three expected failures | Ordinary tests now. The first is met by a refusal. |
| A copy in bulk beside a disk that is slow anyway; doubts in vain | Both tests are new, and changed with their rules. |
| `test/upgrade` checks its nodes side by side | As strict. Each node gets the same checks, and the first still decides before the others read. |

That reading goes up to 024c417e. One change to an existing test was its own: `TestAWriteBehindAMarkFailsOnlyInAnotherRegion` keeps its assertions, and also demands a pin. No other model has read that.

## A check of the changes since 1ffc78c8

An independent model read every change to an existing test, to the simulator and to `test/witness`. Those that are not below only add cases, or follow a rename or a new text of an error. No existing limit, load or seed of `test/faults` changed.

| change | verdict |
| --- | --- |
| The stories of damaged tokens and forged cookies asked less of Node.js and Python (d34f3f3a) | **Weaker, and restored,** with [the checksum](../clients/an-opaque-token.md#the-checksum-stays). They also have damaged `w-` parts now. |
| Two expected failures of late decisions became tests with deadlines | The new tests are right. But copies without a deadline still have both known issues, so **the old ones are back** beside them. |
| `TestAFarPipelineThatWasGivenUpUndoesNoLaterWrite` took unlike commands | Needed, since like ones no longer wait. It now runs its first pipeline too. |
| `TestACrowdIsNotMovedOntoAServerWithAQueue` is gone (49737b29) | **The rule was reversed on purpose.** That story, with its 5% limit, now demands the opposite. The crowd must stay only with a server that is an eighth slower, and may lend out 10% of its calls there. |
| `TestHedgesBeyondTheBudgetWaitLongerOnABusyNode` is gone | So is the node's budget. Its successor fixes exact times too. It has no case of a group that is down. |
| The script of a lock that arrives ahead of its data is gone | Fixed. The simulator's locks cover it, and on real processes the batons of `test/witness`. |
| A write whose TTL ends during retries, in Go and Node.js | As strict: the same words with `LATE`, in place of a delete. |
| Copies of a write are compared without their deadlines | Right, since those must differ. The ID and token are still compared. |
| The story of a fallback gives its token a label | **It follows a narrower feature:** Node.js and Python no longer fall back with an earlier client's token. The changelog says so. |
| The simulator gives up emptied groups in runs with a value in each region | The allowance that scopes had, for the same reason. It now reaches a third of the runs with decisions, where those are reckless. |
| The simulator's last resend of an append has no deadline | Right: it must be answered from its receipt. |
| `test/witness` retries `TIMEOUT` for plain decisions, and sets no time limit on a read after a baton | Both concern only its new calls. Ordinary additions fell from 45 to 38% of the shoppers' steps. |
| The control tests' whole time rose from 10 to 20 virtual minutes | Looser only for a wait that has no limit of its own, since `settle` and `eventually` keep theirs. One new story sleeps for 12. |
| `django_incr.py` | Stricter: it runs django-redis itself. |
| The random commands on one key leave out `RENAME`, `RENAMENX` and `HOLDALL` | They are new, and take several keys. |
| A read that waits for a late peer's reports tells of at most 88 ms (0ad03db5, 472b58c7) | **No rule changed, but one was blinded.** The simulator fails a busy node's read whose `TokenWait` is over 100 ms. Seeds 133 and 152 failed so, and the fix capped what is reported, not the wait. That is a wait for consistency, so the manual now names it as an exception to the limit. The rule on the whole call still holds, with its 300 ms for queues, and so does the one for a node with processors to spare. Nothing in random schedules checks that the peer was really late. [The wait and the cap are since undone](../protocol/the-floor-trails-a-late-group.md), and three stricter stories replace the one that expected them. |

That reading goes up to 5dddf2f1. Its own changes to tests restore or add cases, and no other model has read them.

Two tests failed by chance afterwards, and their causes were mended with no second reader. The scripted server of Python's `test_waits.py` now answers `TIME` with a time, since the client rightly hung up on `OK`. The control tests on fake time found a goroutine that waited for ever on a Raft group that had ended; the product no longer starts it.

## A check of the changes since bebc17bb

An independent model read every change to an existing test, to the simulator and to `test/witness`, up to ca1c861b. Those that are not below only add cases, or follow a rename or a new text of an error. No existing seed or time limit changed, and the oracle has no new excuse.

| change | verdict |
| --- | --- |
| Reads end at 100 ms again (b86700ac) | **The promise is back.** The longer wait and the cap on an answered read's `TokenWait` are gone. A refused read still reports at most 88 ms, as at a58caa59. |
| Three stories replace `TestABusyNodeWaitsForAStarvedReplicasReportsButNotForAPausedOnes` | **Stricter in time, but narrower.** Two fail if the floor does not trail, and one if a held read may outlast its deadline. None has a busy node whose reads must all be answered at the first try, or refused in time beside a paused replica. The old story has both, and is back as `TestABusyNodeAnswersBesideAStarvedReplicaAndRefusesInTimeBesideAPausedOne`. |
| `TestVouchesOutliveTheDisksOfBothPeers` (e1a36288) | Stricter: the write must survive a loss of power too. It fails if the end of the log is not kept. The new story of `sync = "always"` fails without its rule. |
| `TestARestoreUndoesNoDeleteThatIsOnItsWay` and `TestANewClusterTakesExportsOfAnyAgeThoughItEvictsAndIsCut` (b79e607b) | **Narrower, with the product.** An import can no longer begin in a cut, so both begin it first, and count its first row. The other assertions are the same. But their deletes now follow the import's start, so rows that were dated by that start would pass. We tried the old order by hand: the import waited for the healing, and undid no delete or set. |
| `TestARestoreNamesARowThatAnIncrementHasEqualled` resumes decisions | As strict. Its next decision needs that. |
| The script of a hold after an imported backup is gone | Fixed. Two ordinary tests and the simulator's operator demand the halt. The operator allows a refusal only between an import and `home resume`. |
| `TestHomesCountNoValueThatStays` | Stricter: the delete may not be refused. |
| The simulator's stories of images wait for the loading | As strict, by reading: they look at the step in which it ends. |
| A watcher's read counts the regions that there were when it got its token | Right, by reading: the token cannot have a later region's time. Copies beside eviction are judged now too. |
| Ledgers in pages | As strict. They skip `awaitValue`, but `lastOfPages` demands the same agreement of every node. |
| `TestRebuildsThatAreInterruptedLeaveWholeImages` | As strict. It damages half of the images in place of one, and needs a warning for each that the start has kept, and for at least one. |
| `WP.EXPORT` in the test of room for replies has a string | As strict: `WP.PART` has the hash. |
| rueidis's `DoCache` must succeed, where it had to fail | It follows the new feature. |
| The trial of rueidislock, which is new | It is repeated after any node's refusal, with no limit but the test's own. |
| Java's run of the clients' stories, which is new | It leaves out those of features that it lacks, which `javaLacks` names. The other clients get every story. |

### The manual

One guarantee is narrower, with its step in the changelog: an import without `--overwrite` needs every region as it begins. The changelog lacked steps for `WP.EXPORT` of a large collection, the order of a large set, `CLIENT TRACKING ON OPTIN` in RESP2, and the keys that hold messages. It has them now.

The sentence on a late group said that reads need not wait for it. Plain reads do, and so do those with a newer token. The table of refusals now says so.

**A cut that goes by one replica (037ba946) weakens no guarantee of a58caa59,** by reading. A replica still answers only a view that its own watermark covers, so a cut that runs ahead causes a wait or a refusal, and no stale read. A visible write's past may be on one disk of this region. To lose it takes that disk and the past's own region, beside the crash. The manual already gave that up, as a region that is lost during a second failure. `TestAWriteThatTheCutPassedAYielderForOutlivesItsPastsRegion` has the lost region and a kill, but not the lost disk.

### Trials on real processes

Each had two regions of three nodes, at ca1c861b. None gave a wrong answer. They are short, and no flaw was laid in to prove them.

| trial | size |
| --- | --- |
| Scripts change a large hash, sorted set and list, each with an invariant. Nodes and whole regions are killed, paused and cut off. | 15,474 changes and 2,549 whole reads. Twelve exports from meanwhile were each imported whole. |
| Random commands on the four types, with renames, against Valkey. Between them come cuts, kills of all nodes, wipes, a change of home and a restore. | 3,500 commands; 160 whole collections compared, with up to 11,682 items |
| A plain read after each message, and tracked copies, under kills, cuts, pauses and wipes | 86,903 messages, none out of order, and no gap after a subscription's first second; 86,764 reads after them, none stale; 212 copies right at the end |
| 34 pairs of a read and a change, from each region to each, with and without `BCAST` | 268 of 272 were invalidated, and a read then showed the change, unless that was a new TTL. The other four read with `GETEX`, which Valkey does not track either. |

Loss of power, eviction, scopes and the Go client's local copies were not tried.
