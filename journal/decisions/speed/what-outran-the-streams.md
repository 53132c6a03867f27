# BBR's pauses were the repairs of a healthy minute

- About: why streams between healthy machines fell behind every ten seconds, and how a connection now avoids that
- State: current
- Test: `TestOnlyBBRWithoutAQueueIsRenewed`

## The problem

A healthy minute on sixty machines had 76,000 to 88,000 repairs, mostly of streams that a peer had outrun, and 2.5% of copies came twice. We had put that down to starved machines, and had [twice changed the replicas' rules](../repair/streams-that-are-out-of-step.md).

But a machine's counterparts are the five with the same place in the other regions. Six such machines that lost no time to their hosts had 146 to 462 of those repairs each in 15 s, like all the rest. A machine has 200 streams, so that is one for each in about ten seconds.

Those machines use BBR. Once in ten seconds it sends only four packets at a time, for 200 ms and a trip, to measure the path without a queue. Two relays have one connection, with 7.5 MB a second on it.

## Options

Two sockets sent each other 270 kB every 36 ms for 26 s, over the stand-in's network, with 100 ms each way. These are the delays of those bursts in ms, from one run each.

| congestion control | p50 | p99 | most |
| --- | --- | --- | --- |
| BBR, in two runs | 104; 103 | 269; 287 | 457; 469 |
| CUBIC | 101 | 104 | 105 |
| Reno | 101 | 104 | 113 |
| **BBR, started afresh every 4 s** | 102 | 105 | 109 |

| option | verdict |
| --- | --- |
| Reno, which any user may choose, or CUBIC | Rejected on paper. Whoever chose BBR may have a long link that loses packets, where one connection of either carries a fraction of the streams. |
| Two connections that take turns | Rejected on paper. BBR skips its pause only if the connection is idle at the right moment, and each turn could reorder batches. |
| **Start BBR afresh every 2 s, unless the connection has a queue or a loss** | Kept, for relays and for a trunk's lanes in use. It is two calls of `setsockopt`, and TCP keeps its window. A connection that fills its link is left to BBR. |

Within a region the two sockets showed no difference between any of these, even with a network that kept stalling for 4 or 15 ms.

## Figures

Two stand-ins ran at once on five cores, twice. Each had two regions of three machines with two nodes, 80 ms apart, and did 24,000 operations a second for 25 s. Values of 5 kB gave its connections the bytes of the real ones. The cores were nearly full.

| | before | after |
| --- | --- | --- |
| repairs | 413; 381 | 0; 100 |
| copies that came twice, of 293,000 | 10,431; 12,571 | 0; 554 |
| the longest replication lag, ms | 365; 413 | 190; 212 |
| MB that a machine sent in a second | 11.2; 11.1 | 10.0; 10.1 |
| booking p50 / p99, ms | 532 / 1,073; 500 / 1,499 | 412 / 799; 395 / 1,081 |

In one region, the two builds tied, and so did Reno on every connection. So bookings gained from the far streams, probably because fewer reads met a replica that trailed the cut. The trunks' part was not measured by itself.

On sixty machines at 4.4 million operations a second, these are two runs of 12 s. They were on different machines, whose hosts took about as much, and other changes came between them.

| | before | after |
| --- | --- | --- |
| repairs | 21,272 | 2,975 |
| copies that came twice | 3.0% | 0.17% |

What is left is mostly a starved replica that turns to a peer, which counts as outrun. Some machines now have no repair at all.

## After a cut

Four modelled regions healed from a cut of 10 s in about 3.5 s, and 2 to 6% of the whole run's copies came twice. A trace showed two causes, and neither is mended. A replica changes from one peer to the other while the first still sends. And in its last second of catching up, it takes its direct stream for outrun, and asks a third region too. Together they are about a tenth of the backlog. The [share for repair](../repair/a-share-for-repair.md) sets the time.
