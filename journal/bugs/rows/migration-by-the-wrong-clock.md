# A migration dated TTLs by the importer's clock

- About: TTLs by the importer's clock
- State: fixed
- Commit: c0aab842
- Test: `TestAMigrationDatesTTLsByTheClustersClock`, `TestAnExportDoubtsAClockThatTheSourceContradicts`

Found by an independent test of backup and migration, by a model.

## How it showed

On a machine five minutes slow, TTLs of 240 and 3,600 s became a missing key and 3,300 s.

## The cause

The source gives the time left. The importer added its own clock, and the cluster judged the sum by another.

## The fix

`import --from` adds the cluster's time. `export --from` has no cluster to ask, so it fails if its clock and the source's differ by over 250 ms. It reads the source's from `INFO`, which its user can already run.

## Tests

`TestAMigrationDatesTTLsByTheClustersClock` and `TestAnExportDoubtsAClockThatTheSourceContradicts`.

## Cost

That refusal. Redis before 6.2 does not tell its time, so an export from it is not checked.
