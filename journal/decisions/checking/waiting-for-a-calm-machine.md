# Waiting for a calm machine

- About: how timed tests keep out of the host's busy spells, and of each other's way
- State: current
- Commit: 5bee9fd3
- Test: `TestSessionsThatCrossACutSpareLocalOnes`

## The problem

The fault suite holds real processes to limits of 100 ms and 1 s, on a virtual machine. In one run of CI its host stole 4% of the processors' time overall, but 33% and 19% during the two tests that missed a limit. On four cores, with about 35% stolen throughout, 19 of 83 tests failed, all on time limits or counts of tries.

## Options

| option | verdict |
| --- | --- |
| Run a failed test again, or loosen its limit. | No. Either would hide a product that is sometimes late. |
| Wait until `/proc/stat` shows little steal. | A host steals only from a core that has work, and between tests none has. |
| Spin, and see how much is stolen. | It misses what hurts. A spinning thread lost 7% of its time, and just afterwards a napping one lost 26%. Nodes mostly sleep. |
| **Nap for 250 ms on four threads, and time the wakings.** | Chosen. |
| Keep every core spinning, so that none has to wake. | Not tried. It would take 32 cores from a shared host for nothing. |

A test that finds the machine busy waits for three calm probes in a row. It then runs once, and its verdict stands. All tests share one budget, so a host that stays busy delays CI by 20 minutes at most. A spell that begins during a test still fails it.

## Neighbours

Nine tests were dealt to the [lanes](shorter-ci.md) as serial, though their subtests run four clusters at once. So a timed test could meet dozens of busy nodes in the other lane, on cores that the host schedules together with its own. Those nine now run after the lanes, with the parallel tests. What this gains was not measured.

## The first run

CI took about 25 minutes on 32 cores. The lanes took 419 s, of which 9 were waiting, and the parallel tests 201 s.

One test failed, as steal rose to 11% half-way through it. `TestSessionsThatCrossACutSpareLocalOnes` allows the p99 of 4 s to be twice that of the 4 s before, and they were 14.2 and 7.0 ms. In six calmer runs the ratio was 0.5 to 1.5. A faster product would not lower a ratio, so such a spell can still fail this test.

## One lane

In the second run the same test failed in the same way, with 3.2 and then 16.5 ms, and two tests of long links failed with 12% and 18% stolen. Twice at one place in the order points to a neighbour in the other lane, though that was not shown. So the timed tests now run one at a time, which should add about seven minutes. In the first nine minutes of such a run, only [the healing through a short queue](../../bugs/storage/a-late-healing-through-a-short-queue.md) failed, and for a cause of its own.

We also guessed that a node had begun needless rounds. Raising their threshold from 20 to 120 µs changed nothing clear in four runs, under 8 to 19% of steal.

## A twin as the yardstick

In four runs of `TestSessionsThatCrossACutSpareLocalOnes`, the cut changed the median session by 0.7 to 1.6 times, and its write and its reads alike. So we found no step in the product to mend.

A version that compared with an uncut twin cluster, timed in the same seconds, had ratios of 0.55 to 1.47 in 14 runs. Against the seconds before, the same runs had 0.15 to 3.5. But the machine was overloaded, with p99s mostly over 100 ms, and a twin on the same cores may hide a cost of the cut. It was not shown to be as strict, so the test [pools twelve cuts](a-ratio-of-two-tails.md) instead.
