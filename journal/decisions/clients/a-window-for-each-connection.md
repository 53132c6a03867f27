# A slow server's backlog stays in the client

- About: calls that were given up, a client that is starved itself, and what each rule of the Go client's load control is for
- State: current
- Test: `TestAnOverloadedServerWorksOnlyForCallersWhoStillWait`

## Calls that were given up

The Go client wrote every call at once. Sockets hold megabytes, so a slow server worked through calls whose callers had left, ahead of those that were still wanted. A cancelled call was even copied to a second server.

A connection now has at most 512 commands in line, and as many again as its server took in the last 100 ms. The rest wait in the client, and are dropped once they are given up or answered elsewhere. Calls that the server has put off do not count, and a `PING` passes the backlog.

In the test, a server does 1,000 reads a second, and gets 2,000 for 10 s from callers who wait 1 s. It runs on a fake clock.

| | reads that the server did | callers who got an answer |
| --- | --- | --- |
| no window | 20,001 | 1,998 |
| a window, and no call is sent with less than a mean trip left | 11,541 | 1,999 |
| **a window, and the newest go first while callers give up** | 11,107 | 10,188 |

The second row was the first design. Its calls all left with just a mean trip to spare, by a mean that lagged, and nearly all came too late. A wider margin would fail calls early after a pause. Always sending the newest would let old calls time out in a burst that could be served whole, and that aborts bookings. So the order changes only for 100 ms after a call has been given up.

A server that was paused with 5,000 reads used to do them all again on waking. It now does about 512.

**Left:** callers who wait less than the line takes, which is 100 ms and 512 commands, still get nothing from an overloaded server. Node.js and Python have no window, though they never copied a call that was given up.

## A client that is starved itself

The watcher already counted only the time that it meant to sleep. But it may run before a reader whose answer has come, or before the writer that holds its `PING`. So it now asks, before it calls a connection silent or ends a call:

- Has the `PING` left?
- Are there bytes in the socket, or in the reader's hands? A call then waits until the reader has passed its deadline, for a quarter of the timeout at most.

Node.js had the second fault for timeouts, since timers run before sockets are read. Python reads first.

## What each rule is for

We meant to replace the client's load control with a few rules. **It grew instead,** by the window and [contests](leaving-a-starved-machine.md), and only the sharing of keys between fallbacks went. A throw-away build switched off one rule at a time.

The stand-in had four one-core machines, for single runs of 10 s. Its host was busy: three runs with nothing off that mattered did 223,000, 288,000 and 292,000 of 300,000 a second. So only large differences count.

| without | overload: booking p99, ms | a starved machine and a kill: p99; hedges; retries | in the tests, on a fake clock |
| --- | --- | --- | --- |
| nothing | 2,933; 2,851 | 1,950; 237; 780 | |
| the gate | **7,930** | | its own test fails |
| contests | | 3,244; 202; 694 | its own tests fail |
| trials by `PING` | | 3,555; 895; 7,985 | a server that crawls holds up 1,035 reads, not 12 |
| the two questions above | | 2,785; 1,098; 3,471 | its own tests fail |
| rests | | 3,703; 431; 448 | a cut-off server refuses 40 calls, not one |
| the window | | 2,949; 50; 311 | see above |
| the budget for resends | 2,114 | 1,573; 75; 212 | every call that is turned away is sent twice |
| longer pauses for stranded calls | | 1,532; 82; 554 | calls fail in a cut that is shorter than their timeout |
| feeds that give way | 3,768 | | its own test fails |
| rounds | 3,047 | | a queueing server gets as many writes as a distant one |
| the gap between writes | 2,671 | | nothing fails |

Without its steering, a direct client beside a starved machine had a p99 of 1,712 and 2,294 ms, against 1,589 and 1,466.

No run showed a gain from the budget, the stranded calls' pauses or the gap. But none had the storm of refusals, the cut or the deep pipelines that those are for, so they stayed. The budget and the pauses could probably be one rule.
