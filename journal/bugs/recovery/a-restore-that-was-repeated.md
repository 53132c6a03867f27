# A planned restart repeated a restore

- About: a planned restart repeated `--restored`
- State: fixed
- Commit: 6311a2e1
- Test: `TestARestartDoesNotRepeatARestore`

**Found by** two independent models, one testing operators' tools and one a record of calls, on real processes.

**How it showed.** Nodes were started once with `--restored`, and served. A later `waypoint restart --together` counted as another loss: sessions got `LOST`, and decisions halted.

**Cause.** A restart runs the same command line again.

**Fix.** A program that has replaced a running node in its process ignores `--restored`.

**Cost.** None.

**Test.** `TestARestartDoesNotRepeatARestore`.
