# A Set is a value, and a SetRow is a hint

A write that raced a load was "disputed", and the next load replaced it. A session set 399 and then read 480, three times of three. More cases could not help, since a late old row and a new value are the same command. Now the caller says which it is. That costs one load for each `SetRow`, and a late `Set` of an old row stays.

A first trial told a hint by the key's list of revisions. That list is bounded and is forgotten, so the record now has an item of its own. Earlier releases' writes lack it, and are values.

A standby is offered only if a callback reports under 30 s of lag. Returning the lag with each row would have changed every loader's signature.

## A Set of a key in a group

A `Set` has no generation in front of its value, so a call that named a group took it for a miss, and its fill replaced it. `WP.LOAD` now has the option `GROUP`, under which a written value with no generation is a hit. The server must judge that, since only it can tell a `Set` from a row that was loaded with no group. The word is new because older clients would wait in vain after such a hit.

We would have liked `Invalidate` to drop the `Set`s before it too. But a group's tombstone is forgotten after a minute, and then nothing tells an invalidated group from one that never was. A lasting record would be lost in turn when two invalidations race a fill. So a `Set` is in no group. The story "a load in a group replaces no Set" tests that.

The server at first still took a written value for a row if it began like one, because `import --overwrite` wrote rows that way, and clients cut the current generation off any value. Both were guesses from bytes. Now the record's own flag decides: a read that names a group gets only fills, and `WP.LOAD` says `WRITTEN` of the rest. The import deletes and fills such rows instead.

## A fallback that hid a Set

A session set 399, the cache fell silent, and its read-through call gave the database's 480. Never falling back would abort bookings that need only rows. So the token has a bit, `Values`, which a server sets when the session writes or reads anything but a fill, a hint or a delete. With it, or with a mark, a read-through call waits as `Get` does.

| option | why not |
| --- | --- |
| A set of keys in the client's session | It does not reach the next service. |
| 64 bits for the keys that were set | It costs 11 characters. A session that reads a flag also depends on the unknown keys set before it, so most reads would set every bit. |
| A new format byte | Released Go clients keep such tokens joined, so a fan-out of 300 calls would carry 300 tokens. |
| Padding the token's last varint | A write of age zero in regions 4 to 7 ends with the same two bytes. The first test showed that. |

The bit is a padding byte in the era's varint, which every release parses. It does not follow a dependency through a fill or a delete: if A sets one key and then loads another, a reader of that row may still fall back on the first. Carrying the bit in fills would spread it to every session that shares a row with one that sets anything, which ends the fallback. So that case is still a known issue. The story "no fallback hides a value that the session has set or read" tests all three clients.
