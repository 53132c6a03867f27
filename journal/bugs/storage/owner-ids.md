# A node could run out of owner IDs

- About: more stores than an arena could name
- State: fixed
- Commit: 762c5eb9
- Test: `TestAnArenaHoldsTheTablesOfEveryShard`

Found by a model's reading of the code, and then shown by a unit test.

## How it showed

The 32,768th table of an arena panicked with "the arena is out of addresses". A node has that many in a region of three nodes with 16,384 shards and one scope, once each shard has a key.

## The cause

Each table took two of 65,535 IDs, one for its records and one for its segments.

## The fix

It takes one. A segment has a mark where a record has its key's length, in what was padding. Scopes are refused beyond 32,768 shards in all, so half of the IDs are left for tables that are still being freed.

## The test

`TestAnArenaHoldsTheTablesOfEveryShard`.

## The cost

One comparison for each block that compaction moves.
