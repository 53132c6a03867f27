# Replies and commands that no budget counted

- About: replies and commands that no budget counted
- State: open: large commands, and input buffers
- Commit: d81cdb6c
- Test: `TestNoCommandMakesALongReplyWithoutRoom`, `TestEveryCommandSaysHowLongItsReplyMayBe`, `TestADecisionThatAsksForRoomGetsIt`

**Found by** an independent model testing commands, and then by a sweep of some thirty kinds of call. Each came from up to 600 connections that did not read, on a node with a limit of 64 MiB and so a bound of 180.

| call | before | after | cause |
| --- | --- | --- | --- |
| `WP.DO GET` of 1 MB, pipelined | over the bound | 135 to 148 MiB | A decision's reply was made before anybody knew its size. |
| `HMGET` of one field 200 times, in `MULTI` | over the bound | 113 to 124 | Room was reserved for the value, and not for the reply. |
| `EVAL` with no key that returns 2 MB | 358* | 114 | The same, and any number of scripts ran at once. |

\* With the first two fixes in place. There were one to three runs of each, on a busy machine.

**Decisions.** A call tells its home how long a reply it has room for. The home makes no decision with a longer one, and sends the call back with the size. Its gateway asks the server for room at each tick, for up to 2 s. These were rejected:

- Reserving 2 MiB for every decision allows forty at a time.
- Dropping a reply that finds no room would lose what a plain `GETDEL` took.
- Having the server send the call again would give a call with no ID a new date.

**Reads.** A command's reply is measured before it is encoded. A long one waits for room, and the command runs again. A read that holds values gives them up before it waits, or all readers might wait for each other.

**Commands: tried and taken out.** Calls with thousands of arguments took 270 to 326 MiB, since a command counts only until it has all arrived. A budget for those of over 256 KiB, held until they were answered, brought that to 153 to 202. But an independent model testing it found that one client which stopped reading kept the whole budget, and got every other's large commands `BUSY` for 30 s. A charge would have to be given up whenever its connection waits for its client.

**A wrong guess.** With those in place `WP.DO` still reached 318 MiB. Output buffers grew to megabytes, went back to the pool, and were handed to connections with little to say. Replies are now queued in chunks.

**Two mistakes in the fix.** The size did not cross the wire, and the first test passed because a lone call has spare room. And a call that was sent back was passed by those behind it, which writes with `ID *` must not be. They now get no limit. Once the size did cross, the home took 400 MB for replies that it had refused. It now drops a call's buffers as that ends, and sends equal calls back without running each.

**Cost.** When more than two decisions are under way on a node, one with a reply of over 64 KiB takes a second trip to its home. With hundreds under way that is from 16 KiB. While unread replies are over their budget, pipelines are kept short.

**What is left.** A write by `WP.DO` with `ID *` reserves nothing for its reply, and [a smaller window for it failed](windows-that-ignored-replies.md). A connection that waits for its client keeps its input buffer, which is about the size of its largest command. `large_commands_pass_the_memory_bound.py` shows it. Hundreds of connections that pipeline reads of large values, and do not read, reached about 200 MiB. Large commands have no budget, as above.

**Tests.** `TestNoCommandMakesALongReplyWithoutRoom` takes all the room and calls every command that can have a long reply. `TestEveryCommandSaysHowLongItsReplyMayBe` fails for a command that it does not know. Also `TestADecisionThatAsksForRoomGetsIt`, `TestAWriteWithoutAnIDIsNotSentBackForRoom`, and `TestNoCommandTakesMuchForEachArgument`.

**A refusal that this added.** An independent model pipelined 400 `WP.DO` reads of 200 KB, and read the replies at 10 MB a second. Up to 191 got `BUSY`, since a decision waits only 2 s for room, where a read waits for its client. [That is fixed](../decisions/a-slow-readers-decisions.md).
