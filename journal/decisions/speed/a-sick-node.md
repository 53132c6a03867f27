# A node that stutters or crawls

- About: leaving a node that stutters or crawls, in each of its three roles
- State: open
- Commit: efcd3a0a

## The problem

[Each fault](../checking/partial-faults.md) raised the booking's p99 three to eighteen times, where half as much again is allowed. Nothing was silent for long, so nothing was hedged, and a server's own stalls were taken as an excuse for its next.

## As a client's server

| option | verdict |
| --- | --- |
| Hedge sooner. | Copies under load are what [collapsed sixty machines](hedging-only-round-silence.md). |
| Compare the times of calls. | A write waits for the sick node wherever it enters, and a forwarded read takes longer than a local one. |
| Divert calls while a connection owes an answer, with no state. | It bounds a stutter, but a slow machine keeps its calls at 3 ms each. On paper. |
| The node says that it is sick. | It cannot tell a quota from load, nor see its network. It needs a new reply in three clients. On paper. |
| **PING it and a witness at the same moments, once its calls slow down.** | The client's own stalls cancel out, a sound server gets no PINGs, and nothing is sent twice. |

A PING that is still out counts with its age at every sample, or a stall of 50 ms would be one sample among fifty quick ones. A trial outlasts its last doubt by twice its length so far, so one stall costs a server some tens of milliseconds of calls, and a stutter keeps it out with no real call spent on finding that out. The witness must answer within 3 ms at first, since [moving calls onto a queue](../clients/go-client-silence.md#wrong-guesses) does harm.

Three nodes on three cores at 200,000 operations a second, with nearest routing; single runs of 6 s on a shared machine. Cells are the booking's p50 / p99 in ms.

| | healthy | stutter | slow |
| --- | --- | --- | --- |
| before | 5.8 / 14 | 87 / 261 | 45 / 138 |
| **trials** | 6.6 / 17 | 14 / 39 | 18 / 46 |
| and an outlier is silent after 2 ms, whatever its past | 5.1 / 11 | 18 / 174 | 19 / 49 |

The last row gained nothing, and hedged a server that was only slow, so it was left out.

## As a replica that is read

An entry server took a silent replica back after 100 ms, just in time for its next stall. The rest now doubles with each relapse, up to 1.6 s. Probing it as the client does would have 99 nodes ping one that is sick. With six nodes at 15,000 a second, nodes hedged 65 calls in a stutter where they had hedged 208, in one run that also had the earlier sync below. It was not timed alone.

## As the third replica: tried, and left out

A write waits a heartbeat and 4 ms for its third replica before it asks for a sync, which takes 0.4 ms on this disk. A slow machine answers within that, so every write pays its 3 ms, and a stutter costs 8 ms at each stall. With the journals in memory the stutter's p99 was still 32 ms, so the wait is the cost, and not the disk.

Both peers get an entry at the same moment, so we took the quicker one as a witness. On a node with no rounds, the third got twice that one's trip and 1 ms, and nothing while it was often late. It gained on idle processors, and lost badly on busy ones. Booking p99 in ms, for each run:

| | | as it is | with the earlier sync |
| --- | --- | --- | --- |
| three nodes at 20,000 a second | stutter | 36, 41 | 26, 44 |
| | slow | 55, 51 | 28, 30 |
| nine nodes on nine cores, nearest, 300,000 | healthy | 50, 29, 26 | 37, 37, 36 |
| | stutter | 80, 45, 44 | 57, 45, 48 |
| | slow | 103, 51, 42 | 58, 47, 46 |
| nine on three cores, direct, 350,000 | slow | 112, 95, 72 | 1,081, 162, 414 |
| nine on three cores, nearest, 150,000 | healthy | 178, 112, 72 | 159, 166, 173 |

Its ratios to the healthy figure met the goal on nine cores, but only because that figure rose. A peer that waits for a processor looks just like a sick one, and each sync hands the node's one thread to another, which then waits too. An earlier sync needs one that costs no thread, such as `IOCB_CMD_FSYNC`, or a third copy in another node's memory.

## Where it stands

`bench/compare.sh partial`, with each fault lasting the whole 8 s. Three clusters ran at once on 32 cores and one disk. The host took processors away in all the runs from before, of which this is the calmest, and in the first of the three since.

| booking p99, ms | | healthy | stutter | slow | silence |
| --- | --- | --- | --- | --- | --- |
| nine cores, nearest, 300,000 | before | 35 | 153 | 116 | 44 |
| | now | 50, 29, 26 | 80, 45, 44 | 103, 51, 42 | 36, 28, 24 |
| three cores, direct, 350,000 | before | 58 | 922 | 1,327 | 60 |
| | now | 91, 50, 36 | 557, 395, 54 | 112, 95, 72 | 66, 41, 38 |

So silence meets the goal, and the other two miss it. The direct client's bad stutters are single seconds of 250 to 700 ms among others of 55. [A later entry](the-right-witness.md) traces them, and changes the witness.

## Wrong guesses

- That a sync takes three rounds on a node with one thread, since each of its system calls gives the processor away. With rounds fixed at 8 ms and a replica paused, a write took 24 ms for 16. Starting the sync before the round's sleep, and writing the manifest without giving way, each left it at 24. Neither was kept.
- That a gain measured with processors to spare would hold without them.
