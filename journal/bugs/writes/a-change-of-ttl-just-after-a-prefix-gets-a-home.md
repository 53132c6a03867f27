# A change of TTL just after a prefix gets a home misses its region's write

- About: a plain `EXPIRE` or `GETEX` that reads in a new home before that has the other regions' writes
- State: fixed
- Test: `TestHomesLetAPlainChangeOfTTLSeeItsRegionsWritesFromBeforeThem`

The simulator found it, in 1 of 4,395 schedules with `-homes`. At 3e4c31b1, replay it with `simulate -seed 4399 -trace -homes`.

## How it showed

This is from another schedule with the same verdict, whose trace was read:

1. A key is free. Region B acknowledges a `SET` of it.
2. Eight milliseconds later, its prefix is homed in region A.
3. After 18 ms more, a plain change of TTL at a node of B gets the value from before that `SET`.

A plain command must see every write that its region has acknowledged.

## Cause

A plain change of TTL first reads its key where it will write, which is now A. A new home polls every region before it decides. But it takes ordinary writes, and the reads that precede them, at once. So the read can run before A shows B's last writes. The change then applies to the replaced value, and the new value keeps its deadline.

A plain `SET` had the same hole. It looks in the home for the version that it must beat. If its region's last write had an ID from a clock that leads, the later `SET` was acknowledged and lost. `TestHomesLetAPlainWriteBeatItsRegionsWritesFromBeforeThem` showed that in 5 of 20 timings.

## The fix

A far plain change of TTL first polls its own region, as [a plain decision does](../../decisions/protocol/a-lock-carries-its-data.md), so its read in the home waits for those writes. It is refused while any group of that region is down.

A far plain `SET` or atomic write first looks up its keys' versions in its own region, as it did for free keys. Each costs a local trip beside the far one. That was not measured.

| option | why not |
| --- | --- |
| The home holds reads for writes until its batch has recorded the poll. | A cut of any region would stop the prefix's ordinary writes, even in the home. |
| Do this only for a while after the table changes. | A replica that is cut off may hear of the table at any later time. |
