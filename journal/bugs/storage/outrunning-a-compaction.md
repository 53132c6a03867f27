# Fast writes outran the journal's compaction

- About: pacing writers by the journal
- State: fixed
- Commit: 7b261eed
- Test: `TestTheFastestWritersKeepTheJournalWithinItsBudget`, `TestANodeThatCompactsPacesWritersInEveryRegion`

**Found by** an independent test of storage, by a model.

**How it showed.** Overwrites at 175 to 200 MB/s took a node's journal to 1,367 MiB, where the manual allows 968.

**Cause.** The journal was weighed once a second, a checkpoint rested four times as long as it worked, and nothing held writers to its pace.

**Fix.** The journal is weighed every 8 MiB, and a checkpoint begins early if it would not fit otherwise. The room that is then left goes to writers as it proceeds: a quarter at once, and the rest step by step. It stops resting when they near that mark. At the mark the node advertises no headroom, so writes wait at their coordinators in every region. The same run then took 947 MiB, at 152 MB/s on a busy machine, with no refusal.

Only entries that arrive within a second count. Pacing by the journal's size would have let a copy or a backlog, which no writer can slow, shut writers out for a whole checkpoint.

**Tests.** `TestTheFastestWritersKeepTheJournalWithinItsBudget` and `TestANodeThatCompactsPacesWritersInEveryRegion`.

**Cost.** Writers that outrun a compaction wait for it, and get `BUSY` if its disk stalls.
