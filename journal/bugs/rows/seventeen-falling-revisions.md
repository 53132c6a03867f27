# A write among 17 falling revisions was trusted

- About: a write that was lent the highest revision
- State: fixed
- Commit: 84ea13f1

**Found by** reading, by a model, and shown by a test of the store.

**How it showed.** Revision 100 was written, then 99 with a higher version, then 15 lower ones with lower versions. Read-through calls took the row of 99 for a miss until the last of those, and then gave it.

**Cause.** A key keeps [16 revisions](../../decisions/commands/revisions.md). To make room, the highest took the stamp of the second. A write's revision is looked up by its stamp, so the write of 99 seemed to have given 100.

**Fix.** The write or fill whose revision is dropped counts as [having given none](rows-with-no-revision.md), which disputes it. Moving the merged stamp by a microsecond would not do, since the writes of a batch have consecutive stamps.

**Test.** `TestAWriteAmongManyFallingRevisionsIsDisputed`.

**Cost.** For a minute, such a key's rows come from the primary.
