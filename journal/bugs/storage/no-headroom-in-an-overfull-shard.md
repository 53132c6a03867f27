# An overfull shard released no hold

- About: holds that could not be released
- State: fixed
- Commit: e41d9146
- Test: `TestANodeThatIsFullToTheBrimStillTakesAFewEntries`

**Found by** an independent model testing storage.

**How it showed.** Nodes were restarted with a lower limit than their data needed. Though idle, they gave `BUSY` to `DELIFEQ`, `LPOP`, `EXPIRE` and reads by `WP.DO`.

**Cause.** Values and the index of those on disk took 98% of the limit. Writers wait from 95%, for entries to settle, but there were none. Only blind deletes were spared.

**Fix.** A full node lets entries take 2% of its limit in any case, as one that evicts lets them take 22%. Writes that add data are refused there anyway. Sparing decisions altogether would have left them with no flow control.

**Cost.** Such a node may count 2% more than before.

**Test.** `TestANodeThatIsFullToTheBrimStillTakesAFewEntries`.
