# A trunk's acknowledgements ride with its data

- About: fewer packets between regions, and what idle lanes cost
- State: current
- Commit: 474037fe
- Test: `TestLongLinkAcknowledgesWithData`

## The problem

A [trunk](trunks.md) acknowledged every 4 KB at once, so under load nearly every flush drew a packet in reply. On sixty loaded machines those were up to a quarter of all packets.

## Options

A larger threshold only moves the load at which that begins, and slows a lane whose window is 13 KB. Only the sender knows whether it is waiting. So it marks a chunk as urgent if that fills the lane's window, or if a backlog is crossing, much like QUIC's `IMMEDIATE_ACK`. Anything else is acknowledged by the next frame the other way, or by the second tick.

Packets a second from one node to its counterpart, at 225 ms with TLS. Single runs of `TestLongLinkAcknowledgesWithData`, before and after:

| MTU | writes a second offered to each node | data | the trunk's acknowledgements | TCP's bare packets |
| --- | --- | --- | --- | --- |
| 60,000 | 2,000 | 89, 88 | **82, 0** | 12, 4 |
| 60,000 | 10,000 | 203, 210 | **124, 2** | 89, 92 |
| 1,500 | 2,000 | 2,002, 1,991 | **180, 8** | 331, 349 |
| 1,500 | 10,000 | 5,989, 6,530 | **208, 4** | 491, 619 |

Where a flush fits in a packet, that halves the packets. Where it takes several, TCP acknowledges by itself, and the gain is the write, the TLS record and the peer's wake-up. During a recovery every chunk is urgent, so healing gets its acknowledgements as before.

## What idle lanes cost

A node with 254 lanes, and no clients:

| cause | cost |
| --- | --- |
| the node's own flushes | 40 to 47 packets a second |
| keep-alives, every 30 s from both ends | 17 packets a second by arithmetic, of 26 bare ones counted; no process wakes |
| pings, and acknowledgements alone | none, since the flushes carry those |
| the tick, which visits every lane | 21 µs, 20 times a second: 0.04% of a core |

An answered probe refreshes a firewall both ways, so the acceptor now probes only every four minutes. By the same arithmetic that leaves 10 a second.

The wrong guess was that visiting hundreds of lanes at each tick would be worth a list of the busy ones.
