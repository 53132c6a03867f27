# Writes behind one that yields, and later changes of TTL

- About: an unguarded wait, and changes of TTL
- State: open
- Commit: 5a60aea9
- Test: `TestAWriteBehindOneThatYieldsUndoesNothing`, `TestAWriteThatWaitedInAShortStallUndoesNoLaterChangeOfTTL`

**Found by** an independent test of [the longer wait](refused-in-a-short-stall.md), by a model.

**How it showed.** A client sent `DEL a` and `SET b 399` to a stalled node, gave up after 75 ms, and wrote 455 elsewhere. The `DEL` waited for its key's next write, and then b went back to 399. Likewise an abandoned `EXPIRE` undid a later `PERSIST`, even with no pipeline. That second bug was older.

**Cause.** One guard looked only up to the stall's end, and the other only after 100 ms. Both looked at versions, which a change of TTL keeps.

**Fix.** A wait behind a write that yields counts however short, for `ID *` too. A replica also reports the last change of its keys' TTLs, in a field that those replies did not use, and both guards heed it.

**Tests.** `TestAWriteBehindOneThatYieldsUndoesNothing` and `TestAWriteThatWaitedInAShortStallUndoesNoLaterChangeOfTTL`.

**Cost.** More writes get `TIMEOUT` after a stall: those whose key's TTL another client changed in it, and those behind a write that yields, even of a key in constant use.

**What is left,** from reading. Only the last change of TTL among a write's keys is seen, so one made just after a stall hides one made in it. The guard for a sender's buffers after a pause still sees only versions.
