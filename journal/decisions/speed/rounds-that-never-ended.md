# Rounds that never ended

- About: a busy moment that left nodes in rounds for good
- State: open
- Commit: aaac098d

## The problem

In a [run of the witness](../checking/final-check.md), a booking's median was 9 ms before the first cut, and 20 to 35 ms ever after.

The wrong guess was a state in the protocol, left by the cut. Two runs with cuts, a kill, a wipe and a pause showed none: the median went from 6.9 to 8.5 ms in one, and did not move in the other. What a healing also brings is a busy moment. So 32 busy threads ran for 2 s beside 18 nodes on eight cores, at 20,000 operations a second. Afterwards the nodes took a third of those cores, yet four of them kept [rounds](rounds.md) of 4.5 ms to the end. The booking's p99 was 54 ms, where it had been 13 to 21.

## The cause

Rounds begin when ticks are late by over 1.1 ms, which is the slack of Go's timers. They went on while a sleep ended over 0.13 ms late, and a virtual machine can take that long to wake an idle processor. The veto by the run queue asks for only 20 µs, which any machine with several nodes shows. Rounds also make processors idle, and so slow to wake.

That depends on the host: two of the first three such runs showed it, and none of four that were made later. The witness's own run kept no record of its rounds, so this is its likely cause and not a proven one.

## Options

| rule for going on | after the busy threads | on full processors |
| --- | --- | --- |
| Count a sleep's lateness only as far as the thread waited in the run queue. | In two runs, every node left its rounds within about 2 s. | Perhaps worse; see below. |
| **Go on only while the mean wait in the run queue is 120 µs or more.** | Every node left them in four runs, but so did the old code by then. | It is the old rule, wherever threads wait that long. |

The first was measured with the nodes on two cores of a shared machine, old and new in turn:

| nodes | operations a second | pairs | median booking p99, ms: old | new |
| --- | --- | --- | --- | --- |
| 9 | 60,000 | 14 | 94 | 151 |
| 9 | 130,000 | 3 | 216 | 196 |
| 18 | 30,000 | 3 | 289 | 311 |

Runs of the first row ranged from 48 to 391 ms, but the new rule lost 10 of the 14 pairs. The 18 nodes also took 11% more CPU. So it was dropped for the second, which leaves full machines alone: [they wait 160 to 1,800 µs](one-thread-until-busy.md#the-signal-for-rounds). When rounds begin is unchanged. That this rule ends the state above is reasoned, and has not been seen.

Machines with a relay [set their rounds otherwise](one-link-for-a-machine.md#rounds-of-the-machine).
