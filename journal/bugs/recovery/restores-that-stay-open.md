# Restores that stay open

- About: two cases of undeclared restores
- State: open
- Commit: 238c7935

Earlier entries named these without a test. Two now have stories in `openlosses_test.go`, which are expected to fail. Both need two disks of a group to be put back without `--restored`.

## A partner that kept running

The third replica loses touch with its peers, which are backed up just then, and go on for 100 ms. They are then restored. A session that wrote in those 100 ms is answered, where it should get `LOST`.

Every node then holds what it would hold had the pair only lost power at the moment of the backup. Sound sessions get the same times from the other groups, which went on serving. So a rule that refuses the one refuses the others, after any loss of power to two machines whose third was out of touch. None was built.

## A third replica that was killed just after a write

The shard drops its older values, and status reports it. The third replica's journal ends before times that other groups' writes depend on. The pair needed no third to commit, so it may have replaced any value in those times, and the nodes would hold just the same. Keeping the values could then show one beside a write that depends on its replacement. So no fix can both keep them and answer rightly.

## What did not reproduce

The oracle excuses an older session that meets a write whose dependency a restore destroyed. With `excusedAfterRestore` and `revivedByRestore` both off, 750 random restores of one or two regions passed. Later 1,791 more passed, 187 of them with scopes. That is still too few to call the excuses needless, so they stay.

A lost history's token was also suspected to pass within the clocks' skew of a snapshot. We took the snapshot just before the write, with `sync = "always"`, in one group, two groups and two regions, with wall clocks up to 40 ms apart. The token got `LOST` in all 180 timings.

Ten keys once still differed 6 s after a healing. We ran nine nodes and their clients on one core, with sets, deletes, fills, changes of TTL and atomic writes through a cut of 10 s. In three such healings, all nodes agreed on all 3,000 keys within 3.6 s.

A restore outside the home reads each new row there by a decision, which deletes the key if the home has evicted it meanwhile. That takes an eviction within one round trip of the row's arrival. It did not show in two restores on real processes that overfilled an evicting home: in one, the home kept 1,659 of 3,000 rows, and the other region all. Those reads were needless under [the import's halt](../rows/a-hold-after-an-import.md), which was taken out.
