# Writes that race a load

- About: a write that races a load
- State: replaced by [values and hints](../../../docs/design.md#rows-of-a-database)
- Commit: 48482cc3

## The problem

A row goes from 480 to 399. The first change's `Set` is slow, and lands while a reader is loading 399. A write beats every fill that did not see it, so the reader's next read-through gave 480. It did so in all three clients, and also after a `SetRow` of a lower revision that came late. The conformance stories `writeRacesLoad` and `writeComesLate` show both.

## Options

Only the last was built. The others were weighed by reasoning.

| option | verdict |
| --- | --- |
| Tell the loser, and mark its token as for a fallback | It covers a write that came first. One from another region comes after the fill was answered, and after other sessions have hit it. |
| Let the write and the fill cancel, as two fills do | A plain read would miss an acknowledged write. |
| Distrust every write that follows a recent fill | `GetOrLoad`, `Set`, `GetOrLoad` is ordinary, and must give what was set. |
| Mark the token of whoever reads such a value | Plain readers would get marks, which the released Go client refuses. |
| Keep the write, but make it a miss for read-through calls | Chosen. |

A write is *disputed* if a fill with another value was logged after it began, or if a higher revision was given. Histories already had both facts, so nothing new is stored. A history that may show a dispute is no longer trimmed after a minute, or the old row would come back for a session that paused. The miss asks for the primary, since a plain `Set` gives no revision to judge a standby by. Its fill has seen the write, replaces it, and ends the dispute.

A hit used to be a `WP.GET`, which cannot tell a read-through from a plain read. `WP.LOAD` takes one key and leaves the path of local reads, so there is a new command: `WP.ROWS` is `WP.MGET` without disputed values.

The usual race, a slow load of an older row, cannot be told from this one. It now costs one more load. Django's `get_or_set` with a constant default reads plainly first, so that the constant replaces no write.

**A wrong guess:** that a later fill of the same value cleared a write whose own revision it had replaced in the history. A newer row may have come between the two. It showed on starved processors, where clients' IDs led by 50 ms and more, so that only revisions could tell: 3 of 16 runs gave a session an older row. That fill's revision now stands for the write's.

## A `Set` that comes last

A `Set` without a revision that *begins* after a newer row was cached looks exactly like the next change, and wins. The cache gets the same commands, with the same times, whether the fare went back to 480 or the application sent an old 480 late. So no rule can refuse one and keep the other, short of never giving a `Set`'s value to a read-through call, which released programs rely on. It is the application that writes an old value last, and only `SetRow` or a delete settles that race. `writeComesLate` shows both sides. Between regions, "begins" is judged by their clocks.
