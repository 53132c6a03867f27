# A plain write that waited behind reads, and what is left

- About: an abandoned write that lands late, and why no fix is complete
- State: open
- Commit: 5e3c11c3
- Test: `TestAPlainWriteBehindSlowReadsUndoesNoLaterOne`

**Found by** reading, and listed as a limit. An independent test of the known limits, by a model, showed it on real processes.

**How it showed.** A client sent `SET fare 399`, gave up, and wrote 455 through another node. The first `SET` then ran, and the fare was 399 again. It had waited behind 5,000 reads of its own connection, or in a node that stood still for 50 ms.

**Cause.** [The guard](../../decisions/commands/late-plain-writes.md) counts only pauses of 75 ms, and time behind commands that timed out.

**Fix, for the first.** A connection adds up how long its input has waited behind reads since its last write. Beyond 100 ms, a write is refused if its first round finds a version from that time. A key that nobody else has written is written as before, so bulk loads and long pipelines go on.

**Test.** `TestAPlainWriteBehindSlowReadsUndoesNoLaterOne`.

**Cost.** Such a write gets `TIMEOUT`, with nothing written, even if its client was patient and the other write was a stranger's.

## No complete fix exists

Let a node find `SET fare 399` in its socket just after `SET fare 455` was acknowledged elsewhere. Either 399 was sent first, abandoned and delayed, or it was sent afterwards. The network and the sender's buffers can delay it for any time, so the node may see the same bytes at the same moment in both cases. To write it is wrong in the first, and to acknowledge it without effect is wrong in the second. Only a refusal is right in both, and that would refuse every overwrite of another connection's value. So a write needs a time from its sender, which is what an ID is.

What a node can do is refuse writes that it knows to have waited. These further steps were weighed by reasoning, and not built:

| option | verdict |
| --- | --- |
| Count stalls of 20 ms as pauses | Busy machines stall that long all the time, and each would fail every plain write in hand. |
| After such a stall, refuse only keys that were written during it | That also refuses a client that writes a key through one node and then through the next. With the kernel's time of arrival it would not, but hot keys would still get errors at every hiccup. |
| Acknowledge such a write without effect | A version may lead the clock, so it cannot show which write came first. A wrong guess loses an acknowledged write. |
| Count the time behind the connection's own writes | A stream of writes never empties its socket, so a load would be refused for every key that others had written since it began. |

The second was [built later](a-plain-write-in-a-short-stall.md), with a way round those errors. A client can still be overtaken by its own write if it abandons a long pipeline of writes, or if the network delays it.
