# The time limits that stay open

- About: what was tried for each missed limit
- State: open
- Commit: 5975ea6a
- Test: `TestANodeThatIsShortOfProcessorsAnswersReadsInTime`, `TestNoResidentWaitsForAHealingThatOutrunsItsNode`, `TestAWipedNodeServesItsClientsWhileItCopies`

Each missed limit of the [known issues](../../../docs/reference/known-issues.md#time-limits-and-costs) has a row here, which says what was tried. Tests are in `internal/lab/sim` unless a folder is given.

| limit | tried | expected failure |
| --- | --- | --- |
| One machine that is far short of CPU slows its region, and aborts bookings. | Admission and hedges were [changed several times](../../decisions/speed/a-sudden-peak.md#one-machine-can-still-go-under) on sixty machines, which did not cure it. Nothing since 2ca5181a. | `TestANodeThatIsShortOfProcessorsAnswersReadsInTime` shows the late reads. None shows an abort. |
| Calls are late or refused in a healing or a rebuild. | [Eight ways of pacing](late-reads-in-a-healing.md#what-was-tried) failed. [Long holds of the lock](late-reads-in-a-healing.md#on-quiet-cores) were then shortened. A share that starts low is still untried. | `TestNoResidentWaitsForAHealingThatOutrunsItsNode`, `TestAWipedNodeServesItsClientsWhileItCopies` |
| A read of 1,024 keys is refused on starved cores. | Its [two causes](../../decisions/repair/healing-small-values.md#a-write-whose-replicas-were-only-late) were read again, and nothing was built. A node cannot tell a replica that holds a read from one whose queue does, so either mend turns some refusals within 100 ms into later ones. | None. |
| Convergence takes over 1 s. | Beyond the link's rate there is [a proof](late-reads-in-a-healing.md#where-the-link-forbids-1-s). Below it, nothing since 2ca5181a. | `TestABacklogCrossesANarrowLinkWithinASecond`, `TestASmallBacklogConvergesWithinASecondOnFullNodes`, and `TestRepeatedCutsDelayNoBacklog` in `test/faults` |
| The same, after very many keys have expired. | Traced, below. Filters halved it. | None. The long test gives it a minute. |
| Reads are refused while syncs take 150 ms, with `sync = "always"`. | Doubling the ceiling's lead changed nothing in the story. By reading, a plain read waits for a peer's entry, which is shown only once it is on this disk. | `TestSlowSyncsRefuseNoRead` |
| Several callers load one key on saturated cores. | Not tried. | None. |
| A slow node slows its groups' writes. | [An earlier sync](../../decisions/speed/a-sick-node.md#as-the-third-replica-tried-and-left-out) was built, and lost badly on busy processors. | `TestASlowNodeDelaysNoWrite` |
| A burst on a link refuses sessions that change region. | Not tried. A token names a time, so all that was written before it must cross first. | `TestABurstOnALinkRefusesNoSessionThatChangesRegion` |
| A relay that loses packets stalls its machine. | [Mended](a-relay-that-cannot-send.md) for one that delivers nothing. Not tried for one that trickles. | `TestAConnectionThatOnlyTricklesHasStalled` in `internal/transport/relay` |
| A region that lags holds writers in a cut. | [Fixed](a-lagging-region-that-was-cut-off.md), unless the cut is one-way. | `TestARegionThatStopsHearingWhileItLagsHoldsNoWriterBack` |

## A million keys that expired behind a cut

In `TestHealingAfterMoreKeysExpiredThanMemoryCouldList`, a later write showed after 41, 28 and 40 s, with about sixty threads ready on 32 cores. Each node of the far region copied about 100 MB, mostly tombstones, with a limit of 48 MiB. The first 40 MB took 3 s, and the rest came at 3 MB a second.

A profile of 12 s had the source at 0.09 of a core and the copier at 0.65. The copied records wait on disk until the regional cut has passed them, and by then so does their index. The copier spent 62% of its time in that index, which it asks twice for each record: whether it has the record, and where to chain it. Asking once would save a third, and leave the healing far over 1 s. A fix must send fewer records, such as none for a key that was both made and expired behind the cut and that the copier has never held.

Two filters now spare most of those searches. One is of a fixed size, out of the spilled index's budget. The other is for each page of an archive, and takes a sixty-fourth of its size, which the memory limit does not count. These are single runs on five shared cores:

| | a later write showed after | all had settled within another minute |
| --- | --- | --- |
| before | over 60 s | |
| the index's filter | 35 s; 24 s | no; no. Taking entries back spent 46% of the nodes' time in the archive of tombstones. |
| **both** | 32 s | yes, narrowly |

The rest is merging that index, and whole copies between the healed region's own replicas, which go on for most of that minute. The records are as many as before.
