# One thread until it is busy

- About: how many threads a node uses
- State: current
- Commit: c6eb486d

## The problem

The usual node has a few thousand calls a second and cores to spare. With four threads it took twice Valkey's CPU for them. Go wakes a second thread whenever a goroutine becomes ready, and that thread spins, finds nothing and sleeps again.

## Options

Three nodes on an 8-core virtual machine, one run each, with the number of threads fixed:

| threads | stock clients at 30,000 a second: operations per CPU-second | Go client at 300,000: the same | 100 unpipelined connections: reads a second |
| --- | --- | --- | --- |
| 1 | 20,900 | 137,000 | 46,000 |
| 2 | 14,500 | 130,000 | 75,000 |
| 4 | 12,400 | 99,000 | 150,000 |
| Valkey, nine processes | 21,600 | | |

No fixed number wins, and two is best at nothing. So the node has one thread, and all of them from the first 25 ms that fill it. An event loop of our own was not built. On one thread 57% of the profile is system calls, nearly all of them writes that any server must make, and the scheduler with its poller is 11%.

## A wrong guess

The first rule went back to one thread after a second in which no window had used a whole core. But four threads take 0.8 of a core over what one does in 0.45, and some window always passed the line. In two runs of three the node never came back, and did 13,000 operations per CPU-second where the third did 20,000. The rule now takes the second's mean, and allows for that waste.

## The signal for rounds

[Rounds](rounds.md) began when timers fired late. On a virtual machine an idle processor takes long to wake, so they began with cores to spare. With stock clients at 30,000 a second on one thread, a booking's p50 and p99 were 26 and 76 ms, and 17 and 33 with rounds turned off.

The kernel counts how long each thread waited in its run queue, which leaves the waking out. The mean for one turn was:

| | µs |
| --- | --- |
| three nodes at 30,000 a second, cores to spare | under 1 |
| one node on each four-core machine, at 40,000 to 100,000 a second | 40 to 330 |
| ten nodes on each, saturated | 200 to 1,800 |

We made that the signal, and it took three tries to find that it should only be a veto.

| rule | what it cost |
| --- | --- |
| rounds by that wait, from 60 µs | Too long: on 100 nodes at 20,000 a second, the p50 went from 73 to 132 ms. |
| from 120 µs | A tie on 100 nodes. But nine nodes on three busy cores wait 160 to 440 µs, and began rounds. At 100,000 a second their booking p99 went from 30, 30 and 38 ms to 69, 77 and 80. |
| begin at 600 µs, and end at 120 | The nine were well again. But 100 nodes at 733,000 a second began too few: a p99 of 5.3 s and 1,249 aborts, against 1.4 s and none. |
| **by lateness as before, unless that wait is under 20 µs** | None found. |

Lateness had a threshold that nobody meant, in the millisecond of slack that Go's timers are allowed, and that suits both layouts. The veto changes only the case that was wrong.

## Both together

87a452d and 244807b, which had the second of those rules, in turn, three runs each, on a quiet 32-core machine with cores to spare:

| | operations per CPU-second, before | after | booking p99 in ms, before | after |
| --- | --- | --- | --- | --- |
| three nodes, stock clients at 30,000 a second | 11,300 to 12,100 | 19,700 to 20,300 | 22 to 24 | 16 to 17 |
| nine nodes, likewise | 6,700 to 6,800 | 7,700 to 8,200 | 32 to 34 | 27 to 29 |
| three nodes, Go client at 300,000 | 72,000 to 75,000 | 83,000 to 88,000 | 29 to 30 | 22 to 30 |

A hundred unpipelined connections read 171,000 to 200,000 a second before, and 150,000 to 200,000 after.

## What is left

One lock still serves a node, so pipelined work gains nothing from the other threads: 726,000 reads a second on one, and 799,000 on four.
