# What is late is not sent again

- About: why a starved machine was sent the same writes again and again, and swamped with handshakes
- State: current
- Test: `TestRepairThroughAQueueSendsAnEntryOnce`, `TestRepairGoesOnFromWhatWasSent`, `TestAStarvedMachineHoldsNobodyBackAndGetsNothingTwice`, `TestAPeerThatKeepsAnsweringLateIsWaitedForButNotForEver`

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

The first answer was that after two doubts which ended before any stall, a trunk waited for a stall, and dialled no volley. That lasted up to 8 s after the last such doubt. It is commit 7a27a3b8.

This change's own gain was not measured. On a quiet machine, a forgotten long link still converges in 850 to 870 ms.

The next rule replaced it.

## One patience for every link

With both changes, the starved machine still lost its links. We now ran three regions of three machines with two nodes each, on three cores, at 24,000 operations a second for 10 s. The last machine had a core to itself, and lost 90% of it. In the worst run it dialled 1,563 connections, and 45 of its links came up anew. Each new session sent its streams again from the last acknowledgement. It received 48 MB, where a healthy machine got 20.

The chain was this. An acknowledgement through the relay was 100 ms late, so the node pinged on its trunk. The ping was late too, so the trunk stalled, and probed every 20 ms. A probe's own time ran out, so the session ended a second later. Meanwhile the path had left the relay, and had sent all that it kept again.

| option | verdict |
| --- | --- |
| Ask TCP whether the peer's system has the bytes. | Kept for trunks, as it is exact where it applies. It is not enough: a starved machine's network is late too, and a proxy takes bytes that it cannot deliver. |
| Go by TCP's own estimate of the variance. | Rejected on paper. On a busy connection it forgets a stall within a few round trips. |
| Make every timeout longer. | Rejected on paper. A forgotten long link converges in 860 ms of its 1 s, so there is no slack. |
| Learn from each peer's late answers. | **Kept.** |

A `Patience` waits twice as long as the last late answer took. It grows fourfold at most with each, halves in 5 s, and ends at 2 s. The first late answer changes nothing, since it may have been a pause or a cut. A relayed path has the most samples, and passes what it learns to its link or trunk.

Three more rules keep a path on the relays:

- **A megabyte in flight is bulk only if the peer keeps up.** If the oldest batch is 400 ms old, the node holds entries back in its logs. Other messages may fill the path to 8 MB.
- **A relay keeps up to 16 MB for a node whose ring is full.** It dropped them, which forced their senders off the relay.
- **A loaded machine waits longer between regions too,** as it did within one.

This costs two things. A real fault just after a spell of late answers is noticed up to 2 s later. And a paused peer no longer stalls a trunk for its first 3 s, so its backlog then crosses on the working lanes and not on the reserve. That was not timed.

One version believed TCP on any lane. After a cut, our half of a lane may deliver while the peer's half still backs off, so its acknowledgements stay away for seconds. A trunk of one lane then carried nothing, and calls to another region's scope were refused. `test/witness/relays.sh` showed 112 such refusals in six cuts. TCP is now believed only while the peer says nothing on any lane, and 18 cuts had none. The two ran on different cores under uneven load, and 12 cuts of the flawed version on a quieter machine had none either.

Another let one late answer raise the wait to the usual timeout. That is no change for a timer, but it delayed the relay's own report of a stall, which is quicker.

## Replicas

The simulator now starves a machine: it runs for 1 to 3 ms between waits, and its links queue. These are 6 s of five such hungers, in three regions, from one seed. The first pair of columns had no readers.

| waits; queues near, far (ms) | writes held back elsewhere: before | after | entries that came twice to the starved replica, of about 15,000: with one source | allowing for lateness too |
| --- | --- | --- | --- | --- |
| 40; 10, 10 | 0 | 0 | 7,049 | 49 |
| 300; 50, 50 | 0 | 0 | 14,595 | 4,760 |
| 40; 400, 400 | 762 | 0 | 11,081 | 1,369 |
| 100; 100, 900 | 272 | 0 | 4,075 | 3,991 |
| 100; 1,500, 2,000 | 168 | 0 | 1,536 | 0 |

The counts include the onset, which looks like a dead link until its bytes arrive. The test requires under 5% once that is over. The second row took three more steps to get there: a node that has just been held up allows for that, it keeps its helper, and it asks no third region while its peers are only late.

**A slow counterpart throttled its writers.** A region's pace was that of two replicas of three, but each writer heard of it only from its own counterpart. Peers now share what they hear. With a neighbour dead, the slow replica was the second of two, and one node elsewhere held back 162 to 381 writes in 7 s. The pace is then the better one's.

**Both sources sent.** The healthy counterparts of a starved machine asked their peers, and then got the same entries late. The receiver now tells the direct stream to stand by. In the story with queues of 400 ms, the starved machine then sends under a quarter of a peer's bytes to another region. The other design was for the sender to find that it is starved, and to stop by itself. That needs an agreement that only one of three does so, and misses slow links, so it was not built.

**A replica asked for what was in its own queues,** whenever a read waited there. It now adds twice the lateness of its peers' reports to every wait.

Two guesses were wrong:

- **That a starved aggregator delays the regional cut.** It did not, in any of the five hungers. The other two hear of every group.
- **That a stream which stands by need not count its messages.** A patience that a short cut had raised then stayed high, and the next cut was repaired after 170 ms. `TestAPlainReadShowsAWriteWhosePastOneReplicaHas` caught that.

## On real processes

These are three turns each of the nine machines above, in alternation, while other work shared the computer. Before is bcd6cc71, which has the first two changes. Journals were in memory. No answer was wrong.

| | before | after |
| --- | --- | --- |
| the starved machine: entries that came twice, of about 28,000 | 12,616; 0; 5,517 | 2; 4; 1 |
| connections that it dialled, about 20 of them its generator's | 308; 104; 373 | 35; 40; 48 |
| its links that came up anew | 16; 0; 6 | 0; 0; 0 |
| MB that it received | 32; 21; 36 | 21; 21; 20 |
| one of its counterparts: entries that came twice | 2,790; 2,107; 1,805 | 1,591; 811; 306 |
| bookings aborted | 123; 22; 69 | 0; 0; 0 |
| bookings turned away, % | 0.6; 7.6; 5.2 | 2.9; 5.1; 6.8 |
| booking p99, s | 7.2; 12.1; 10.0 | 3.8; 5.6; 10.0 |
| the median machine's own p99, ms | 979; 807; 1,311 | 590; 864; 934 |

Three earlier turns were worse. In two of them compilers shared the starved core, and bookings had a p99 of 13.8 and 13.6 s after, against 9.3 and 10.0 s before. They aborted 5 and 29, against 0 and 137. In the worst, 3,690 entries came twice.

The links' rules alone ran once: no entry came twice to the starved machine, and it dialled 44 times, against 19,799 and 1,563 just before. Its counterparts still got 3,600 to 3,900 entries twice, so that gain is the replicas' rules.

`repairs_total` no longer counts a subscription that is only renewed, so it cannot be compared across this change.

## What is left

- A starved machine's own clients still wait for seconds, and they set the p99.
- If a crash makes it part of every quorum, replication does not go ahead of its other work.
- Nothing moves its replicas away.
- A counterpart that is late by under about 130 ms keeps its stream. With waits of 40 ms, an eighth of its receiver's entries still came twice, [until a later rule](streams-that-are-out-of-step.md).
- If the peer that feeds a replica dies, and the third cannot take its place, the direct stream needs about 130 ms and a round trip to resume.
- Two relays still give up their connection after 3 s of silence, however late they have been.
