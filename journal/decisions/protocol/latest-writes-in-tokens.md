# The list of latest writes in a token

- About: why a token lists its latest writes
- State: current
- Commit: ec058449

## The problem

A token could be only a time for each region. But a write would then raise that time to the present, which no seat has closed yet, and the session's next read of any key would wait for a round among that shard's seats. So a token lists up to five latest writes apart, until the floor passes them. The list costs bytes, and its folding rules are the subtlest part of the token. Does it earn that?

## The options

With `WP_RECENT=0` in commit ffbc4e8, every write is folded at once. That also ends reading back one's own write without a wait, which needs the list. It passed 10,000 simulated schedules. The method is that of [hot-key-copies.md](hot-key-copies.md#method), with direct routing.

| setup | list | reads that wait, % | over 1 ms, % | messages per 100 operations | operations per CPU-second, thousands | booking p99, ms | largest token, B |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9 nodes, 3 cores, 150,000 a second | with | 0.03 | 0.00 | 17.9 | 59.4 (59.3–62.4) | 46.1, 21.5, 17.7 | 29 |
| | without | 0.49 | 0.01 | 18.1 | 60.8 (60.2–61.8) | 75.8, 20.4, 18.3 | 24 |
| the same, 300,000 | with | 0.10 | 0.01 | 10.0 | 111 (111–112) | 52.7, 36.9, 43.3 | 29 |
| | without | 0.49 | 0.03 | 10.2 | 111 (111–114) | 54.5, 40.2, 31.5 | 24 |
| 6 regions of 3, 7 cores, 30,000 | with | 0.81 | 0.53 | 61.2 | 12.0 (11.5–12.2) | 16.0, 16.3, 15.0 | 52 |
| | without | 1.7 | 0.91 | 63.8 | 11.3 (10.9–11.7) | 17.5, 16.3, 19.1 | 43 |

## The choice

The list stays, narrowly. For 5 to 9 bytes, it spares one read in 200 a wait. In one region that shows in neither CPU nor the tail. Over six, the list was a little ahead in CPU in every round, and ahead or level in the tail.

Two things favour it that these runs cannot show. A wait is a round trip between seats, which is nearly free on loopback and is not on a network. And the benchmark's hops are 30 ms apart, so only a read in the same hop as a write can meet that write unclosed; a service that alternates writes and reads would wait on every read.

## A wrong guess

We expected the tail to suffer plainly without the list. It does not, because a read that is short asks both peers to close its time at once, rather than wait for the heartbeat. Nearly all of the extra waits in one region ended within 1 ms.
