# A late atomic write gave a session an older row

- About: an older row from a late atomic write
- State: fixed
- Commit: 6df116be

**Found by** an independent test of the core, by a model.

**How it showed.** One node was out for 135 s, with the only copy of an atomic write's commit record. Meanwhile a session loaded a newer row of one of its keys. The write committed as the node returned, over a minute after that load, and the session's read-through calls then gave the older row, for 40 of 40 keys.

**Cause.** A fill's row [disputes](../../decisions/commands/disputed-writes.md) a write that began before it. A history kept rows from before the purge line only if it already had such a write. This one had just the mark, so the join that brought the value first forgot the row. A replay has no purge line, and so disagreed.

**Fix.** A history forgets nothing from after the earliest of its marked writes began. It is then as it would be at a replica whose purge line had stood still.

**Tests.** `TestAFillDisputesAnAtomicWriteHoweverLateItsValue`, and the simulator's `TestASessionKeepsItsRowThoughAnOlderAtomicWriteCommitsAfterThePurge`. Both fail without the fix.

**Cost.** A marked key's history is not trimmed until the mark leaves. No format changes.
