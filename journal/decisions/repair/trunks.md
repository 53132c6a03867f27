# Trunks: a backlog within a second of healing

- About: moving a backlog within a second of healing
- State: current
- Commit: f098890a
- Test: `TestLongLinkHeals`

## The problem

Promise 4 held on one machine and [failed on real links](../checking/final-check.md#slow-start-after-healing). A connection that sent anything during a cut has backed off by seconds. A new one spends two round trips on handshakes, and then starts at 14 KB. At 225 ms that leaves 43 KB within the second.

No test could see it, so the test came first: `test/faults/netem` forwards packets between TUN devices, and the kernel's TCP runs over it. There 4eca8de took 2.8 s for 8 MB a side, and 3.6 s for 4 MB with 0.1% loss.

## Options

These were compared beforehand, as bare transports on one link of 215 ms and 1 Gbit/s. Only the last was built into a node.

| transport | MB within 1 s | why not |
| --- | --- | --- |
| redial | 0.03 to 0.08 | |
| 64 raced redials, with TLS resumption | 2.1 | A node needs 3.1 MB. It stays as the fallback, without resumption. |
| QUIC with 0-RTT, 16 connections | 4.5 to 6.5 | It needs a UDP port that no existing firewall rule opens, and 3 to 5 times the CPU. |
| a warmed QUIC or BBR connection | 32 to 56 | It must be kept warm with traffic, and BBR is a system setting. |
| **idle TCP connections, striped** | 10 with 128 | chosen |

## The design, and what each part is for

- **Only a round trip ends a stall.** A probe is a connection attempt, every 20 ms. Waiting for it costs half a round trip more than a datagram would, but a one-way cut cannot spend the reserve.
- **Four lanes work, and the reserve is closed outside a recovery.** Spilling onto any free lane was dropped on paper: a burst in a cut's first moments would put every lane into back-off.
- **Both ends number their sessions alike**, so after a long cut each sends from what the other last acknowledged, with no handshake.
- **A paused peer's system answers probes.** If the very first probe succeeds, one spare lane is pinged, and nothing is sent again.
- **The reserve follows the round trip**: 104 lanes at 225 ms, 25 at 150, 8 at 70. Only counterparts get one.

## Steps

8 MB a side at 225 ms. Single runs on a 32-core machine whose load average was 20 to 60, so differences under 0.1 s mean little.

| change | seconds | what the lanes showed |
| --- | --- | --- |
| 64 lanes, sized for 2.6 flights | 1.05, 1.16 | A fraction of a flight is worth nothing. The third arrived at 1.0 s. |
| 104 lanes, two flights | 0.82 to 0.96; 0.91 and 1.00 with CUBIC | The second flight waited for our acknowledgements, which queue behind the peer's backlog. BBR then paced 28 KB over 150 ms. |
| the second flight written ahead, evenly | 0.85, 0.97; 1.03 and 1.11 with CUBIC, on a saturated machine | No gain yet. The stream's first chunk missed the first flight, so nothing could be applied before the second. |
| windows counted in packets, not bytes | 0.71, 0.91; 0.82 and 0.96 with CUBIC | A ping and a few small frames had each taken one of the first lane's ten packets. |

With 0.1% loss, 4 MB took 1.13 s. That was below the size at which the three streams share a backlog, so each carried all of it, and no lane was free for second copies. Sharing from 3 MiB in memory, not 8, gave 0.78 to 1.10 s. Spreading the copies over all lanes, with the windows in packets, gave 0.69.

With 128 MB, one node sent 74 MB for its share of 49. Holes held up delivery for over 500 ms, and the streams that stood by took that for a dead carrier. Once they have seen headway they now wait three times as long, and it sent 49.

## Wrong guesses

- **Any link in use should get a reserve.** Nodes also call strangers in other regions while they start. Each such errand made a hundred handshakes, and left the real counterpart 85 of 256 descriptors.
- **Every lane written to lately should be pinged at a stall.** After a second cut 0.35 s behind a recovery, those pings put 104 lanes into back-off, and it took 2.2 s. Now a lane is suspect only if nothing written later was acknowledged, and is pinged once the path is back. A cut that falls within a recovery still spoils the lanes in use.
- **Small system buffers on links within a region** would keep a relayed backlog from delaying acknowledgements. With 256 KiB, 128 MB gave 21 refusals, as without. They coincided with garbage collections that marked for 200 to 370 ms.

## Narrow links: a window that failed

At 100 Mbit/s with a buffer of 50 ms, a hundred lanes in slow start lose many packets, and about 70% of the link carries new data. A window for the whole trunk was tried: 1.25 times what a round trip delivered once the quickest flight showed a queue, and else 3 times. It made 128 MB slower, 10.7 s against 7.5 and 8.0. Acknowledgements come in bunches after a hole is filled, so the estimate swung between 1.4 and 13 MB, and each rise left as one burst. [Pacing by TCP's own counts](pacing-a-trunk.md) worked.

## The idle cost

Six regions of three nodes under `waypoint dev`, with TLS and 1,024 descriptors, with and without reserves. A node has five counterparts at 600 nodes too, but that size was not run.

| a node, on average | one lane a link | with reserves |
| --- | --- | --- |
| descriptors | 56 | 230, and 305 at most |
| resident memory | 52 MB | 64 MB |
| idle CPU | 5.1% | 5.3% |
| CPU of the start and 6 s more | 0.77 s | 1.01 s |

A restart makes those 174 handshakes, at most 80 a second with each counterpart.

## A second reserve, a node down, and local writes

| problem | change | result |
| --- | --- | --- |
| A cut within a recovery spoils every lane, and new ones take three round trips. | As many lanes again are held back, and spoiled ones are replaced. Their idle cost was not measured. | 0.68 and 0.80 s for a second cut straight after the first |
| With a node down, 8 MB took 1.54 s. | A subscription names the absent replicas, and the two other streams split the orphaned shards. | 1.08 to 1.16 s |
| That news queued behind the backlog, and second copies had taken the lanes' room. | It leaves first, copies wait for the second flight, and half of the held lanes are borrowed. | 0.97 to 1.07 s: still marginal |
| The replica with no counterpart fell behind the cut, and refused local sessions. | Its peers tell it to take the backlog from them. A shorter timer worked too, but sent up to 37% of a simulated backlog twice. | no refusal in six runs |
| Local writes were refused during large backlogs. | Relays leave half of a local link's room, and at most 512 KiB unread, which receipts count. | Two backlogs of 64 MB, side by side at a load average of 115: from 88 refusals to 2, and from 34 writes to none |

Garbage collection was the wrong suspect for those writes. A relay and the group's own entries drew on one window, and up to 2 MB more waited in the system's buffers. Smaller buffers alone only moved the queue into that window.

The slow reads that remain were not separated from the machine's load: the nodes' threads waited for a processor one to two times as long as they ran.

## A cut just after a healing

`TestLongLinkHeals` cuts again as soon as the nodes agree. On a loaded machine it passed, because the second cut then came late. On idle 8-core machines the second healing took 1.2 to 1.6 s. A trace of one trunk, every tick, showed why. Each row is 34 runs on 17 such machines, with the changes above it.

| change | second healing within 1 s |
| --- | --- |
| a new lane counts as just written, for its handshake | 12, nearly all where the cut came late |
| bulk leaves the reserve soon after the stall's backlog has gone. A trunk had put 7.4 MB into the new cut, all to be sent again in order. | 23 |
| every lane written within a timeout of the cut is suspect (dropped) | 6 |
| the system says which lanes have unacknowledged bytes, in place of both guesses; worn lanes are not replaced during a recovery, since the peer may be using them | 32, but in 8 runs the reserve was never made whole |
| worn lanes that stood in are held once others can serve | 28 |
| only bulk prolongs the use of the reserve | 30 |

Of the last four misses, three took 1.06 to 1.10 s after a cut of 3 s, which is when a session is given up. One took 2.3 s and is unexplained. In 5 other runs of the 34, a local read took over 100 ms while the backlog was applied; the six nodes, the delay and the clients shared the 8 cores. [Both were traced later](slack-after-healing.md).

The wrong guess was that doubting more lanes is safe. It leaves too few for two flights, and starts a hundred handshakes in the middle of the recovery.

## What the lanes cost

Only nodes that replicate to each other keep a reserve: usually one in each other region.

| round trip | lanes |
| --- | --- |
| 70 ms | 8 |
| 150 ms | 34 |
| 170 ms | 68 |
| 225 ms or more | 152 |

As far as both ends have the descriptors, they keep as many again, for a cut that falls within a recovery. A link holds 4 to 64 MiB of its stream each way, and above that minimum all links share a sixteenth of `--memory-limit`. That share, in each round trip, also bounds a link's speed.

A node's lanes share a sixteenth of its limit on open files, or 256 if that is more, but never over a quarter. Short links are served first. TCP keep-alives every 30 s keep idle lanes known to firewalls. `/status.json` shows each link's `lanes` and `missing_lanes`.

In a dev cluster of six regions with TLS, 174 idle lanes cost a node 12 MB and 0.2% of a core, and 0.24 s of CPU when it starts.

## Time to converge

With B bytes of distinct values on one side for each replica set, and the full reserve of a long link, replicas agree after about

    RTT × (1.5 + log₂(1 + B / 5 MB)) + B / R

R is the lesser of what the nodes can apply, which was 30 to 55 MB/s here, and twice the bandwidth between two hosts. Three streams share the backlog, and framing and losses take the rest.

| link of 225 ms | B | after healing |
| --- | --- | --- |
| 1 Gbit/s, cuts of 2.6 to 120 s | 8 MB | 0.62 to 0.81 s |
| the same, with a node down | 8 MB | 0.68 to 0.74 s |
| the same, with a cut straight after a healing | 8 MB | 0.58 to 0.75 s; once in 14, up to 0.91 s |
| 0.1% loss | 4 MB | 0.63 to 0.75 s |
| 1 Gbit/s | 16, 64, 192 MB | 0.9 to 1.3, 2.5 to 3.5, 4.9 to 7.9 s |
| 100 Mbit/s | 8, 64, 192 MB | 1.3 to 1.5, 3.0 to 3.9, 7.8 to 9.3 s |

These are two regions of three nodes with TLS and 300 B values, each node in a network namespace, with the kernel's BBR at an MTU of 1,500. The nodes, the clients and the delay shared 8 virtual cores. The first four rows have 28 runs or more each. CUBIC was the same there in a few runs, and took 4.3 to 4.9 s for 64 MB at 100 Mbit/s. On three other virtual machines, 192 MB took 13 to 19 s on either link, for a reason that is not known.

```sh
go test -v ./test/faults -long -run 'LongLink|LongBacklogs'    # as root; add -congestion cubic
```

- A cut that begins while a backlog is crossing spoils the lanes in use, and the second reserve takes over. A third so soon, or one within 3 s of a node's start, finds only some made. Making them then takes three more round trips.
- A backlog that has outrun the logs is repaired by copying whole shards. That is slower, but ends however small the logs are and however steady the writes.
