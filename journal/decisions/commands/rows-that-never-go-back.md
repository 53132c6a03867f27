# Rows that never go back

- About: racing loads, fallbacks and warming from a standby
- State: current, but [digests are longer](../../bugs/rows/rows-with-one-digest.md)
- Commit: 255188aa
- Test: `TestNoSessionGoesBackWhileRowsChangeAndARegionIsCutOff`

## The problem

A booking that carried its token was quoted 399 and charged 480. A fill already lost to every write that its miss did not see, but there were three other ways to an older row.

| how | before | now |
| --- | --- | --- |
| Two regions load a key together, and the earlier row gets the higher version | 20 of 20; in a group, 16 of 40 | 0 of 60; 0 of 40 |
| A caller falls back to the database, and its token says nothing of that | always | never, in three clients |
| `Warm` takes a standby's rows for current, and undoes an invalidation | always | the rows are skipped |

The rule is now: once a session has been given a row, no later read-through gives it an older one. `TestNoSessionGoesBackWhileRowsChangeAndARegionIsCutOff` tries it with no revisions, late deletes, a lagging standby and a cut. In one run of the old code, 38 reads failed it. Six runs of the new made 22,960 reads, 4,169 of them fallbacks, and none went back.

Only the chosen options below were built. The others were weighed by reasoning.

## Loads that race

| option | verdict |
| --- | --- |
| Order fills by the time of their miss, or of their arrival | Loads that overlap may read the database in either order. |
| Keep in the token when the session last loaded | A session that only *hit* the newer fill has loaded nothing. |
| Let any two concurrent fills cancel | A crowd in two regions would never cache a row that did not even change. |
| Cancel by time: a fill dies if another came after its miss's watermark | The watermark stands still in a partition, so no changed row could be cached again. |
| Cancel by dots, if the values differ | Chosen. It is the rule for writes, with a digest beside each dot. |

A history keeps each log's latest fill, and its latest with another digest. Whatever a fill's own digest, its latest rival in that log is one of the two, and the join stays commutative. By arithmetic a filled key takes about 12 bytes more. Two different rows have the same digest once in four billion races.

What it needed besides:

- **A beaten fill is always logged**, as a tombstone with its digest. It used to be dropped unless it had a revision, and its session then had nothing in its token to keep another region's older fill away.
- **Generations are exempt.** Each region makes up its own, so they would have cancelled for ever. The rows behind them still cancel.
- **A way to come to rest.** Regions learn of a clash at the same moment, and load again together. With a row that differs at every load, two regions were still at it when the test stopped them at 30 loads, three times of three. After two clashes in a row the higher-numbered region now sits out one load, and the same test takes 5 loads. One clash costs no wait.
- **The primary, for a group's row that was filled in the last minute.** It may change with no new revision, so nothing else could refuse a standby's copy. The ticket asks for that with a `!`.

We first counted every fill that a replica held against a bulk fill. Two imports of one file then refused each other, since a fill that is logged is not yet in view. Only fills in view count; the others remain rivals if they differ.

The simulator's oracle now fails a session that is shown a fill whose miss preceded a row it had been given. In return it excuses a miss of a key that has two fills. 12,000 schedules passed.

## Rows that the cache did not take

The client may have reached no server, may not know the cluster's time, and in two languages cannot read a token.

| option | verdict |
| --- | --- |
| An error in place of the fallback | It aborts bookings in the very outage that the fallback is for. |
| A flag: this session now always reads the primary | One miss of a read-only user would send all its reads to the database, for good. |
| A mark that lapses after a minute | The delete may be held up for longer, as it is in a partition. |
| A 64-bit filter of keys, which the first server dates | Chosen. |

The client joins the filter to its token as plain text. A server takes it in, and answers `WP.LOAD` of those keys with a miss unless the value was asked for a minute after that date, since it may be a standby's. So the session loads from the primary and refills, which also repairs the cache for others. Unmarked sessions keep the quick path of `WP.GET`; clients tell the two apart by a token's first letter. A token that would pass 128 bytes lists fewer recent writes, and at worst marks every key, in two bytes.

The filter never empties, so a session that lives for days and has fallen back reads through `WP.LOAD` from then on. It still gets hits.

## Warming

Allowing 5 s by default would have passed the first story, and failed one with a slower standby. Allowing a minute fails at once, since rows of that age are refused. So a bulk fill can say `~`: it is judged as old as its query, but loses to every write of the minute before. That is the default, and a caller that reads the primary says so.

A generation's own time was the wrong test of whether its group had been invalidated: any reader of a cold cache begins one, and the whole group was then skipped. A second fill of the group's key now asks the server.

## Writes that store the row

A value stored by `Set` beats every fill that did not see it, even one of a newer row. See [Writes that race a load](disputed-writes.md).
