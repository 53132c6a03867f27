# A write that waits behind far decisions undoes later ones

- About: an abandoned pipeline that undoes later writes
- State: fixed
- Commit: 14b2d311
- Test: `TestAFarPipelineThatWasGivenUpUndoesNoLaterWrite`

An independent model testing [a smaller window](../storage/windows-that-ignored-replies.md) suspected this from the code. A second model showed it on real processes, with no fault.

A client in eu-west pipelines `GETSET`s of keys whose home is us-east. It gives up, and sets those keys on another connection to the same node. Each `SET` is acknowledged. The node goes on with the old input, and replaces them. These are single runs.

| pipeline | the client | later writes undone |
| --- | --- | --- |
| 30 plain `GETSET`s | gives up after 0.7 s, and hangs up or does not | 22 of 30 |
| 30,000 by `WP.DO` with `ID *` | gives up after 1 s | 197 of 300 |
| the same | also hangs up | 4 of 300 |
| 8,000 | hangs up after 0.3 s | 0 of 80 |

[Guarantees](../../../docs/reference/guarantees.md#late-writes) allow it, since the old writes had no ID and got no answer. But [the manual](../../../docs/reference/commands.md#writes-without-an-id) says that a node notices when a write has waited inside it.

## Cause

A connection's plain decisions take a round trip each, and its `WP.*` calls take one for each window of 1,024. `writeOrder.queued` counts neither wait. It counts only steps that wrote nothing, yielded or timed out. So the writes behind them are judged as new.

## What was tried

Both fixes add the wait to `queued`, so that a write is refused if its key was written meanwhile. Both were taken out, since they refuse callers who are still waiting.

| wait that counts | gain | harm, where none was refused before |
| --- | --- | --- |
| For the window, in `conn.handle` | Of 200 writes beside 20,000 `WP.DO`s, none was undone, where 128 were. Plain pipelines gain nothing. | A lone loader that sent `WP.SET` with `ID *` twice for each of 150,000 keys got 98,134 `TIMEOUT`s. Two loaders of the same keys got 59,258 in 200,000. |
| Also for a plain step that went to another region, in `noteStep` | The test below passes. | Four far clients that each pipelined `INCR`, `INCR`, `HSET` and `EXPIRE` on shared keys got 38 `TIMEOUT`s in 160 calls. |

By reading, the lone loader takes its own writes for another's, since a `Line` remembers only 4,096 versions. That could be mended. The others cannot be told from a client that has given up but stays connected.

Applying the guard only once the client has hung up might avoid that harm. It was not tried.

## The fix

A refusal is better than a lost write, so a write's deadline now counts from its arrival, and both waits count. The wait for the window counts only on a connection that has sent a `WP.DO` with `ID *` since its last such wait, which spares loaders of `WP.SET`. Pipelined decisions of one kind now share their trips, so fewer wait that long.

These are two runs of each build, on two regions of three nodes, with the client in the far one:

| case | before | after |
| --- | --- | --- |
| 30 plain `GETSET`s between `INCR`s, given up after 0.7 s: later writes undone | 25 and 25 of 30 | 0 and 0 |
| 30,000 by `WP.DO` with `ID *`, likewise | 210 and 212 of 300 | 0 and 0 |
| Four clients pipeline `INCR`, `INCR`, `HSET` and `EXPIRE` on shared keys: refusals | 0 of 160 | 0 and 0 |
| A lone client sends `WP.DO GETSET` with `ID *` twice for each of 15,000 keys: refusals | 0 of 30,000 | 0 and 96 |
| The same in the home | 0 | 0 and 0 |

The 96 are needless: by reading, that client takes its own writes for another's, as above.

## Test

`TestAFarPipelineThatWasGivenUpUndoesNoLaterWrite` has the plain pipeline, in virtual time.

The wait for the window has no test. In virtual time a connection is a pipe, which cannot tell a node that more input is waiting. A test that tried to fit its input in one read failed 10 times of 10 without the fix, and still 4 of 20 with it, probably when the input came in pieces. On real processes a stall could refuse the old writes, and hide the bug.
