# A late `SetRow` beside calls that give no revision

- About: a late `SetRow` beside calls that give none
- State: fixed
- Commit: ef77ac1d
- Test: `TestARowAfterOneWithNoRevisionComesFromThePrimary`

**Found by** an independent test of the Go client, by a model.

**How it showed.** Readers used `GetOrLoad`, and writers `SetRow` or `Del`, which the manual called right in any order. A `SetRow` of revision 1 landed after a reader had loaded revision 2. All 10 bookings were given 399 and then 480. If the second writer had deleted the key, 480 stayed for its TTL.

**Cause.** A write with a revision was judged only by other revisions. `GetOrLoad`'s fill, `Set` and `Del` give none, though their rows have one.

**Fix.** A history that has revisions also keeps the time of its last write or fill without one. That row may have had any revision, so for a minute it disputes every write that gives one. A history with no revisions stores nothing more, since all its dots are of that kind.

The same gap was open the other way round. After a plain `Del`, or a fill of `GetOrLoad` that had expired, `GetOrLoadRow` cached whatever a standby had. Such a miss now asks for the primary, as it did in a group. A compacted backlog keeps the last entry without a revision.

**A wrong guess.** A stamp was taken to name one write, but two logs of a group often give the same. The simulator showed a `SetRow` that was taken for the unrevised fill beside it. It could be lent another write's higher revision in the same way, as it could in 7bc46f7. A write that shares its stamp is now disputed.

**A test that changed.** The conformance story `writeComesLate` expected a `SetRow` just after a plain `Set` to be a hit, which is this bug. It now expects the primary's row there, and a hit where every call gave a revision.

**Tests.** `TestAWriteIsDisputedOnlyIfARowMayBeNewer` and `TestARowAfterOneWithNoRevisionComesFromThePrimary`. The simulator now reads through with the sessions that have filled, and judges each hit.

**Cost.** For a minute after a call without a revision, a `SetRow` of that key acts on read-through calls as a delete does, and loads go to the primary. A new item in stored histories; old data opens unchanged.
