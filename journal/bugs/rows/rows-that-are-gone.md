# A deleted row came back after "no row"

- About: a deleted row after "no row"
- State: fixed
- Commit: dea40109
- Test: `TestAbsenceCancelsRacingFillsAndNoWrite`, `TestACachedAbsenceIsShownOnlyToLoadsThatAskForOne`

**Found by** independent tests of the Go client, and of the Node.js and Python clients, each by a model.

## How it showed

A read-through told a session that a row did not exist. Its next one gave the deleted row: from before a fallback, or from another caller's slower load. The cache's delete had yet to come.

## Cause

A loaded row leaves a fill or a mark in the token. A missing row left nothing.

## Fix

When the primary lacks a key, all three clients answer the miss with `WP.FILL ... ABSENT`. That stores the tombstone which a lost fill leaves, with a digest that no value has, and the rules for fills do the rest. It cancels every row whose miss did not see it. It lies just above what its own miss saw, so it erases no other write. It has no revision, so for a minute the key's tickets ask for the primary, and a late `SetRow` is loaded again.

If the cache cannot be told, as in a fallback or by a user that may only read, the client marks the token as a fallback does, but counts none.

A loader of one row says "no row" by an error of the application's own, which the client cannot tell from others, so any error of a load of one key counts. In Go the caller's own cancellation does not. The error of a loader of several keys records nothing: it reports missing rows by leaving them out.

## What failed

The first fix marked the token for every missing row. [That did harm to other keys](a-missing-row-that-hid-other-keys.md). Deleting the key would erase a write that the miss did not see.

## Test

The story "a row that the database lacked does not come back", `TestAbsenceCancelsRacingFillsAndNoWrite`, and a test of each fake. The simulator's clients answer about one miss in seven so.

## Cost

A missing row costs a write, and a tombstone for a minute, which counts against the allowance for deletes of keys that have no value. In that minute every session loads the key from the primary, warming skips it, and a `SetRow` of it is loaded once more. A loader's error costs the same, and drops a cached value that its miss had passed over. No stored format changes.

## Caching an absence

A hundred reads of a missing row made a hundred loads. These options were weighed by reasoning.

| option | verdict |
| --- | --- |
| Clients store a marker as the value | `Get`, stock clients and older clients would return the marker. |
| Loads take the tombstone above for a hit | It is forgotten after a minute, stands for errors too, and often has no version of its own. |
| A live fill with the digest of an absence, which replicas show only to loads that ask | Chosen. Races, TTLs, groups, eviction and fallbacks then need no new rule. |

`WP.ROWS` has no way to report one, so a hit takes a `WP.LOAD` as well. The tests are the two stories of cached absences, `TestACachedAbsenceIsShownOnlyToLoadsThatAskForOne` and one for each fake. The simulator caches about half of its absences, checks that ordinary reads miss them, and judges a load that is shown one as it does a miss.
