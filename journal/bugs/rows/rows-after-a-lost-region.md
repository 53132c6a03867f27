# An old row was taken for a key whose write a retirement had lost

- About: an import took a used key for unused
- State: fixed
- Commit: cce8030f
- Test: `TestAFilesRowIsRefusedOnceARegionsLastWritesAreLost`

**Found by** the simulator, with seed 42021766 of `-scopes` at 2ca5181a.

**How it showed.** `WP.LOAD ... UNUSED` gave a ticket for a key with an acknowledged write. We had [blamed the check](../../decisions/checking/checks-put-back.md#an-unused-key-whose-write-awaits-its-past), and that was wrong. The write no longer awaited its past: its region's history had ended, and it had been dropped. A shorter story needs one fault. A region deletes a key after its row has changed, and is lost. An import of an older file then caches the old row for good.

**Cause.** A shard refuses such rows once it has lost writes, but knew that only from a group's own loss. A retirement usually records none.

**Fix.** A replica counts as having forgotten writes once it drops one beyond a final time, or one of its shard's regions is sealed without having wound down.

**Cost.** After `region retire --gone`, rows from files are refused, as after any other loss. A planned retirement changes nothing.

**Test.** `TestAFilesRowIsRefusedOnceARegionsLastWritesAreLost`.
