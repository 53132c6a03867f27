# Schedules that are late only in the simulator's steps

- About: schedules that are late only in the simulator
- State: current
- Commit: 1b44fdc7

## The problem

About 12 schedules in a million ended with a stale read or a miss, by a new session, one second after healing. They looked like wrong answers, and were the largest group of failures.

In all eight at dbc04b0 a regional cut still stood where the faults had left it, behind a copy that was under way. The simulator shrinks a copy's step to 1 or 200 bytes, so that a dozen keys take the paths of a large store. In seven, steps of 1 byte crossed a link of 160 to 224 ms. The eighth took steps of 200 bytes from a neighbour, through over 200 writes. A server asks for 1 MiB a round trip from another region, so those copies stood for backlogs for which the second is not promised.

## Options

All but the last were weighed by reasoning.

| option | verdict |
| --- | --- |
| Pipeline the steps | It is a larger step by another name. The simulator would shrink the window too, and a few more keys would fail again. |
| Double the step at each round trip | A server already starts at its largest, so only the simulator would gain. |
| Give all runs 3 s, or real steps after healing | The first would pass a real delay of a second. The second would hide a copy that never ends in many steps, as one once did (442978). |
| Stop the clock while a step is awaited | It would hide any other stall meanwhile. |
| **Repeat the late run twice** | Chosen. A seed fixes everything up to the healing, so the cause can be tested and need not be assumed. |

With a server's steps from the healing on, the run must meet the same second. With its own, it must agree within 3 s, and the reads that it failed on are made again at the same instant and judged by their sessions' pasts. A run that passed before is not repeated. A sweep fails if over one run in 10,000 is, so that a slower recovery still shows.

## What it showed

All eight passed both repeats, and so did 12 of the 14 stale reads and misses in a million at 87a452d that we first took for the same. The other two were [faults of restores](a-million-schedules.md#wrong-answers-in-the-next-millions). The check still fails a real stall: in 115288508 a copier waited 2 s for a source that had moved away.

This is weaker than before in one way. A delay that only small steps push past the second, like the 100 ms between copies in 11618729, now fails a sweep only if it is common.
