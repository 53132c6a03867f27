# A connection's window ignores the replies that it cannot see

- About: one pipeline that took a node far past its bound
- State: open; a fix undid writes, and was taken out
- Commit: 112cc523
- Test: `TestUnreadRepliesOfWritesWithoutAnIDKeepToTheirBound`

The project's own records admitted both cases. A window of 1,024 calls shrinks once large replies have been made, but a pipeline fills it before the first. A fix was built, and taken out again.

These are single runs on three real nodes with a limit of 64 MiB, and so a bound of 180. No client read for 6 s.

| pipelines | as it is | with the fix |
| --- | --- | --- |
| one, of 1,000 `WP.DO ... ID * GETEX` of 1 MB | 760 MiB, and 416 calls timed out | 129 MiB, and none did |
| 8, 24 and 48 of those | not run | 131, 162 and 647 |
| 600, of 200 `WP.GET`s of 1 MB | 266 | 161 |
| 600, of 1,000 `WP.GET`s of 60 KB | 561 | 220 |

## What was built

**Writes with `ID *`.** Such a write [cannot be sent back for room](room-for-every-reply.md), so each of the 1,024 makes its reply. The fix gave one that can return data, such as a pop or a script, a sixteenth of the window.

**Reads.** A profile had 470 MiB of requests, and not of replies. A connection whose first reply waits for room has nothing unread, so it goes on to fill its window. The fix kept 32 calls in line while that reply was being fetched and the budget was used up.

## Why it failed

An independent model testing the fix sent such pipelines to a far home. A thousand `LPOP`s took 6 s, for 0.14. It then sent 600 `GETSET`s, hung up after 1 s, and wrote each key again on another connection. The node went on with the old input, and **undid 423 acknowledged writes**. With the fix taken out, none were.

Input that waits for the window is not dated, as input behind a timeout or a plain read is. So any smaller window lets more writes without an ID land late. The half for reads went too, since a write can wait behind those for 5 s. That was reasoned, and not shown.

A fix must first guard the writes that have waited for the window. Those beyond the first 1,024 of a pipeline [lack that guard today](../writes/a-write-behind-far-decisions.md).

## Test

`TestUnreadRepliesOfWritesWithoutAnIDKeepToTheirBound` is expected to fail. In virtual time, where no call times out, one connection holds 120 MiB of replies. Its limit of unread replies and its window allow 96. With the fix that was taken out, it passes.
