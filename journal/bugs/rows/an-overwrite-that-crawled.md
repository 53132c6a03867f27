# `import --overwrite` crawled on decided rows

- About: decided rows that were imported one by one
- State: fixed
- Commit: 483f1a7b
- Test: `TestOverwriteTakesManyDecidedRowsFromAfarAndTheLastRowWins`

**How it showed.** A file of 18,000 rows that mixed strings with counters and hashes took 50 s.

**The cause.** Each decided row was a plain `PUT`, which waits for the command before it, and so for a round trip to the key's home. A batch could outlast its timeout, and was then sent again.

**The fix.** A batch's decided rows go together, as `WP.DO`. They carry the connection's token, since an earlier row's `SET` of the key would otherwise replace a decision that had missed it.

**Figures.** Three regions on two busy cores, with every other row decided. The old and new tools ran in turn, and were stopped at 25 s.

| import | before, s | after, s |
| --- | --- | --- |
| 6,000 rows, in the home region | over 25, 1.5, 1.4 | 0.9, 0.3, 0.3 |
| 800 rows, from eu-west | over 25, three times | 0.5, 0.3, 0.4 |

**The test.** `TestOverwriteTakesManyDecidedRowsFromAfarAndTheLastRowWins`.

**What is left.** Without `--overwrite`, each decided row still takes several round trips, in eight lanes.
