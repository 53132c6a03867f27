# Replicas disagreed on a dispute after a long cut

- About: replicas that disagreed on a dispute after a long cut
- State: replaced by [values and hints](../../../docs/design.md#rows-of-a-database)
- Commit: 6df116be

**Found by** an independent test of the core, by a model.

**How it showed.** One region made a `SetRow` early in a cut of 65 s. The other's load of the same row, with no revision, spanned the healing. Read-through calls then hit on some nodes and missed on others, for 80 of 2,000 keys, and for 1,460 after one restart. No wrong row was given.

**Cause.** A write's dot tells which revision it gave. Where the purge line had passed, the join forgot that dot before it added the fill, and the write then passed for one with no revision. Other replicas, and any replay, kept it.

**Fix.** While a write is its key's highest version, the history keeps the dots and rows from that write's own on, and the revisions from a minute before it. Those are all that a dispute looks at.

**Wrong guesses.** Of 5,000 random stories, 934 disagreed at first. Keeping the dots alone left 26, in which an old, higher revision had the write's own forgotten. Keeping revisions too left one, in which a fill shared the write's stamp. Now none of 200,000 does.

**Test.** `TestThePurgeLineChangesNoDispute`.

**Cost.** A few bytes for a key whose record changes over a minute after its write, as by a change of TTL. Where replicas differed, all now take the miss. So a failed atomic write disputes a `SetRow` of any age, as it did in a replay. No format changes. A dot that an earlier release forgot stays forgotten.
