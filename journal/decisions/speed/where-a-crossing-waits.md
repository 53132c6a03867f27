# Where a crossing between two nodes waits

- About: the stages of a message between nodes at the peak, and what other rounds and schedules do to them
- State: current

## The question

At 4.4 million operations a second, a forwarded read takes 20 ms in a node on a healthy machine, and a write 45. So each crossing takes 10 ms on a network of 1 ms. Which stage has that time? Only real machines can say, since their network runs on their own cores, and only all six regions send the real mix of packets.

## Method

A throw-away build stamped each batch as its node handed it over, as the relay took it, and as the far relay delivered it. Means are over all batches between two machines of one region, so the clocks' offsets cancel. One cluster of sixty machines ran every setting in turn, for 7 s each. These hosts took 0.3 to 0.5 cores of the mean machine, and the load was beyond what they could carry.

## The stages

| stage | ms | why |
| --- | --- | --- |
| in the node's ring | 4.1 | The relay waits for the last of ten nodes. That one overruns a third of the rounds, so the relay sends every 1.45 rounds. |
| from relay to relay | 8.5 | The relay's writes take 1 ms in all. The rest is the virtual network, whose threads wait for cores at both ends. |
| in the far node's ring | 3.2 | Half a round, and a wait for a core. |

Rounds were 5 ms on average. These means include the starved machines.

## What was tried

| setting | cores that hosts took | ring; network; far ring, ms | packets a second | booking p50, ms | turned away |
| --- | --- | --- | --- | --- | --- |
| as it is | 0.47; 0.43; 0.48 | 4.2; 8.8; 3.3 and alike | 4,250 to 4,350 | 1,065; 954; 1,090 | 19 to 24% |
| the relay also sends when half of the nodes have finished | 0.52 | 2.9; 9.5; 3.9 | 5,250 | 1,212 | 28% |
| that, with rounds of 6 ms | 0.35 | 2.6; 8.0; 5.2 | 4,760 | 946 | 17% |
| the relay has a slice of 0.1 ms | 0.46 | 4.1; 8.8; 3.2 | 4,160 | 1,090 | 21% |
| that, at nice -15 | 0.48 | 4.1; 8.8; 3.2 | 4,130 | 1,057 | 21% |
| that slice, and nodes are batch tasks with slices of 10 ms | 0.42 | 4.3; 7.4; 3.8 | 4,110 | 995 | 24% |
| nodes at nice 10 | 0.45 | 4.1; 8.5; 3.2 | 4,170 | 999 | 23% |
| other regions are sent to every 10 ms; every 20 | 0.36; 0.46 | 3.9; 7.3; 3.0 and 4.4; 9.3; 3.4 | 4,020; 4,230 | 901; 1,106 | 16%; 19% |
| every 10 ms, with rounds of 2 ms | 0.31 | 2.5; 8.1; 3.3 | 5,200 | 918 | 21% |
| every 20 ms, and nodes are batch tasks at nice 10 | 0.41 | 4.2; 6.7; 4.2 | 3,950 | 999 | 20% |

Two later runs do not count: ten nodes' journals had filled a volume of 8 GiB on two or three machines of each region.

## What it says

Nothing was kept. The booking follows what the hosts take more than any setting. Time that one stage gives up goes to another, or is paid for in packets.

We had guessed that the relay waits for a core, and that priority would help. It changed nothing, but [those trials of `nice` had no effect on the scheduler](a-starved-machines-service-goes-first.md#the-problem). **Every stage is a wait for a core, and only less work shortens them all.**

Six of these thirteen runs aborted 626 to 2,992 bookings with no fault, one of them with the settings as they are. So [the collapse after a kill](../../measurements/a-kill-at-the-peak-on-sixty-machines.md) probably needs no kill, when the load is this far beyond capacity.
