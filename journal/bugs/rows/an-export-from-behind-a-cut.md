# A fresh export from behind a cut undid a delete

- About: a fresh export with old rows
- State: fixed
- Commit: 76556383
- Test: `TestAnExportIsDatedByAFloorThatAScopeHoldsBack`

**Found by** an independent test of [the guard against old exports](an-old-export.md), by a model.

**How it showed.** One region deleted a key as a cut of 70 s began. The other was exported just before the healing. An import of that file, 15 s later and with no `--undo-deletes`, brought the key back.

**Cause.** An export was dated by its start, though its rows were as old as the cut. The delete was forgotten soon after the healing, being over a minute old.

**Fix.** Its date is now the earliest of its start and of the floors of the nodes that serve there. At first it went by their regional cuts, but a scope can hold reads far behind those. If they cannot tell, it counts as old.

**Test.** `TestAnExportFromBehindALongCutCountsAsOld` and `TestAnExportIsDatedByAFloorThatAScopeHoldsBack`.

**Cost.** An export asks its region's nodes for their status once more, and waits for those that are silent. While any region has been out for over 45 s, every export needs `--undo-deletes` or an empty cluster. The format is the same, and a node's status gains `floor`.
