# Staggered rounds and pinned nodes do not beat the relay's rounds

- About: safe ways to use a crowded machine's idle cores, tried on real machines and not kept
- State: open

## The problem

At 4.4 million operations a second, a typical one of the sixty machines is 17% idle while six of our threads wait for a core. A read takes 45 ms, and a `PING` 13.

A prototype had the relay give nodes turns, and hand each the core of the one before. In the stand-in it took the booking's p50 / p99 from 368 / 625 ms to 215 / 454, and on sixty machines the median from 901 and 1,122 to 663 and 921. But it set other processes' affinity by thread ID, and a stale ID would pin a stranger's thread. Its nodes used no less CPU, and sent up to twice the packets.

## Method

One region of ten four-core machines ran ten nodes each, on 3 million keys, with main as it was once the short paths for reads and writes were in. A throw-away build took its settings from a file, so one cluster ran them all in turn, for 5 s each. A write has three copies there, so 1.5 million a second was needed to leave a machine as little idle as on the sixty. What hosts take drifts from run to run, and explains more than any setting does.

| at 1.5 million a second | booking p50 in each run, ms | cores that hosts took | packets a second |
| --- | --- | --- | --- |
| as it is, with rounds of about 3 ms | 553, 569, 508, 553, 541 | 0.17 to 0.25 | 3,300 to 3,900 |
| the client's round is a quarter as long | 528, 522, 510 | 0.16 to 0.25 | the same |
| that, and each node pins itself to one core of the four | 578, 680, 639 | 0.10 to 0.19 | 4,800 to 5,500 |
| that client, and rounds 0.6 times as long | 569, 852, 647 | 0.12 to 0.23 | 5,600 to 6,100 |
| that client, and nodes begin at ten moments of a 6 ms round; the relay sends twice in it | 500, 557, 557 | 0.10 to 0.17 | 3,500 to 3,900 |
| the same, but all begin together | 549, 573 | 0.09, 0.14 | 3,500 to 3,600 |
| rounds of 6 ms | 643, 676 | 0.25, 0.17 | 2,100 to 2,400 |
| nodes pin themselves to three cores, with rounds of 5 ms | 594, 635 | 0.16, 0.26 | 2,400 to 2,700 |
| the generator has four threads, not two | 459, 496 | 0.08, 0.15 | 3,600 to 3,700 |

At 1 million, in single runs, the rounds as they are gave 283, 350 and 436. Pinning gave 379, and three staggered waves 553.

On sixty machines, capping the client's round at 4 and at 8 ms gave 913 and 930, between two runs of 991 and 1,057 with its cap of 24. But 12% and 9% of bookings were turned away, against 7% and 13%.

## What it says

Only the generator's threads were changed. A fleet used to give it half of the cores, and it now takes one for every 30,000 operations a second. On sixty machines at 4.4 million that is three for two, which took the booking from 549 / 3,277 and 528 / 1,958 ms to 496 / 2,277 and 487 / 1,671, in turn, for 4% more of its CPU. With one thread, two starved generators gave no record.

Pinning does use the idle cores, 0.2 more of them, but spends them on shorter rounds and half again as many packets. The present length is near a flat best.

We had guessed that a read's time was three long rounds. Rounds were 3 ms while a read took 27. The rest is waiting for a core, in the generator, the relay, the nodes and the virtual network in turn. These machines' kernel is started with `sched_vcpu_pack`, whose name suggests that it crowds threads onto few cores on purpose. We did not test that. Turns without affinity, which gave half of the prototype's gain, are untried on real machines.
