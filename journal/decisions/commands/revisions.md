# Revisions: a row from a lagging standby

- About: rows from a lagging standby
- State: current
- Commit: a97b8184

## The problem

A fill loses to every write that its miss did not see. That assumes that the database has every change that the miss *did* see. A standby need not. With PostgreSQL 200 ms behind, an update, a `WP.DEL` and a fill in another region left the old price cached for its whole TTL. Only the row can say how old it is, so writes and fills now carry its revision.

Since then, [fills whose values differ cancel each other](rows-that-never-go-back.md), and a revision [counts for a minute](pages-and-slow-loaders.md#how-long-a-revision-counts).

## Where a fill is judged

All but the last option were rejected by reasoning, before any code.

| option | verdict |
| --- | --- |
| The ticket carries the highest revision that the miss saw, and unseen writes are rivals anyway | Tempting, since the rule at replicas would not change. But a dot stands for all of its log's earlier writes, and a stand-in can bring a later dot without an earlier write's revision. It also leaves two fills unordered: a session could read revision 7 and then 5. |
| Order fills by revision in their versions | A fill's step has 16 bits to spare, and fills of a key with no tombstone start from different versions. |
| Keep the highest revision in the history, and kill any fill below it | Replicas purge a tombstone at different moments. One that has purged revision 9 takes a fill of revision 2, and one that has not kills it. They would differ until the TTL. |
| The same, with the time of the highest revision | An old 9 that one replica still has masks a new 7, which then fails to kill a 5 there. |
| A Pareto front of (revision, stamp) | Chosen. A fill is dead if a higher revision was given at or after its floor. Nothing from after a floor has been purged anywhere, so all agree. Earlier revisions were seen by its miss. |

The front has one element while revisions arrive in order. It is capped at 16 by letting the highest count for longer. That step [once lent a write the highest revision](../../bugs/rows/seventeen-falling-revisions.md). It depends on order, which could make one replica miss a fill that another shows, but only after a purge besides.

Two fills that race with different revisions both lose if the lower has the higher version. The next miss then loads again, and knows the higher one.

## STALE

The verdict makes a stale fill harmless to others, but its caller must not return the row either. So the answer has to account for the session's token, and a write does not wait for that. Making the coordinator wait would have put a read's machinery in the write path. Instead the entry server first *probes* the key with a fresh read, which covers the token and all that the region has acknowledged. That costs a fill with a revision one more round between replicas, and others nothing.

- A beaten fill used to be dropped unlogged. One with a revision is logged, since its session has seen that row.
- A compacted backlog keeps the entries that are on the front.
- A fill that failed for another reason has not been judged. The clients then read the primary, as they do when the cache is out of reach.
- The primary's row can be `STALE` too, if it changes again at once. Failing would abort a booking, and returning it blindly would excuse a loader that reads the standby. So the first refusal names the known revision, and the second row is held to that.

## Checks

The simulator's oracle calls it an *old row* when a session is shown, or may fill, a revision below one that it knows of. It skips that rule in runs whose tombstones last under a second.

| broken on purpose | first caught at seed |
| --- | --- |
| no verdict at replicas | 1017 |
| no probe | 29 |
| compaction ignores revisions | not in 12,000; a test of the store has it |

A write without a revision stores nothing more. Over five alternating runs on a busy machine, `BenchmarkReplicatedWrite` had medians of 124 µs before and 117 µs after, and `BenchmarkWriteThatEvicts` 1.66 and 1.68 µs, with the same allocations.

Reading the path found two faults. A fill that back-pressure held kept its history in a buffer that was reused. And a large `WP.LOAD` that had to be read again forgot that it wanted a ticket.
