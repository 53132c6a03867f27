# Bounds that stay open

- About: seven bounds of memory, disk and time
- State: open
- Commit: 6302f3c4
- Test: `TestLargeWritesFitTheHeadroomThatAdmitsThem`, `TestASmallEntryKeepsNoLargeOneAlive`, `TestANodeWhoseDiskBlocksStillAnswersReads`

A model took up the known bugs of memory, disk and freezes. These three had a fix built, and taken out again.

| bug | tried | outcome |
| --- | --- | --- |
| [A write is larger than the headroom](../../decisions/storage/headroom.md#what-is-left). Three values of 4 MiB took a node that was three quarters full to 125% of its limit. | Counting the write's own size. | The limit held, but the writes got `BUSY` on an idle cluster that had room for their values. A small node could never take its largest value. `TestLargeWritesFitTheHeadroomThatAdmitsThem` is expected to fail. |
| [An empty cache gives `OOM`](old-keys-that-expired-together.md) after long keys have ended. | Refusing only if four times the scratch file's real size also passed the budget. | It changed nothing in the test. Keys of 4 KiB take twice their size in the archive, and three times during a merge: 253 MiB for 84. So the disk is nearer its bound than the old guess had it. |
| An entry keeps its whole frame in memory, which may be why a node passes its limit in a healing. | Giving each entry its own copy. | `TestAnEntryHoldsNoMoreThanItCounts` passed, and a small frame decoded as fast, with 6 allocations for 4. It was later measured in a healing of two regions with 128 MiB and 195,000 keys, twice each. The largest process had 196 and 197 MiB without it, and 193 and 196 with it, where the manual allows 260. So that healing showed neither the bug nor a gain. Logs that are thinned already copy the entries that they keep. |

These were only read then. Each has [since been fixed or tried](the-bounds-row-by-row.md).

| bug | what a fix needs | expected failure |
| --- | --- | --- |
| A blocked disk stops reads. | The journal is written under the node's lock, into a mapped file and by a system call that keeps its thread. A thread that waits there also keeps the collector from stopping the others. So appends need a thread of their own, and the gateway must go on while the replicas' output is held back. | `TestANodeWhoseDiskBlocksStillAnswersReads` |
| A page of [crafted keys](../../decisions/speed/displacing-crafted-keys.md#what-is-left) holds its node. | An index of each crowded district by rank, so that a page need not hash every key. | `TestAPageOfCraftedKeysTakesNoMoreForThoseAfterIt` |
| Unsettled crafted keys get a new one `BUSY`. | A second hash for unsettled writes too. | `TestUnsettledCraftedKeysShutOutNoOther` |
| A dictionary keeps data that named a field. | No rule tells such a name from any other. So a dictionary must go with its last value, at every node and in every journal. | `TestADictionaryHasNoDataThatNamesAField` |
