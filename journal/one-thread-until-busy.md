# One thread until it is busy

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

So that is the signal now, with the same gain. On ten machines with 100 nodes at 733,000 a second, it gave a p50 and p99 of 334 and 1,327 ms, against 377 and 1,434 by lateness, which is a tie. We guessed that the threshold should fall from 120 to 60 µs, since waking no longer counts. Rounds grew too long, and the p50 at 20,000 a second went from 73 to 132 ms.

The new signal at first cost elsewhere. Nine nodes on three busy cores wait 160 to 440 µs, and so began rounds that lateness had never begun: Go's millisecond of timer slack had been a threshold that nobody meant. With nearest routing at 100,000 a second, booking p99 went from 30, 30 and 38 ms to 69, 77 and 80. Rounds now begin at 600 µs and end at 120. In three more turns it was 28 to 43 ms before and 33 to 44 after, and direct at 650,000 a second went from 100 to 114 ms, to 57 to 97.

## Both together

87a452d and 244807b in turn, three runs each, on a quiet 32-core machine with cores to spare:

| | operations per CPU-second, before | after | booking p99 in ms, before | after |
| --- | --- | --- | --- | --- |
| three nodes, stock clients at 30,000 a second | 11,300 to 12,100 | 19,700 to 20,300 | 22 to 24 | 16 to 17 |
| nine nodes, likewise | 6,700 to 6,800 | 7,700 to 8,200 | 32 to 34 | 27 to 29 |
| three nodes, Go client at 300,000 | 72,000 to 75,000 | 83,000 to 88,000 | 29 to 30 | 22 to 30 |

A hundred unpipelined connections read 171,000 to 200,000 a second before, and 150,000 to 200,000 after.

## What is left

One lock still serves a node, so pipelined work gains nothing from the other threads: 726,000 reads a second on one, and 799,000 on four.
