# A write whose ID led took a row back

- About: a write whose ID led, and took a row back
- State: replaced by [values and hints](../../../docs/design.md#rows-of-a-database)
- Commit: ef77ac1d

**Found by** an independent check of recorded calls against the promises, by a model.

**How it showed.** A `Set` had an ID that led cluster time by 30 ms. Within that lead, a newer row was loaded and filled in another region. That session was then given the `Set`'s row, for 27 of 30 keys.

**Cause.** A write is disputed by a fill that was logged after it began. Within a region its stamp told when that was, but between regions only its version did.

**Fix.** The earliest of the version and of every stamp counts, in any region. A history keeps only each log's last copy of a write, and an atomic write's value is stamped after its marks. So either could have hidden the early stamp. The history now keeps that too, if it lies before the version. `DisputedMark` goes by the mark's stamp in the same way.

Stamps of two regions are compared by cluster time. After a leap that a cut-off region had missed, a `Set` passed for later than a row which that region loaded after it, and the loader's session went from 399 to 480. So from a leap, or from its own start, until it has heard every region again, a node dates each set by its cut for the regions that it has not. The history already had a place for that time. Meanwhile a set of a key that was loaded since the cut began is loaded once more. Doing so in every cut would take all its writes off the store's quick path. `TestASetIsDisputedByALaterRowOfARegionThatMissedALeap` shows it.

Clocks also drift apart in a cut, with no bound. We tried dating sets that way too once a region had been unheard for 30 s. An independent test, by a model, found that a session's load then replaced its own set in every such cut, 20 times of 20, with sound clocks. That was worse, and was undone. `TestLateInACutNoClockPutsASetAfterAnotherRegionsRow` is expected to fail.

An independent test of restarts, by a model, found the same reload at a node that starts while another region is out, with no leap: 20 keys of 20. We tried leaving the start out of the rule. The story's case "through a reboot" then took a session from 399 back to 480, which is worse than a load from the database, so the rule stays. `load_replaces_a_set_after_a_restart_in_a_cut.py`, in `test/known/scripts`, shows it.

**What is left.** Clocks that merely drift apart in a long cut, by more than a commit and a load take. Closing that needs each write to record which fills its replica had seen.

**Tests.** `TestAWriteIsDisputedOnlyIfARowMayBeNewer` and `TestAnEarlierCopyOrMarkTellsWhenAWriteBegan`.

**Cost.** A few bytes in the history of a write that led and was marked or sent twice.
