# A node that stutters or crawls

## The problem

[Each fault](partial-faults.md) raised the booking's p99 three to eighteen times, where half as much again is allowed. Nothing was silent for long, so nothing was hedged, and a server's own stalls were taken as an excuse for its next.

## As a client's server

| option | verdict |
| --- | --- |
| Hedge sooner. | Copies under load are what [collapsed sixty machines](hedging-only-round-silence.md). |
| Compare the times of calls. | A write waits for the sick node wherever it enters, and a forwarded read takes longer than a local one. |
| Divert calls while a connection owes an answer, with no state. | It bounds a stutter, but a slow machine keeps its calls at 3 ms each. On paper. |
| The node says that it is sick. | It cannot tell a quota from load, nor see its network. It needs a new reply in three clients. On paper. |
| **PING it and a witness at the same moments, once its calls slow down.** | The client's own stalls cancel out, a sound server gets no PINGs, and nothing is sent twice. |

A PING that is still out counts with its age at every sample, or a stall of 50 ms would be one sample among fifty quick ones. A trial outlasts its last doubt by twice its length so far, so one stall costs a server some tens of milliseconds of calls, and a stutter keeps it out with no real call spent on finding that out. The witness must answer within 3 ms at first, since [moving calls onto a queue](go-client-silence.md#wrong-guesses) does harm.

Three nodes on three cores at 200,000 operations a second, with nearest routing; single runs of 6 s on a shared machine. Cells are the booking's p50 / p99 in ms.

| | healthy | stutter | slow |
| --- | --- | --- | --- |
| before | 5.8 / 14 | 87 / 261 | 45 / 138 |
| **trials** | 6.6 / 17 | 14 / 39 | 18 / 46 |
| and an outlier is silent after 2 ms, whatever its past | 5.1 / 11 | 18 / 174 | 19 / 49 |

The last row gained nothing, and hedged a server that was only slow, so it was left out.
