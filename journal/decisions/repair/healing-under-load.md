# Healing under load

- About: catching up beside clients
- State: current
- Commit: 1204c46a

## The problem

Sessions that never left their region were refused when a cut healed. The suspects were gaps that lift sessions, seats that stop serving when the cut jumps, and the write limit.

It was none of them. A log of every such refusal showed serving seats whose gaps the token had not entered, and local watermarks 100 to 300 ms old: the nodes had no time for each other. A profile of that second showed why.

- More entries came twice than once. Near regions are back first, so seats saw a third region ahead and asked it for the whole backlog, which their own plane then sent too.
- Every flush, for any client, first compacted milliseconds of backlog.
- Go polls sockets only when nothing can run, or every 10 ms, and five readers with a backlog can always run.

## Steps

Six regions of three nodes on seven shared cores, 100,000 operations a second, `ap-southeast` cut off for 10 s. Single runs.

| | refusals of sessions that stayed home | in the second after healing: MB sent | entries that came twice |
| --- | --- | --- | --- |
| before | 548, 1,036 | | |
| far readers take turns and wait for the poller; settling is bounded | 378, 353 | 426 | 574,000 |
| sending takes turns too, and a seat gives its plane 400 ms to return | 0, 0, 13 | 214 | 21,000 |

The 13 came in the last run, on a busier machine, and were not traced.

A turn lasts as long as the other work before it did, from 0.5 to 8 ms. So a backlog has all of an idle node, and about half of a busy one. A sleep cannot do this: a short one ends before Go polls, and a long one wastes idle time. The turn waits for a byte that it sends itself through a pipe.

## The duplicates had been useful

Relays had been extra bandwidth. Without them, one connection's 4 MiB a round trip was the limit again. So each shard's backlog now crosses on one plane, and the other two seats take it from that peer. Seconds to converge with no other load, on ten shared cores:

| writes on each side | before | without duplicates | shared by shard |
| --- | --- | --- | --- |
| 48,000, skewed | 0.53 | 0.70 | 0.59, 0.59, 0.59 |
| 96,000, skewed | 0.88 | 1.12 | 0.70, 0.76, 0.88 |
| 48,000, uniform | 0.97 | 1.31 | 0.77, 0.78, 0.80 |
| 96,000, uniform | 1.84 | 2.19 | 1.13, 1.20, 1.69 |
| CPU-seconds for the last | 15.6 | 11.4 | 9.3, 9.4, 12.5 |

[Sharing by log](compacted-backlogs.md) had failed, because senders learnt too late what the others had sent. Here they need not learn: the shard's number says who carries it. If the carrier's receiver is down, the other planes start 500 ms late.

The ten cores are now over 80% busy throughout, so CPU is the limit.

## The cost of one replicated write

`GOMAXPROCS=1 go test ./internal/replica -bench ReplicatedWrite`, three alternating runs:

| | ns for each entry | allocations for 36 entries |
| --- | --- | --- |
| before | 2,830, 2,620, 2,310 | 78 |
| entries share their frame's bytes; a run is journalled as it came; five planes get one encoding | 2,400, 1,960, 1,670 | 30 |

Half of what is left is settling, which waits for memory. Sharing one buffer among all of a batch's frames was rejected on paper: in a long cut, a cold shard's log would pin a hot one's entries, and no limit would count them.

Profiles of whole nodes misled here. Ticks come every 4 ms and so does the kernel's sampling, so settling showed as anything from 2 to 20%.

## Slow start, which is not solved

Everything above was measured on one machine, where a delayed link carries a backlog at once. We took the bound to be CPU. On separate machines 215 ms apart, a backlog a sixth of that bound [took 1.4 to 2.3 s](../checking/final-check.md#slow-start-after-healing). By arithmetic, the handshakes leave time for two flights within the second, which a new connection fills with about 43 KB.

None of these has been built:

| option | what speaks against it |
| --- | --- |
| Keep the old connection | TCP's back-off delays its first packet by seconds, and it then starts from one packet. |
| Ask for larger socket buffers | Tried as a system setting: it helps only with huge packets. |
| Send the backlog over many new connections | It takes about 18 for 770 KB, each with a handshake, and a link's batches must stay in order. |
| Send it to the nearest region, which passes it on | The short link is through slow start in time, but must then carry every region's backlog, and the onward links' windows are only as large as their ordinary traffic. |
| QUIC, with a resumed session and a larger first window | It saves up to two round trips and most of slow start, but replaces the transport, and costs more CPU for each byte. It looks the most likely to work. |

The dev cluster's network should model slow start before any of them is tried, or no test on one machine will see the difference.
