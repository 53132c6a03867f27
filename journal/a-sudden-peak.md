# A sudden peak collapses a region

This problem is open. None of the changes below is in the tree; commit 2e0499a6 has the window and the budget.

## The problem

A region that goes in one step from a light load to a heavy one can stop doing any work, and abort tens of thousands of bookings.

The trials ran a region of 100 nodes as ten stand-in machines of three cores each, on one quiet AMD EPYC. Each machine had a network namespace, a relay, a generator and TLS. Its network charged processor time for packets, and had a round trip of 1.8 ms. The load went from 83,000 operations a second to the peak, and 6 s were measured after 3 s of it. A region's share of the target is 733,000. Writes had three copies, not 18, so the figures flatter the target.

## Why the gate does not help

[The gate](gate-for-busy-machines.md) counts only calls that were answered, and needs four windows of them. In a step the queue passes the deadlines within the first window, so almost nothing is answered, and the gate never learns. In two runs of three at twice the target it turned away no session at all.

## A window for first calls

The trial gave each Go client a window like TCP's. The first calls on their way may number a *floor*, plus those answered in about the last *span*. Other new sessions wait in order, and are turned away after a second. So sessions begin only as fast as they are served, and no proof is needed.

Builds ran in turn. Each cell has every run. No answer was wrong.

| offered | floor, span | done, in thousands a second | bookings aborted |
| --- | --- | --- | --- |
| 733,000 | no window | 6; 732; 732 | 25,038; 0; 0 |
| | 128, 125 ms | 733; 733; 733 | 0; 0; 0 |
| | 32, 60 ms | 734; 757; 784 | 0; 0; 0, but two runs turned away 3,191 and 2,279 |
| 1,466,000 | no window | 0.03; 0.2; 1.4 | 42,819; 42,766; 42,899 |
| | 128, 125 ms | 325; 45; 16 | 1,756; 7,185; 9,625 |
| | 64, 80 ms | 930; 910; 720 | 0; 0; 976 |
| the same, on a second machine | 32, 60 ms | 388; 585; 825 | 67; 739; 0 |
| | 128, 50 ms | 5; 10; 26 | 7,862; 8,752; 7,006 |
| | 128, 125 ms, and paths that stay on the relay | 660; 34; 31 | 0; 4,166; 4,725 |

## What that shows

- **The floor matters, and the span hardly does.** A hundred clients with a floor of 128 are enough to tip the region over. A floor for each client does not scale with the number of clients, so the window belongs in the machine.
- **A collapse needs no load to last.** With nearly every session turned away and 5,000 operations a second done, the machines still used 2.8 of their three cores. They sent 11,600 packets a second, against 3,600 at 930,000 operations. Nodes hedged half of what they forwarded, clients put 2 to 4 commands in a write instead of 42, and streams were repaired 8,000 times instead of 30. Our guess that admission alone would do was wrong.
- **Leaving the relay is not the only feedback.** Staying halved the packets, and two runs of three collapsed all the same.

## A budget for hedges

A node earned one hedge for every ten parts that it forwarded, and one every 10 ms, and could save a hundred. These runs were on a third machine, with 1,466,000 offered. The budget was not tried without the window.

| with the budget | done, in thousands a second | bookings aborted | packets a second |
| --- | --- | --- | --- |
| 128, 125 ms | 680; 871; 586 | 0; 0; 944 | 2,981; 3,045; 5,764 |
| the same, staying on the relay | 640; 753; 871 | 0; 0; 0 | 3,992; 2,673; 2,671 |
| 64, 80 ms, staying on the relay | 720; 888; 831 | 0; 0; 0 | 3,123; 2,435; 2,630 |

**It takes all three**: the window, the budget and staying on the relay. Six runs of six then aborted nothing, with a booking p99 of 1.8 to 3.2 s. Two of them still did less than 733,000 a second.

## Why none is shipped

Staying was only longer timeouts, so a relay that hangs would cost a second. A path should leave a relay that has stopped, and never one that is merely behind. The budget has not met the fault suite, where a paused node needs many hedges at once.

The window's floor would hold up sessions for no good reason: behind far calls, large values or one wide `GetEach`, and while a region fails over. A read-through call must still fall back to its database when the cache is silent, and not be turned away. These come from reading, and each needs a test.
