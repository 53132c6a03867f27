# SCAN cursors that a float rounded

- About: `SCAN` cursors above 2⁵³
- State: fixed
- Commit: 62c97fe3
- Test: `TestEveryCursorSurvivesAFloat`

Found by an independent test of scopes and pipelines, by a model.

## How it showed

node-redis 4 listed 9,983 of 10,000 keys of a scope in the sixth region, with no error.

## The cause

A cursor was the shard times 2^40, and a scope's shard numbers grow with its regions. From shard 8,192 on it passed 2^53, and the client keeps it in a float.

## The fix

A replica's position needs 28 bits, so the shard's top three bits moved into the unused ones below 2^40. Cursors of the first 8,192 shards are as they were, and one above 2^53 is an invalid cursor.

A smaller shift would have been simpler. But an `export` of the last release makes its own cursors, and would have met different shards.

## Tests

`TestEveryCursorSurvivesAFloat`.

## Cost

An older `export` fails, with an error, on shards from 8,192 on.
