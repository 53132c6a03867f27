# A Set is a value, and a SetRow is a hint

A write that raced a load was "disputed", and the next load replaced it. A session set 399 and then read 480, three times of three. More cases could not help, since a late old row and a new value are the same command. Now the caller says which it is. That costs one load for each `SetRow`, and a late `Set` of an old row stays.

A first trial told a hint by the key's list of revisions. That list is bounded and is forgotten, so the record now has an item of its own. Earlier releases' writes lack it, and are values.

A standby is offered only if a callback reports under 30 s of lag. Returning the lag with each row would have changed every loader's signature.

## A Set of a key in a group

A `Set` has no generation in front of its value, so a call that named a group took it for a miss, and its fill replaced it. `WP.LOAD` now has the option `GROUP`, under which a written value with no generation is a hit. The server must judge that, since only it can tell a `Set` from a row that was loaded with no group. The word is new because older clients would wait in vain after such a hit.

We would have liked `Invalidate` to drop the `Set`s before it too. But a group's tombstone is forgotten after a minute, and then nothing tells an invalidated group from one that never was. A lasting record would be lost in turn when two invalidations race a fill. So a `Set` is in no group. The story "a load in a group replaces no Set" tests that.
