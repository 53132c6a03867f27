# A plain write that waited in a short stall

- About: dating a write by its arrival
- State: open
- Commit: 84237a70
- Test: `TestAWriteThatWaitedInAShortStallUndoesNoLaterOne`

**Found by** reading, and listed as a limit. An independent test of the known limits, by a model, showed it on real processes.

**How it showed.** A node stood still for 50 ms. A client gave up on its `SET fare 399` after 20 ms, and wrote 455 through another node. The fare went back to 399.

**Cause.** [The guard](../../decisions/commands/late-plain-writes.md) counts only pauses of 75 ms, since it refuses every write in hand, and busy machines stall for less all the time.

**Fix.** The system says when a connection's newest bytes came. A write that had come before the end of a stall, which is a tick that is 10 ms overdue, is dated by its arrival. So it loses to later writes that it has not seen, such as its client's next one in the same node.

Its first round may find a write from the stall, made over 10 ms after that arrival. It cannot beat that one. Nor can it be acknowledged below it, since only clocks say which came first, and a wrong guess would lose it. So it fixes its version just above, and looks again for up to 40 ms. If the key gets a still later write, that one was surely not acknowledged before this one began, and this one is made out of sight below it. Otherwise it is refused. So a key in constant use costs no refusal, and neither does one that nobody else writes.

| `SET`s refused, of 12 writers for 5 s | no fault | one node stopped for 50 ms every second |
| --- | --- | --- |
| one key, one node | 0 of 2,811 | 0 of 28,859 |
| one key, three nodes | 0 of 7,866 | 0 of 20,658 |
| 100 keys | 0 of 23,208 | 2 of 22,329 |
| 10,000 keys | 0 of 24,168 | 0 of 23,388 |

That was one run each, on 32 cores with a load average of about 100.

**A wrong guess.** We had turned down `TCP_INFO` because it dates the newest bytes. That is the safe side here: a client that writes through one node and then through the next is not taken for one that gave up.

**Test.** `TestAWriteThatWaitedInAShortStallUndoesNoLaterOne`.

**Cost.** One system call for each read that has a write without an ID. The refusals above, as `TIMEOUT` with nothing written. A delete or an expiry cannot wait, and is refused at once. [Later](refused-in-a-short-stall.md), the wait grew, and deletes got it too.

**What is left.** [No complete fix exists](a-plain-write-behind-slow-reads.md#no-complete-fix-exists). This one misses a client that gives up within about 15 ms, or sends more on the connection after giving up, and a stall that is over before an idle node's tick is late, which may be 34 ms. It needs Linux.

A client that sends more could be caught by dating all of a read's commands from the stall's start, if they came in several segments. That was weighed and not built: every client that shares one connection among its callers sends so, and would get `TIMEOUT` on contended keys at each hiccup of a healthy node. A resend, as in `resent_write_undoes_a_later.py`, is a new command on a new connection, which no node can tell from a new write.
