# A Set is a value, and a SetRow is a hint

- About: a `Set` that a racing load replaced
- State: current
- Commit: fdaf8954
- Test: `TestOnlyRowsThatFollowAValueEndTheirReadersFallback`

A write that raced a load was "disputed", and the next load replaced it. A session set 399 and then read 480, three times of three. More cases could not help, since a late old row and a new value are the same command. Now the caller says which it is. That costs one load for each `SetRow`, and a late `Set` of an old row stays.

A first trial told a hint by the key's list of revisions. That list is bounded and is forgotten, so the record now has an item of its own. Earlier releases' writes lack it, and [a replay adds it](../../bugs/rows/hints-of-earlier-releases.md).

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

The bit is a padding byte in the era's varint, which every release parses. The story "no fallback hides a value that the session has set or read" tests all three clients.

## A Set behind a row

At first the bit did not follow a dependency through a fill or a delete. If A set a fare and then loaded a tax, a reader of that tax could still fall back on the fare, and miss a `Set` in its causal past.

The client must decide while the cache is silent, so the proof has to be in its hands already.

| option | verdict |
| --- | --- |
| A flag in each fill, hint and tombstone | It is exact for hits. But a tombstone is forgotten after a minute, and its miss still shows the delete. So every miss would need the bit, and with it every load. It also changes stored records. |
| One bit for the cluster: "a value was written" | One `SET` from a shell would end every application's fallback for good. |
| Tell clients which prefixes have values, and fall back for other keys | It would keep the most, even for a booking that has set a hold. But a client's list is older than its token, and the first `Set` of a prefix may lie between. The token would have to carry the list, which released Go clients cannot merge, or that `Set` would have to wait until every list had lapsed. |
| A flag or a reserved key in each shard | Copies, backlogs, salvage and checkpoints would each have to keep it ahead of the rows. |
| **Nodes keep a set of mixed prefixes** | Chosen. Clients, tokens and records stay as they are. |

These were compared on paper, and only the last was built. An entry server adds a key's prefix before it sends a write of a value, or any write of a session with the bit. Each link and journal carries new prefixes ahead of its next frame, as it does dictionaries. So whatever route a write takes, its prefix has gone first, and no message is sent for it alone. A read of a key with a mixed prefix gives the bit. That replaces the test of each value that a read returns.

- **It spreads.** If bookings that set holds also load fares, a search that reads one fare no longer falls back. It may well depend on a hold, and the token cannot say which keys were set.
- **A blind write takes no bit.** Otherwise one worker that deletes changed rows for several applications would mix them all.
- **`WP.SYNC` gives the bit only if some prefix is mixed.** It used to give it always, and one stream would then have mixed the prefixes of an application that has only rows.
- **The set is bounded.** After 1,024 hashes of 8 bytes, every prefix counts as mixed.
- **Released data has no such notes.** A replay that meets a value before any prefix takes every prefix for mixed. A released token gets the bit at its next read. Until then its bytes are those of a session with only rows, and no client could tell.

The simulator's oracle checks every token that it is given: one without the bit must have no value in its true past. `TestOnlyRowsThatFollowAValueEndTheirReadersFallback` covers forgotten tombstones, replays, checkpoints and replaced disks, beside an application that must keep its fallback. Two conformance stories put a `Set` before a load and before a delete.
