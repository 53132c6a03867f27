# What an expiry costs

- About: why the calendar has small buckets, and visits them in batches
- State: current
- Test: `TestACalendarLosesNoRecord`

## The problem

A booking's cart and holds live for five minutes, and no benchmark runs that long. So none showed what it costs to free them. With lives of six seconds, `BenchmarkCopies` reaches a steady state, and there **expiring and purging cost 1,440 ns for each copy of a write: as much as settling it.**

The calendar keeps one time for a bucket of 8 to 32 keys. Keys come due at random, so each expiry read the head and the end of about 24 cold records, and its purge did so again.

## Options

| option | verdict |
| --- | --- |
| A list of keys by the time that they are due | Not built. It takes 4 to 10 bytes for each write with a TTL, until that ends, so a key that is written often would need the calendar as well. A planned restart would have to carry it. |
| Sweep less often, so that a bucket has several due | Not built. By arithmetic, it gains threefold only at a sweep every 30 s, and memory and `DBSIZE` lag by that much. |
| Times of four bytes | Not built. They need a base that moves, or whole seconds. |
| **Buckets of 2 to 8 keys, eight visited at once** | Built. Only records that can be due have their ends read. A second level lets a pass skip 32 buckets at once. |

ns for each copy, in three turns on a busy machine: 887, 1,393 and 1,720 before, and 561, 638 and 747 after. The first of those before fell in a quiet moment, when settling too took 908 ns against 1,165.

On a quiet machine it went from 843, 862 and 962 to 367, 357 and 390, with the store's other changes.

## What it costs

Each of a store's two calendars now takes 1 to 2 bytes a key as the table grows, in place of 0.25 to 0.5. That is now charged to the arena, and was not counted before. A planned restart joins buckets by four, so its note is no larger.

About half of what was left was still the look at neighbours, and a third making and dropping the tombstone.

## Eighths

Most neighbours have no time at all. So a bucket also has a byte, with a bit for each eighth of its hashes in which a record was noted. A visit reads only those records. In three turns, side by side, a copy's share went from 656, 617 and 664 ns to 526, 485 and 500. The byte adds an eighth to a calendar. A planned restart does not carry it, and begins with every bit set.
