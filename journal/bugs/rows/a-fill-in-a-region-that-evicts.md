# A fill in a region that evicts

- About: rows over values that other replicas had kept
- State: replaced by [tickets-before-rows](../../decisions/commands/tickets-before-rows.md)
- Commit: 6df116be

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** One region evicted half of 5,000 written values, and another kept all. `waypoint fill` ran in the first, 65 s later. The second then gave the fill's rows for 2,437 of them.

**The cause** is [that of the same bug in `import`](an-import-in-a-region-that-evicts.md), whose fix had left `fill` out.

**The fix.** Both choose their region by one rule. `TestAFillRefusesARegionThatEvictsBesideOneThatDoesNot` shows it.

**The cost.** A fill first asks every node for its status, and may have to reach another region's client ports. An independent test of the fix, by a model, found that a region that evicts could then not be filled while it was cut off. `--replace-evicted` allows that.

**What remains.** A row still replaces such a value if every region evicts, if its own has gaps from earlier evictions or a scope, or if a client's `Warm` sends it. `fill_over_a_value_that_one_replica_kept.py` is the expected failure. The same test of the fix found one case that it made worse: a fill leaves a region that has `evict` and every value, for one that evicted earlier. No status tells which region's values are gone. We kept the fix, since that takes a change of the setting, and the first bug did not. We did not build the import's cure, which leaves out keys that any replica has. By our reading it would also leave out a key's later row of a higher revision, and so cache an older row. What this bug caches is the database's present row.
