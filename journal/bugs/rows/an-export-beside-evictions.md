# An export lacked keys that only one replica had evicted

- About: a backup without keys that one replica had evicted
- State: fixed
- Commit: 6df116be
- Test: `TestAnExportHasTheValuesThatOnlyOneReplicaHasKept`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Of three nodes with `evict`, one was small. An export ended well, but lacked 627 of 4,500 keys that the other two held throughout.

**Cause.** Each range of shards was read through one node, which answers from its own replica. Each replica evicts by itself.

**Fix.** If a node of the region evicts, or reports that one ever did, each shard is listed at each of its holders too. The listings advance together, so a value is fetched once, and only a page's keys are remembered for each. A holder that fails for 5 s is passed over with a warning, since the listing that may use any node still covers its shards.

**Wrong guesses.** Three whole passes would triple the file, or need every key in memory.

**What is left.** The holders are those at the export's start. A value that only a failed node has is left out.

**Test.** `TestAnExportHasTheValuesThatOnlyOneReplicaHasKept`.

**Cost.** With `evict`, names are listed four times, and each dead node delays an export by 5 s or more. No format changed.
