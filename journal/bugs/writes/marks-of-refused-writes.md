# The marks of refused writes

- About: marks that stalled nodes with room
- State: fixed
- Commit: 461861d6
- Test: `TestMarksThatAreNotDueCostNothing`, `TestMarksThatStayKeepNoOthersFromBeingChecked`, `TestRefusedAtomicWritesLeaveFewMarks`

Found by two independent tests, of storage and of open leads, by models.

## How it showed

One of two replica sets was full, and a client kept sending `MSET`s that got `OOM`. Nodes of the other set then stood still for 8 s in 10, long after the writes had stopped. And after 768 refusals of one `MSET`, a transaction that deleted its sound key got `BUSY` for as long as the retries went on.

## The cause

Each refused write had already marked its keys on the set with room, and such marks stay for a minute. Every 250 ms each replica sorted and decoded all its marked keys, though none was due. Reclaiming passed over their tombstones as often.

## The fix

Marked keys wait in a heap, by the time at which they are due. A tombstone with marks is not in the calendar until they have left.

The marks themselves cannot be taken back, since another copy of the write may commit on their strength. So they are not made: for 2 s after a shard has refused a mark, the entry server first asks it whether it would take the next. Asking every time would cost every atomic write a round.

The first heap put each key that was looked at behind the others. A copy looks at all of them, as of the end of time, so they were never due again. The simulator caught that.

## Tests

`TestMarksThatAreNotDueCostNothing`, `TestMarksThatStayKeepNoOthersFromBeingChecked`, and `TestRefusedAtomicWritesLeaveFewMarks` in the simulator.

## Cost

One more round for atomic writes to a shard that has refused one in the last 2 s. The writes that are under way at the first refusal still leave their marks.
