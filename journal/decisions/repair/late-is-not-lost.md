# What is late is not sent again

- About: why a starved machine was sent the same writes again and again, and swamped with handshakes
- State: current
- Test: `TestRepairThroughAQueueSendsAnEntryOnce`, `TestRepairGoesOnFromWhatWasSent`, `TestOnlyShortSilencesInARowCountAsAStutter`

## The problem

On sixty machines, a58caa59's p99 was set by the two whose hosts took half of their cores. One run of 25 s had 89,414 repairs with no fault. A starved node that usually sent 4 MB a second sent 130 in one. Handshakes and probes between regions took about 15% of its machine's nodes.

## A subscription was forgotten once it was served

A replica whose stream is late asks a peer, as often as every 4 ms. Each request says what it holds, and each was answered from there. That leaves out all that is on its way. If either end has a queue of a second, each request brings that second again, and the queue grows.

A source now remembers for 10 s where a subscription ended, and the next goes on from there. A new connection forgets that. The first answer goes out even if it is empty, so a receiver that has missed a run sees the gap, and rewinds.

We ran four regions of three machines with two nodes each, on four cores, at 30,000 operations a second. The last machine lost 90% of its core. These are its counts, from one run each. Its generator started too late in both, so it served no client of its own.

| | new entries | repeated entries | MB received | connections dialled |
| --- | --- | --- | --- | --- |
| before | 37,871 | 40,926 | 50 | 4,703 |
| after | 39,620 | 2,086 | 24 | 227 |

In the simulator's story, with requests that wait 300 ms, 1,956 entries came again beside 2,980 new ones. Now under 5% do.

## Doubts in vain

A trunk doubts its lanes after 50 ms of silence beyond a round trip, and dials a volley in case a firewall has forgotten them. The starved machine above still did so 58 times in the second run.

After two doubts that ended before any stall, a trunk now waits for a stall, and dials no volley. That lasts up to 8 s after the last such doubt. A cut does not count, since a firewall may restart just after one. If a firewall forgets a path that stutters, that is noticed later, and convergence may take over a second.

This change's own gain was not measured. On a quiet machine, a forgotten long link still converges in 850 to 870 ms.
