# After a loss of power, a group stayed down for good

- About: a group that never came back from a loss of power
- State: fixed
- Commit: 9fd12c12
- Test: `TestAGroupWithManyOldValuesOutlastsALossOfPowerToTwo`

**Found by** an independent test of losses of power, by a model, in 6 of 8 runs under load.

**How it showed.** Two replicas lost power, and one disk ended a second or two early. The shard had some megabytes of values that were over a minute old. With every node running again, all three replicas stayed `waiting`.

**Cause.** Both ends of a copy count its bytes, to know when the next window must be asked for. From a disk that missed the last purge, a founder leaves old values out, and it counted only what remained. So it waited for a step that the source would never send, began again, and stopped at the same place.

**Fix.** It counts a step as that arrived.

**Test.** `TestAGroupWithManyOldValuesOutlastsALossOfPowerToTwo`, of whose 27 timings 4 were stuck. Random schedules still do not reach this: it takes a purge past a disk's last record, and enough old values for several windows.

**Cost.** None.
