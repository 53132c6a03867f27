# Leaving a silent server

- About: leaving a silent server
- State: replaced by [go-client-silence](go-client-silence.md)
- Commit: 5be86805

This was the first design. [Silence and slowness in the Go client](go-client-silence.md) replaces its side connection, budget and debt.

## The problem

A paused server keeps its connections open and says nothing. With detection switched off, a 2 s pause of one node in six took the booking's p99 over the surrounding 5 s from 18–33 ms to 2,023–2,048 ms (three runs). The target is twice the healthy figure.

A timeout on each call cannot do it. A read may rightly wait 100 ms for its token, and a timer for each call is a cost on every call.

## The design

One goroutine for each client looks at its connections every millisecond while calls are outstanding. A server that has been quiet for one *patience* gets a `PING` on a side connection. If that goes unanswered for another, everything outstanding is also sent to the next server, and the first answer wins. Patience is two smoothed round trips, between 2 and 10 ms.

## Method

`waypoint dev --regions 1 --nodes 6`, and `waypoint bench --rate 30000 --duration 10s --warmup 1s --keys 3000 --fault 'at=5s pause us-east-1 for 2s'`, or `kill`. Variants ran in turn. The machine, 32 cores of AMD EPYC, was shared with other heavy jobs (load average 40 to over 1,000), and the healthy p99 alone ranged from 9 ms to over 100 ms. Only large differences mean anything here.

## Result

Booking p99 in the 5 s around the fault, divided by that before it. No run had a wrong answer or an aborted booking.

| fault | routing | runs | median | range | runs over 2 |
| --- | --- | --- | --- | --- | --- |
| pause | nearest | 6 | 1.19 | 0.96–2.94 | 1 |
| pause | direct | 5 | 1.36 | 1.00–1.61 | 0 |
| kill | nearest | 11 | 1.08 | 0.35–2.78 | 2 |
| kill | direct | 11 | 1.16 | 0.65–4.53 | 3 |
| none, in a quieter spell | both | 8 | 0.99 | 0.91–1.13 | 0 |

Four of the six misses came while other jobs took the load average above 280, and the ratios far below 1 show that noise cuts both ways. That is a likely cause, not a proven one. In the quietest kill runs the slowest read of the fault's second took 6 to 7 ms, against 1 to 4 ms in the seconds before.

## What was tried

**The length of patience.** These are the calmest runs of one batch, with a floor of 1.5 ms in the adaptive variant.

| patience | p99 before, around the pause (ms) | times a server was set aside (one is real) |
| --- | --- | --- |
| 0.5 ms | 25.6, 19.5 and 21.6, 18.3 | 10 and 6; 580 in a noisy run |
| 4 ms | 20.4, 20.7 and 26.9, 21.1 | 1 and 2 |
| 10 ms | 17.2, 19.7 and 19.5, 27.3 | 1 and 1 |
| adaptive, in noisier runs | 28.2, 37.1 and 23.7, 38.9 | 32 and 24 |

We expected the length to decide the ratio. It hardly does, since under 1% of the bookings in the window make a call to that server before it is noticed. What a short patience does change is false alarms. The floor went to 2 ms, and no higher because a healthy p99 of a few milliseconds would not hide a 20 ms stall.

**The budget.** When every server is slow, every server looks silent, so hedges are limited to 5% of commands with a reserve of 2,000.

1. Full speed until the budget is spent, then 100 ms. On a busy machine false alarms spent it (hedges at 6% of commands), which leaves a real failure the long wait.
2. Patience grows in inverse proportion to what is left, up to 100 ms. With everything squeezed onto four cores, false alarms fell from 71–175 a run to 45–94. But one later run still went from 58 ms to 240 ms, about the two long waits.
3. The same, up to 20 ms. This is what runs now.

**Large values.** Sixteen concurrent 1 MB writes kept a server quiet for longer than its patience, and hedging them added to the load. Writes of 32 KiB or more now have a connection of their own with a patience of 100 ms. Large *reads* are still hedged as small ones, since their size is not known beforehand.

**Coming back.** A server that answers again rests for half the time that it was away, so a false alarm costs milliseconds and a long pause gets time to catch up. At first a resting seat was passed over for any other server, and under CPU contention 5% of commands went to servers that could only forward them to those same seats. A resting seat now comes first.

**A refused ID.** `BADID` tempts a client to fix its clock and make a new ID. That is safe only if the refused copy was the only one. After a hedge or retry another copy may still land, and the write would happen twice, so the client keeps the ID.

## The rules in the Go client

The client keeps two fallbacks connected, and resends a write with the same token and ID, so copies are harmless.

| event | the client |
| --- | --- |
| a connection breaks | resends its commands to another server at once |
| a server is quiet for two round trips, or for its longest recent stall (2 to 10 ms) | sends `PING` on a side connection |
| that goes unanswered as long again | resends everything outstanding elsewhere, and takes the first answer |
| a write of 32 KiB or more is outstanding | does the same, but each of the two waits is 100 ms |
| `TRYAGAIN`, `CLUSTERDOWN` or `BUSY` | tries another server, with pauses that grow to 200 ms |
| the server answers again | returns to it after half the time that it was away, at most 500 ms |

In an overloaded region every server seems silent, so both waits grow with the load:

- They are at least twice the server's quickest round trip, plus three times the region's mean queueing.
- Resending for silence has a budget of 5% of commands, with a reserve of 2,000. As that drains, they stretch up to 20 ms.
- Resends beyond the budget are a debt, which adds 100 ms for each 2,000, up to 500 ms, so a dead server is still left. The debt fades from 5 s after the last resend.
