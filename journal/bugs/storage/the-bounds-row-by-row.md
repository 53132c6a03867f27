# The bounds, row by row

- About: where each bound of memory, disk and time stands
- State: open
- Commit: 3ed143e4
- Test: `TestANodeWhoseDiskBlocksStillAnswersReads`, `TestUnsettledCraftedKeysShutOutNoOther`, `TestAPageOfCraftedKeysTakesNoMoreForThoseAfterIt`

No caller should freeze a node, or take it past its memory or disk. These are the cases that a model listed from the records of 2ca5181a, by their numbers there. The test of one that is open, or mended in part, is expected to fail.

| row | case | state | test |
| --- | --- | --- | --- |
| H1 | a blocked disk stops reads | open; [a fix was built](forwarding-while-the-disk-blocks.md) and not kept | `TestANodeWhoseDiskBlocksStillAnswersReads` |
| H2 | a flood of tokens that cannot be covered | [mended in part](tokens-that-nobody-can-cover.md) | `flood_of_uncoverable_tokens.py` |
| H3 | unsettled crafted keys get another `BUSY` | [fixed](../../decisions/speed/displacing-crafted-keys.md#unsettled-keys) | `TestUnsettledCraftedKeysShutOutNoOther` |
| H4 | crafted keys hold a node | [fixed](a-page-of-crafted-keys.md) for listings and tombstones | `TestAPageOfCraftedKeysTakesNoMoreForThoseAfterIt`, `TestTombstonesWithOneHashAreNotReadTogether` |
| | | open, and not tried, for entries that wait on disk | `TestALookupReadsNoOtherKeyWithItsHash` |
| H5 | a hot counter fills its shard | [fixed](../recovery/a-counter-that-filled-its-shard.md) | `TestAHotCounterLeavesRoomForOtherWrites` |
| H6 | memory after a restore | [mended in part](a-salvage-and-memory.md) | `TestANodeKeepsItsMemoryLimitAfterARestore` |
| H7 | memory in a healing | open; [a fix for its suspected cause](bounds-that-stay-open.md) showed no gain. Entries have since [moved to chunks](../../decisions/storage/entries-as-bytes.md), which large ones do not share. | `TestASmallEntryKeepsNoLargeOneAlive` |
| H8 | a copy that never ends | open; [three tries](a-copy-on-a-slow-link.md) | `TestACopyEndsThoughWritesExceedItsLink` |
| H9 | 44 s of standing still after a replay | seen once; [the only cause that fits](../../decisions/repair/expired-keys-in-a-copy.md#the-node-that-never-served) is mended | none, since it has never come again |
| H12 | short-lived keys pass the disk | [fixed](leases-in-a-row.md#the-lease-gives-way) between fills | `TestALeaseGivesWayToTheDisk` |
| | | open with `evict`, and for long keys that live just over a minute; [both tried](tombstones-and-the-disk.md#two-tries-at-what-is-left) | `TestANodeThatEvictsKeepsWithinItsDisk`, `TestLongKeysThatLiveOverAMinuteKeepWithinTheDisk` |
| H13, R28 | a fill passes the disk, or gets others `OOM` | [fixed](leases-in-a-row.md#the-lease-gives-way) | `TestALeaseGivesWayToTheDisk` |
| H14 | crashes in a compaction add to the disk | [fixed](checkpoints-that-were-cut-short.md); a planned restart still does if the replica has tombstones on disk | `TestCrashesDuringACheckpointAddNothingToTheDisk` |
| H16 | `OOM` after long keys have gone | open; [tried](bounds-that-stay-open.md) | `TestANodeWhoseLongKeysHaveAllEndedTakesWrites` |
| H17 | values that expire together | [mended in part](expiring-together.md) | `values_that_expire_together.py` |
| H21 | floods of writes make reads late | [mended in part](a-crowd-of-busy-connections.md); a further try failed | `streams_of_writes_delay_a_read.py` |
| H23 | dictionaries keep names that were data | open; [two tries](../../decisions/storage/compression.md#names-that-are-data) | `TestADictionaryHasNoDataThatNamesAField` |
| H25 | a write is larger than the headroom | open; [tried](bounds-that-stay-open.md). A silent peer's backlog was not. | `TestLargeWritesFitTheHeadroomThatAdmitsThem` |
| | large commands pass the memory bound | open; [tried](room-for-every-reply.md) | `large_commands_pass_the_memory_bound.py` |
| | a full shard refuses `WP.DO GETEX` | open; [tried](../recovery/long-replies-on-a-full-shard.md) | `TestAFullShardRenewsEveryValueForCallsWithAnID` |
| | a slow reader's decisions get `BUSY` | [fixed](../decisions/a-slow-readers-decisions.md) | `TestDecisionsWaitForTheirOwnClientToRead` |

For H14, a real node was killed five times early in one checkpoint. That ended with 82 MiB, against 103 with 2ca5181a, and every value read back after a further restart.

## Tests that had never been seen to fail

One rule at a time was taken out, and its test was run.

| rule | test | without it |
| --- | --- | --- |
| receipts stop short of filling a shard | `TestAHotCounterLeavesRoomForOtherWrites` | fails |
| a full shard answers a command that only frees | `TestAFullShardAnswersADeleteThatFindsNothing` | fails |
| a plain call keeps a digest; a reply replaces what its call removed | `TestAFullShardRenewsAndDeletesValuesWithLongReplies` | fails for each |
| pushes stop once replies crowd a node | `TestWhatWasPoppedLeavesRoomForOtherWrites` | fails |
| a digest is checked; a compressed reply is expanded | `TestAReplyThatWasCompressedOrLeftOutIsNeverMistaken` | **passes** for each |
| the same two | the new `decider/replies_test.go` | fails for each |
| busy connections wait in line | `TestInACrowdOnlyBusyConnectionsWaitInLine` | fails |
| decisions, and replies that are built in hand, need room | `TestNoCommandMakesALongReplyWithoutRoom` | fails for each |
| every command is in the table | `TestEveryCommandSaysHowLongItsReplyMayBe` | fails |
| a decision is given the room that it asked for | `TestADecisionThatAsksForRoomGetsIt` | fails |
| a write with no ID is not sent back | `TestAWriteWithoutAnIDIsNotSentBackForRoom` | fails |

`TestNoCommandTakesMuchForEachArgument` was not tried.
