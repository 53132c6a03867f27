# A change of TTL just after a prefix gets a home misses its region's write

- About: a plain `EXPIRE` or `GETEX` that reads in a new home before that has the other regions' writes
- State: open
- Commit: 3e4c31b1

The simulator found it, in 1 of 4,395 schedules with `-homes`. At that commit, replay it with `simulate -seed 4399 -trace -homes`. No test shows it.

## How it showed

This is from another schedule with the same verdict, whose trace was read:

1. A key is free. Region B acknowledges a `SET` of it.
2. Eight milliseconds later, its prefix is homed in region A.
3. After 18 ms more, a plain change of TTL at a node of B gets the value from before that `SET`.

A plain command must see every write that its region has acknowledged.

## Cause, by reading

A plain change of TTL first reads its key where it will write, which is now A. A new home polls every region before it decides. But it takes ordinary writes, and the reads that precede them, at once. So the read can run before A shows B's last writes. The change then applies to the replaced value, and the new value keeps its deadline.

## What might fix it

Neither was tried.

- The node first reads the key in its own region, as a plain decision does. That adds a local trip to each far change of TTL.
- The home holds reads for writes until its batch has recorded the poll.
