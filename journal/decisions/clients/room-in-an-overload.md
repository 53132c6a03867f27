# An overloaded client counts its calls under way

- About: why a starved Go client let in far more sessions than it could serve, and the bound that stops it
- State: current
- Test: `TestAGateThatHearsNothingLetsInNoMoreThanItCanServe`, `TestAnOverloadedClientThatGetsNoAnswersGoesOnTurningSessionsAway`

## The problem

One machine in each of six regions kept a quarter of its processors. Its generator then got 0.07 cores. It still let in about a sixth of its bookings, and those took 6 to 8 s at the median and up to 30.

[The gate](../speed/gate-for-busy-machines.md) shuts when answers show a long wait, and for 375 ms at most. A starved process gets its answers in clumps, and between them the gate stood open. In the gate's model, with a server that works for 200 ms in every 800, the queue grew without end: 196,000 calls after 16 s.

## Options

| option | result |
| --- | --- |
| Stay shut for twice the wait beyond 250 ms, up to 1 s | It lets in a flood each time that it opens. The model's server was idle for 43% of the time at four times its load. In the stand-in one run of two was better, and the other collapsed. |
| Count calls that time out as waits | They may have met a partition, and come 5 s late. On paper. |
| **Bound the calls under way** | Below. |

During an overload, a first call is also turned away while more calls are under way than the client has lately ended in 125 ms and its baseline. That is the wait at which the gate shuts altogether, but this count is known at once. Time on the way, or waiting for a token, is allowed on top. Nodes have their [lobby](../speed/a-sudden-peak.md) for the same purpose.

The model's queue now stays under 7,600 calls, and its server is 98% busy.

## Figures

The stand-in had four machines of one core and six nodes, on a shared host. These are runs in turn. All but the last row allowed 200 ms, whatever the baseline.

| | before | after |
| --- | --- | --- |
| one machine loses 72%, at 100,000 a second: its own bookings' median, s | 3.6; 4.0; 3.5 | 2.9; 2.7; 3.2 |
| its thousands of operations a second | 12.0; 10.6; 11.4 | 9.9; 11.1; 11.4 |
| all bookings' p99, s | 7.6; 7.4; 5.9 | 5.7; 6.2; 7.2 |
| 330,000 a second offered to all: thousands done | 249; 248 | 241; 250 |
| booking p50 / p99 there, s | 2.3 / 5.8; 2.7 / 6.0 | 2.1 / 4.1; 1.9 / 4.5 |
| the same while the host was quicker: done; p99 | 263; 3.2 | 257, 287; 3.2, 3.6 |

So it takes about a fifth off a deep overload's bookings, and nothing off a mild one's. The p99 of the third row is that of the first seconds, before the overload is proved, which this rule does not touch. It has not been timed by itself on sixty machines.
