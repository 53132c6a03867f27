# Two cut-off voters that took back a scope

- About: cut-off voters that took back a scope
- State: fixed
- Commit: 4e32d346
- Test: `TestAMinorityTakesBackNoScope`, `TestAChangeThatMayBeFinishedIsNotWithdrawn`

Found by an independent test of scopes, by a model.

## How it showed

Two of nine nodes, both voters, were cut off together. An operator asked one of them for `scope add`, and undid it, twice. The same command then succeeded at the other seven, and clients wrote. After the healing the scope was gone, and its keys were misses to their writer.

## The cause

A leader moved replicas only while it heard from most of the region, but carried out commands without that. Tables were ordered by their count of steps, and four idle steps beat three real ones.

## The fix

- Every command needs that majority, but for `drain`, its undoing and `recover`, which are the operator's word on absent nodes. That covers invitations, charters and closings too.
- A leader takes three seconds to miss the others, and a registrar that was retired as gone never does. So the order changed too: a step that took the word of every replica raises the count to the next million. A rival can be at most one such step ahead of the last table that all had, and a finished change is two.
- A fence that an earlier Raft group made may have been committed unseen. It is withdrawn only once every node with replicas has said that it has no newer table.

Comparing terms first was the obvious fix. But a Raft group that starts from restored disks has the highest term and an old table, and one proposal there would then undo every later scope.

## The test

`TestAMinorityTakesBackNoScope` and `TestAChangeThatMayBeFinishedIsNotWithdrawn`.

## The cost

No format changed. Undoing a fenced change waits for every node, if the registrar has had a new Raft group since.
