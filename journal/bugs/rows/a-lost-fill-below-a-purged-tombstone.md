# A lost fill made replicas disagree on the next

- About: replicas that disagreed after a long cut
- State: fixed
- Commit: 6df116be
- Test: `TestLoadsThatSpanAHealingHideNoLaterFill`, `TestALostFillStillEndsTheValueThatItsMissPassedOver`

**Found by** an independent test of the core, by a model.

**How it showed.** A key was deleted behind a cut of over a minute, and a load of it on the other side spanned the healing. A later fill, which nothing raced, was then a value on some replicas and a miss on others: for about 20 keys of 2,000, and for 1,390 at a node that restarted.

**Cause.** The first miss had seen too little, so its fill was logged as a tombstone just above that miss's old version. By then some replicas had purged the delete's higher tombstone. Their next miss took the low version, and its fill lost wherever the delete remained, or a replay brought it back.

**Fix.** Such a tombstone has no rank, as [some absences](rows-that-are-gone.md) have none. It still gives its row and revision, and a miss that finds only it starts at the purge line. It keeps its rank where nothing higher can have been purged: if its version is recent, or the key still has the version that its miss saw.

**Rejected, by reasoning.** Raising every miss to the purge line changes the common path for a rare case. Taking the rank from every lost fill leaves a value that its miss passed over, which the fill's own session then reads.

**Test.** `TestLoadsThatSpanAHealingHideNoLaterFill` fails without the fix, and `TestALostFillStillEndsTheValueThatItsMissPassedOver` without its last exception. On real processes with a restart, 1,409 keys differed, and now none does.

**Cost.** One more lookup for such a fill. No format changes. Keys that already differ stay so until they are written, or loaded at a replica that misses.
