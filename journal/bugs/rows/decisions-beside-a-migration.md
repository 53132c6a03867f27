# A migration kept a counter that had started from nothing

- About: a counter or hash that started from nothing
- State: fixed
- Commit: 5fb4e5d5
- Test: `TestAMigrationSucceedsOnlyOnceDecidedValuesAgreeWithTheSource`

## How it showed

Clients write to the old cache and then to Waypoint. With a counter at 41, one `INCR` ahead of the import left 42 in the old cache and 1 in Waypoint. The import saw a value, kept it, and reported success. An `HSET` likewise left a hash of one field, with no TTL. The manual only told users to stop such commands.

## Options

| option | verdict |
| --- | --- |
| Always replace a decided value with the source's | If clients have already moved, that undoes acknowledged decisions, and can hand a hold to a second owner. |
| Add the source's count to Waypoint's | The source has those increments too. |
| Refuse decisions on missing keys during an import | Clients write to both caches before the import begins. |
| **Compare after the copy** | Chosen. |

After each batch, the import reads its keys back, and compares the decided ones with the source's, up to 20 times. Under `WATCH`, it replaces one whose entries the source all has, since that loses nothing. It fails for the others, unless `--overwrite` says that the source is right. The comparison also finds an increment or an `HDEL` that raced the copy. It costs one more read of each batch, and of each decided key at the source. That was not timed. [A later design](a-migration-proves-its-result.md) compares every key.

## What no design avoids

Take two histories of a counter.

1. It is 5. A client increments it in the old cache, and stalls. The import reads 6, and ends. The client's `INCR` reaches Waypoint.
2. It is 6. The import reads 6, and ends. A client increments it in the old cache, and its `INCR` reaches Waypoint.

The import and Waypoint see the same bytes at the same times in both. The right count is 6 in the first, and 7 in the second. So no import that ends can be right in both, unless clients pause or give their increments IDs that the old cache keeps. A later import does find the difference.

## Test

`TestAMigrationSucceedsOnlyOnceDecidedValuesAgreeWithTheSource`, whose last part plays the first history.
