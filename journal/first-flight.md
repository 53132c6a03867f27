# Spreading a recovery's first flight

## The problem

After a cut, all of a [trunk](trunks.md)'s 152 lanes sent their first window at once: 6 MB from three replicas. The tests gave each pair of hosts its own queue of 50 ms, which hid that. With CUBIC and one queue of 8 ms for a region's hosts, 2,000 packets were dropped, and 8 MB took 1.26 s.

## Options

8 MB a side at 225 ms and 1 Gbit/s, through that queue. Six nodes, the clients and the delay shared four cores of a busy machine.

| option | CUBIC | BBR |
| --- | --- | --- |
| all lanes at once | 1.26 s, 2,055 dropped | 1.03 and 1.06 s, 791 and 985 dropped |
| **lanes start 0.43 ms apart** | 0.74 to 0.91 s in three runs, 85 dropped at most | 0.76 and 1.00 s, none and 290 dropped |

That pace is a quarter of the link, since three trunks share it, and it spreads the flight over 65 ms. TCP's acknowledgements then clock the second flight.

`SO_MAX_PACING_RATE` was dropped on paper. Linux does not pace a connection's first ten packets, which is most of this flight, and pacing would stay on for the lane's ordinary traffic.

The wrong guess was that BBR needs no help, since it paces. Those same ten packets overflow the queue.

## What it costs, and what it does not do

With deep queues and BBR, healing took 0.71 to 0.83 s in 8 runs before, and 0.74 to 1.09 s in 10 runs with this and the other changes of [forgotten lanes](forgotten-lanes.md). Without the spreading it took 0.72 to 0.92 s in 6. The machine stalled in the slowest runs, so the cost was not separated from its load. On paper it is 65 ms at most.

The second flight, with its second copies, is as large as the first, and nothing but TCP spreads it. Through a link written in Python, on the same cores, 8 MB took 0.66 to 1.14 s in 8 runs, 3 of them over the second, against 1.25 to 1.41 s before. In the four that were traced, the first flight lost nothing. The second lost packets after that link had paused for 6 to 29 ms and let acknowledgements through in a bunch. Fewer second copies would leave more room for that. With none, four later runs took 0.65 to 0.67 s. With them, three took 0.63 to 0.65 s, and one took 1.23 with 2,334 packets dropped. That is too few runs to give up what they do for a lossy link.
