# Far readers that were taken for visitors

- About: reads refused to sessions that never left their region
- State: open
- Commit: 90774efb
- Test: `TestAFarReaderThatIsBeyondTheFloorReadsOnInACut`, `TestASessionThatReturnsToAnOutsiderJustAfterACutCanGoBack`

**Found by** an independent test of [the fix for far callers](far-callers-that-could-write-nothing.md), by a model. That fix caused it.

**How it showed.** A scope was kept in us-west, eu-west and ap-northeast. Sessions in us-east read a key that eu-west kept writing, and then us-east was cut off. Those answered in about the last 70 ms got `TRYAGAIN` for reads of unscoped keys, if eu-west had ever answered them.

**The cause.** That fix turned away reads whose past was just beyond the floor, so that a visitor could go back, even if it had called here before. But a token marks a region as visited for a far call too. A session that lives here has nowhere to go back to.

**The fix.** A session that has called here before is served again.

**The test.** `TestAFarReaderThatIsBeyondTheFloorReadsOnInACut`, which fails in every timing without the fix.

| other option | why not |
| --- | --- |
| Hold a far answer for every region's time in it, not just the answering one's | Not tried. An answer is not held while a scope's regions are parted, so those readers would still lose their reads. And a healthy region's answers would be withdrawn when another fell silent. |
| Mark no visit for a far call | Replicas use that mark to tell whose writes a loss may have taken. |

**The cost.** A visitor that returns just after a cut began, and reads, can again write nowhere until it heals. `TestASessionThatReturnsToAnOutsiderJustAfterACutCanGoBack` is expected to fail. No format changes.

**What is left.** A far answer waits only for the time of the region that gave it. A session that is shown another region's newest write just before a cut reads on, but cannot write until it heals. `test/known/scripts/far_read_just_before_a_cut.py` shows it.
