# Gaps in the fixes of the operator's tools

- About: an upgrade that kept memory, a retirement into a halt, a slow migration, and new peer ports
- State: fixed; four others are open
- Commit: 9a9a0e38
- Test: `TestTheMemoryOf2ca5181aIsNotTakenOver`, `TestRetirementMovesNoHomeIntoAHalt`, `TestNoStringWaitsForTheCollectionsOfItsPage`

**Found by** an independent model testing the operator's tools, on real processes.

| how it showed | cause | fix | cost | test |
| --- | --- | --- | --- | --- |
| After `restart --together` from 2ca5181a, old `SetRow`s stayed values, and read-through calls gave an old row. | They become hints again only in a replay, and the new process took over the old one's memory. | The layout's number is raised. | That upgrade replays each journal. | `TestTheMemoryOf2ca5181aIsNotTakenOver` |
| A planned retirement moved the home into a region that had been restored, and every decision halted. | The check looked only at halts that status shows, and a region that is no home shows none. | It looks at every halt of the heir. | A cluster that makes no decisions may need `home resume` before a retirement. | `TestRetirementMovesNoHomeIntoAHalt` |
| A migration of 3,400 hashes and 400 strings, 10 ms away, failed with `BADID`. | A batch took its strings' tickets, and then copied its collections one at a time for over a minute. | Strings come first. | None. | `TestNoStringWaitsForTheCollectionsOfItsPage` |
| `restart --together` with every `peer-listen` changed stopped the cluster for good. | The checks passed, since the old processes answered at `join`. Then no node found another. | With `--together`, a node refuses any change of that address. | Such a change needs a restart in turn. | `TestRestartChecksTheBinaryAndSettings` |

## Not fixed

**A counter that never stands still can end too high after a migration that succeeds.** The copy counts the increments that are on their way twice, and the comparison agrees whenever as many others are on their way. That is the first history of [the proof](../rows/decisions-beside-a-migration.md#what-no-design-avoids), and needs no slow client. Failing every such counter was weighed, and not built: no migration beside a rate limiter could then succeed.

## Fixed later

**`import --from --overwrite` stopped at a string of over 1 MiB whose key a decision had touched here.** Only a decision can replace such a key without undoing a newer write, and its values are smaller. It now gets an ordinary `SET`. A write that this undoes has reached the source first, so the next round finds the difference and copies the key again. The string is then a value, and no row. `TestAMigrationOverwritesADecidedKeyWithALargeString` shows it.

**A migration brought back a member that a client had just removed, named the key, and failed.** The `SREM` finds no key here, so the copy's `WATCH` holds. Copying again any collection that was still just as it had been copied fixed that. But a second model then showed that this overtook commands on their way between the caches, so `RPUSH` and `LPOP` were made twice. It was taken out.

The source is now read again after each collection's copy. A removal that comes after that read also comes after the copy, so only a key that has lost an entry by then can be wrong in this way. Such a key is copied again, or deleted, if it has entries too many and neither cache has changed it for a whole round, which is at least a second. That costs one more read of each collection. One that never stands still fails the comparison, as before. `TestAMigrationCopiesAgainWhatLostAnEntryOnItsWay` shows it.

**A home that had left a region of copies did not name its halt.** It knew of other regions' losses, but not that one had started from copies. A region that owes a release and is halted for that reason now writes a reserved key that says so, once. `TestAHomeThatLeftARegionOfCopiesNamesItsHalt` shows it.
