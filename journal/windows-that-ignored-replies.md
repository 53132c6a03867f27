# A connection's window ignored the replies that it could not see

The project's own records admitted both cases. A window of 1,024 calls shrinks once large replies have been made, but a pipeline fills it before the first.

These are single runs on three real nodes with a limit of 64 MiB, and so a bound of 180. No client read for 6 s.

| pipelines | before | after |
| --- | --- | --- |
| one, of 1,000 `WP.DO ... ID * GETEX` of 1 MB | 760 MiB, and 416 calls timed out | 129 MiB, and none did |
| eight of those | not run | 131 |
| 600, of 200 `WP.GET`s of 1 MB | 266 | 161 |
| 600, of 1,000 `WP.GET`s of 60 KB | 561 | **220** |

**Writes with `ID *`.** Such a write [cannot be sent back for room](room-for-every-reply.md), so each of the 1,024 made its reply. One that can return data now takes as much of the window as the longest reply would. Those are pops, scripts, `GETEX`, `GETSET`, `GETDEL` and `SET` with `GET`. Reserving from the node's budget was not built: it has room for five such replies, so one connection's far calls would hold up every other's.

**Reads.** A profile had 470 MiB of requests, and not of replies. A connection whose first reply waited for room had nothing unread, so it went on to fill its window. It now keeps 32 calls in line while that reply is being fetched and the budget is used up.

**Cost.** A connection has at most 16 such writes under way, whatever their replies turn out to be. Calls with a client's ID are as before.

**What is left.** Each connection still holds its buffers and some dozens of calls, so hundreds pass the bound of a small node. So can dozens that each have 16 long replies under way: 24 of the first kind of pipeline took 162 MiB, and 48 took 647. One that has asked for `WP.UNORDERED` keeps its whole window, since its other sessions must not wait for one reply.

**Tests.** `TestTheWindowBoundsTheLongRepliesOfWritesWithoutAnID`, which covers every command that writes, and `TestFewCallsLineUpBehindAReplyThatLacksRoom`. Both fail without their fixes.
