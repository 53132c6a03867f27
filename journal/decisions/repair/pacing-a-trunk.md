# Pacing a trunk on a narrow link

- About: narrow links
- State: current
- Commit: 19489c30

## The problem

At 100 Mbit/s and 225 ms, with a buffer of 50 ms, 128 MB a side took 6.8 s. Each link carries 50 MB of that, which takes 4.2 s, after 0.34 s for the probe and the first crossing. A trace showed three losses of time. The first two flights overran the buffer, and lanes that lost their last packets waited for timeouts. Slow lanes then held up as much as 16 MB behind them. And all that had to be applied after the link had fallen idle.

[A window for the trunk](trunks.md#narrow-links-a-window-that-failed) had failed because our acknowledgements come in bunches. `TCP_INFO` counts what the peer's system has, even behind a hole, and that is smooth. Reading it for every lane once a tick happens only during a recovery.

## Steps

Single runs on 8 cores, with BBR. Each row but the second has those above it.

| change | 8 MB | 64 MB | 128 MB | 192 MB |
| --- | --- | --- | --- | --- |
| none, with 152 lanes | 1.9 | 4.1 | 6.8 | |
| Reno on the reserve (dropped) | 2.3 | 4.3 | 6.7 | |
| Once TCP resends much, pace at the best rate over 200 ms, corrected by what is pending. | 1.9 | 3.8 | 6.4 | |
| Measure over 450 ms, and choose the lane whose TCP will send soonest. | 1.9 | 3.6 | 6.0 | |
| Aim at a queue of 30 ms, not 60, and send late chunks again once the backlog has left. | 1.4 | 3.0 | | 7.8 |

The link's floor is 2.4 s for 64 MB and 6.6 s for 192, so that is 80 and 84% of it. From the second second on, the lanes delivered 11.7 to 12.0 MB/s of the 12.1 that packets can hold, with no loss for four seconds.

The rate over 200 ms read 15 MB/s on a link of 12, since selective acknowledgements reveal a repaired stretch at once. Filling the lanes in order was the larger fault: the first ones had lost most, and 5 MB sat in sockets while the link idled.

Late chunks were at first sent again whenever the queue was empty. A sender that was short of CPU emptied it often, and one link spent a third of its rate on copies. They now wait until the backlog has ended.

## What it does not do

Those figures were the best. With the machine's load average at 20 to 25, 192 MB took 9.0 to 9.3 s, or about 72% of the link: the node paused, and it queues only 20 ms for a link. With CUBIC it took 9.1 to 10.1 s, since its lanes deliver less in the first flights and the rate climbs from there. On three fresh virtual machines it took 14 to 19 s, and 13 to 15 s at 1 Gbit/s, so the link was not the limit there. That was not traced. Turning off a backlog's rests changed little on the first machine.

The first flight leaves before anything is known, and 152 lanes overrun a narrow link by more than 104 did: 8 MB took 1.2 s with those. Remembering the rate of the last recovery would cure that from the second cut on. It was dropped on paper, because a rate that is wrongly low would break the promise on a fast link, and a cut in a recovery looks just like congestion.
