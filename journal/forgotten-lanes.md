# When a firewall forgets the lanes

## The problem

A firewall that loses its table kills every lane of a [trunk](trunks.md), the idle ones too, and lets new connections through. A stall made only the lanes in use suspect, so the backlog went onto dead ones, which were found one timeout at a time. Replication stood still for 6 s, where a single connection had taken 1.3.

`test/faults/netem` now has such a firewall. Writing it showed two more cases of the kind. Some firewalls answer with a reset, and the trunk then spent one lane in each round trip and never stalled. And one that restarts is a cut first.

## The floor

A new lane takes a round trip each for TCP, TLS and the hello: 675 ms on a link of 225. The packets already past the firewall hide the fault for up to 112 ms more. A stall is declared after 525 ms of silence, so waiting for it cannot meet the second.

## Steps

Seconds to converge at 225 ms with TLS and 0.2 MB a side. Six nodes, the clients and the delay shared four cores of a busy machine.

| change | drops | resets | restarts | runs |
| --- | --- | --- | --- | --- |
| none | 5.9 | 14.8 | 5.2 | 1 |
| Dial at TCP's first silence, 19 connections at once, and drop the old lanes once a new one is made. | 0.94 | 0.94 | 1.00 | 1 |
| Chunks follow the hello, without waiting for its answer. | 0.85 to 0.87 | 0.84 to 0.85 | 0.87 to 0.99 | 3 |

- **The sign is TCP's silence, not the peer's.** A busy peer is often silent for 100 ms, but its system goes on acknowledging. So load starts no handshakes. This takes Linux; elsewhere the dialling begins with the stall.
- **A connection is greeted only if the doubt outlasts its round trip.** After an ordinary cut the old lanes speak by then, so the 19 cost no TLS.
- **A peer that wakes from a pause may finish a handshake before it answers an old lane.** So the old lanes go only if the peer's hello says that it doubts too, or if its system has acknowledged nothing.
- **Chunks behind a hello may meet a peer that has restarted.** The hello names the peer that the session is with, and any other starts at the next session.

Pinging the old lanes, in place of closing them, was dropped on paper: a lane that was suspect in a cut is replaced anyway.

## What it does not do

The new lanes' first flight carries about 250 KB on each link. After a firewall's restart, 8 MB a side took 1.63 s, in one run. That the reserve is dead can be known two round trips after the healing, and new lanes then need two and a half, which is already 1.01 s. Dialling a whole reserve at every healing would still need a second flight, and would put 300 handshakes into each ordinary recovery.

The wrong guess was that an idle lane is a sound one.

## Handshakes in turns

Replacing a reserve takes each node some 300 handshakes in 0.9 s, 32 at a time. Go reads no socket while a goroutine can run, so local reads waited behind them, once for 132 ms. Handshakes between nodes now compute one at a time, and let the poller run after every third or so. Two clusters ran side by side, on three cores each:

| | slowest read: a forgetting | a restart, with 8 MB | converged |
| --- | --- | --- | --- |
| all at once | 45 ms | 67 ms | 0.86 and 1.58 s |
| **in turns** | 25 ms | 34 ms | 0.85 and 1.58 s |
| in turns, and 76 dialled in doubt for 19, on six cores | | 92 ms | 1.37 s |

So more lanes still miss the second for 8 MB, and put promise 3 at risk. What could meet it, on paper, is to move the TLS sessions of the lanes that are held idle onto new TCP connections. Nothing is in flight on those, so both ends agree on their state. That saves a round trip and all the computing, and two flights would land by 0.93 s. It needs a way to name a session before it is authenticated, and was not built.
