# When a firewall forgets the lanes

- About: a firewall that has lost its table, and moving TLS to new connections
- State: current
- Commit: 474037fe
- Test: `TestLongLinkHealsThroughAShortQueue`, `TestFirewallRestartsOnABacklog`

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

So more lanes still miss the second for 8 MB, and put promise 3 at risk. What could meet it, on paper, is to move the TLS sessions of the lanes that are held idle onto new TCP connections. Nothing is in flight on those, so both ends agree on their state. That saves a round trip and all the computing, and two flights would land by 0.93 s. It needs a way to name a session before it is authenticated, and was built later, as follows.

## Moving lanes

The floor after a restart, at 225 ms, counted from the healing:

| ms | with handshakes | with none |
| --- | --- | --- |
| 235 | a probe has connected, so more are dialled | the same |
| 460 | they have connected, and the old lanes are known to be dead | the same |
| 572 | | the dialler's first flight arrives |
| 685 | TLS is done | the acceptor's first flight arrives |
| 797 | the dialler's first flight arrives | its second arrives, which BBR spreads over 115 ms |

A link must carry 3.1 MB, and a first flight is 13.5 KB. So handshakes would need 230 connections from each end, computed within one round trip.

| option | why not |
| --- | --- |
| Dial in bulk all through the cut. | About 1,500 attempts a second on each link. |
| TCP Fast Open | A server needs a system setting. |
| Keys of our own for the trunk, above TCP | It would be a record layer of our own. |
| Move lanes that are in use too, and send their ciphertext again. | Every socket would have to keep what it has sent. |
| **Move the TLS of idle lanes.** | |

A ticket from TLS's exporter names the session, and the usual hello follows within it. So the trunk sees only a new lane with a quick handshake. Each end moves every other held lane.

The old rule for dead lanes leaned on the handshake's round trip. Now four lanes are pinged as the cut ends, and the connections are dialled behind the pings. If one is made and TCP has still heard nothing on all four, a thirty-second of a round trip later, they are dead. A busy or paused peer's system answers the pings, since a stall turns its delayed acknowledgements off. After an ordinary cut the connections are closed unused: up to 116 from each end, where there were 19.

8 MB a side, with BBR. Six nodes, the clients and the delay shared eight cores of a busy machine, or four in the first row. Each row has the changes above it, unless they were dropped.

| change | seconds | what the trace showed |
| --- | --- | --- |
| moves, at a limit of 1,024 files | 1.48 to 1.53 | Only 100 lanes are held. On some the peer had written a ping, so TLS failed. |
| 152 held; lanes that are to be replaced are not pinged; the second flight waits for the peer's lanes | 1.08 | The hello left in a packet of its own. The eleventh packet then held up a whole TLS record. |
| The moves are paced, and chunks share the hello's packets. | 1.01 to 1.07 | One end had 58 lanes to move, and the other 80. |
| Ranks are odd and even in turn, and the wait for the pings is halved. | 1.00 to 1.04; 0.96 and 0.99 with CUBIC | The second flight came from 890 to 990 ms. |
| 50 handshakes beside the moves (dropped) | 1.05 to 1.17 | They took until 980 ms, and delayed the rest. |
| 236 held on the longest paths | 1.00, 1.00 and 1.11 | All had come by 860 ms, and the processors were full. |
| No handshakes and no second copies beside moves | 0.89 to 0.97 in six runs | |

The 84 more lanes exist only where the limit on open files has room for them. Nodes with 1,024 files still move their 100, and their 200 KB now take 0.64 s, where they took 0.87 to 0.99.

Ordinary healings pay nothing that showed. None of 30 ends moved lanes in error. On four cores, old and new in turn, `TestLongLinkHealsThroughAShortQueue` converged in 0.73 to 1.06 s before and 0.73 to 0.95 s after. It failed 3 of 6 runs before and 1 of 6 after, mostly by one or two local reads of over 100 ms, which were not traced.

The wrong guess was that two flights would do. On paper they land by 797 ms, but BBR paces the second, and a record is of no use until its last byte has come.

With a firewall that restarts and then answers with resets, 8 MB took 1.33 s in one run, which was not traced. A firewall that forgets with no cut leaves no backlog, and is still met with handshakes. `TestFirewallRestartsOnABacklog` has too little slack for every machine, and runs with `-long`.

One guess about the resets was that a lane already in doubt began a second doubt as it broke. Ignoring such lanes gave 1.17 to 1.48 s, against 1.15 to 1.36, in three runs each on four cores. It was left out.
