# `pairs` skipped a field after `table.remove`

- About: `pairs` after `table.remove`
- State: fixed
- Commit: 7b8b382a
- Test: `TestAWalkMissesNoFieldAfterARemoval`

**Found by** an independent model comparing scripts with Valkey's.

**How it showed.** A loop that removed the list's last item as it visited it missed the table's first named field, and stored a wrong total.

**Cause.** gopher-lua's `Next` moves on to the named fields only from exactly the end of its array. After a removal the walk stood beyond that.

**Fix.** In a table that has been shortened, a walk that stands beyond the array goes on from its end. Padding the array after each removal was tried first, but would have made a long stack pay for every earlier pop.

**Cost.** None.

**Test.** `TestAWalkMissesNoFieldAfterARemoval`.
