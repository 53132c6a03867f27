# A crowd of TLS handshakes

- About: ten thousand TLS clients at once
- State: open
- Commit: 8548606b

## The problem

With TLS and 10,000 connections, [a survey](../../measurements/figures-on-one-machine.md#stock-clients-at-commit-a812fc7) found a p99 of seconds, and 2,187 timeouts in one run of three. It mixed connecting with reading. So a small Go program did the two apart: 10,000 clients connect at once and log in, and then each reads one key in a loop. Another process, connected beforehand, sends a `SET` every 5 ms.

Connecting was the trouble. A handshake costs the server 0.4 to 0.5 ms, a third of it in the key exchange, and all 10,000 ran side by side. Each ended late, and connected clients queued behind them. With a timeout of 1 s and a retry, the crowd **never got in**: 37 clients in 30 s, after 287,000 attempts. The node spent all its time on callers that had left, or were about to.

## Options

| option | verdict |
| --- | --- |
| Leave the crowd in the system's backlog, first come first served | Valkey does. It got through on one shared core, and collapsed like us in all three runs below. The oldest caller is the one whose time is nearly up. |
| Resume sessions, or drop the post-quantum exchange | Not tried. The first outlives a rotation of keys, the second saves a fifth, and neither stops a collapse. |
| **Take turns: begun handshakes first, then the newest** | Chosen. Links already took turns, in order of arrival. |

A waiter whose caller has hung up leaves the line, so it costs no computing and holds no place among `max-clients`. Handshakes let the poller in after every three or so. On a node that is full of calls that would starve them, so they then go on for as long as the calls took, up to 25 ms. There is one line for every two threads. Links get the same order, without the catching up.

## A second look that doubled the tail

Once connected, the p99 was three to five times the median, where Valkey's is 1.2 to 1.5. A reader looks at its socket again 250 ms after a burst, for an end of stream that came with the data. With 10,000 busy connections a call takes about that long. So nearly every call also cost a timer and a read, and those goroutines jumped the poller's queue.

The deadline now moves on while input keeps coming, and grows with the number of clients beyond a thousand. On one shared core, growing alone took reads from 41,000 and 43,000 a second to 48,000 and 49,000, and left the p99 at 650 to 690 ms. Moving it on brought that to 1.3 times the median.

## Results

Three nodes on three cores of a quiet 32-core virtual machine, with all clients at one node. Valkey 9 is one process, with no replica. Three turns each.

| | 6c62179 | turns alone | both changes | no TLS | Valkey with TLS |
| --- | --- | --- | --- | --- | --- |
| with a timeout of 1 s: clients that got in | 40, 108, 2 in 16 s | | **all, in 8.8, 8.5, 8.9 s** | | 1,511, 16, 45 in 16 s |
| the other client's p99 meanwhile, ms | 835, 790, 982 | | 120, 166, 131 | | 486, 1,165, 1,128 |
| with no timeout: seconds until all are in | 5.5, 5.3, 5.2 | 6.1, 6.4, 6.2 | 6.3, 6.0, 6.5 | 0.6, 0.6, 0.7 | 6.2, 5.9, 5.6 |
| reads a second, in thousands | 35, 39, 39 | 40, 32, 35 | 39, 39, 40 | 55, 54, 58 | 45, 50, 52 |
| their p99, ms | 679, 711, 820 | 992, 1,394, 961 | 498, 438, 392 | 356, 259, 266 | 321, 231, 230 |

A patient crowd takes a sixth longer, which is what the other clients and the node's ticks are now given. Ten thousand calls in flight at 40,000 a second must take 250 ms each.

## What is left

The other client's worst waits, of 100 to 200 ms, match the collector's cycles on a node with one thread: it scans 10,000 stacks in 60 to 120 ms. The node can take that for a pause, and then refuses a plain write that waited through it. That happened to 3 of 12,000 above, and to none before, when such writes waited up to 1.4 s.
