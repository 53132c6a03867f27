# A node that overruns its round goes straight on

- About: four ways to time a crowded machine's rounds and packets, compared within one run on sixty machines
- State: current
- Test: `TestANodeThatOverrunsJoinsTheRoundUnderWay`

## The problem

[Some node overruns a third of the rounds](where-a-crossing-waits.md). It then slept until the next boundary, so its input waited for up to two rounds, though a fifth of the machine was idle. A read of four keys waits for the slowest of four nodes.

## Method

Earlier trials of rounds ran one setting after another, and what the hosts took drifted by more than any setting gained. They were also beyond the machines' capacity, where admission sets the latency.

This time the variants rotated every 3 s by the wall clock, in one run of 48 s on sixty machines at 4.4 million operations a second. So each had four turns. Calls count from the second second of a turn, and bookings if they began in it. No booking was turned away. Commit 73181dba has the variants.

| ms | booking: p50; mean; p99 | read: mean; p99 | write: mean; p99 |
| --- | --- | --- | --- |
| as it was | 367; 410; 1,188 | 21.7; 87 | 28.3; 88 |
| **A node that has overrun joins the round under way.** | 348; 389; 1,253 | 20.6; 82 | 26.8; 83 |
| that, and the relay sends once four fifths have finished | 346; 384; 1,122 | 20.1; 76 | 26.3; 79 |
| that first change, and the relay sends near machines first and one far machine's bulk in each round | 346; 388; 1,171 | 20.8; 89 | 27.0; 88 |

The second row is kept, for 5% of a booking. The booking's p99 shows no gain. The run sent 6,400 packets a second from a machine, and a run of another cluster before it 5,700, for the same CPU. Those two were not taken in turn.

The third row's further 1 to 2% is within the noise. On a quiet machine it would make two nodes of ten miss every flush by microseconds, and wait a whole round.

## On the stand-in

Eight machines of four cores and ten nodes did 1.1 million operations a second, in turns of 4 s in random order. These are the booking's p50 in ms, in six runs of each set. The host took up to a tenth of the cores.

| | the first set | the second |
| --- | --- | --- |
| as it was | 420, 569, 375, 326, 354, 360 | 399, 860, 401, 463, 655, 414 |
| going on, always | | 434, 729, 377, 377, 635, 399 |
| going on, only in the first half of the round | 397, 418, 342, 285, 348, 315 | 455, 532, 502, 416, 569, 451 |
| that, with a rest of 1 ms in place of 2 | | 737, 811, 385, 397, 586, 485 |
| sending at four fifths | 358, 494, 356, 305, 373, 334 | |
| that, and going on in the first half | 432, 492, 350, 305, 365, 330 | |
| the same at seven tenths, with a rest of 3 ms | 469, 541, 467, 358, 346, 371 | |
| going on always, at nine tenths, with a rest of 1.4 ms | | 489, 520, 492, 391, 532, 375 |

## A wrong guess

All of a machine's streams leave in the same round, 1.4 MB of them. We expected calls to queue behind that, in the relay and in the network. Spreading it over five rounds changed nothing.

## A peer that feeds a starved node

A batch of over 96 KB used to take its path off the relays. A peer that stands in for a starved node's streams sends those all the time, so each of that path's batches took a packet of its own. Such connections took 7.7% of the nodes on the six most starved of sixty machines. Bulk within a region is now 768 KB in 25 ms.

Nine modelled machines in three regions ran twice with each rule, and one lost 60% of its core. Latencies were too noisy to compare.

| | before | after |
| --- | --- | --- |
| packets a second from the starved machine | 1,361; 967 | 723; 868 |
| from the two that fed it, together | 2,398; 2,670 | 1,968; 2,117 |
| MB a second from those | 29.9; 22.4 | 21.1; 24.0 |
