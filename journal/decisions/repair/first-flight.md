# Spreading a recovery's first flight

- About: fitting a recovery into a router's short queue
- State: open
- Commit: 474037fe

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

## Second copies follow the second flight

The test of that queue later failed about one run in four, once in 1.21 s with 1,730 packets dropped. Every trunk was traced at each tick. One tick wrote 0.9 MB of second copies a trunk, beside the second flight's 1.1 MB, and a later one 0.7 MB more, into open windows. Three trunks did so together, and the queue holds 1 MB.

These ran on ten cores of a shared machine, with CUBIC. The last row's runs overlapped, two at a time, and half of them were traced.

| second copies | within 1 s | seconds | packets dropped |
| --- | --- | --- | --- |
| at once, from 7/8 of a round trip | 4 of 4 | 0.70 to 0.74 | about 350 in two runs |
| paced at an eighth of the link | 9 of 11 | 0.68 to 1.47 | 63, 867 and 3,290 in three |
| **paced, from 5/4 of a round trip** | 16 of 16 | 0.69 to 0.91 | 19 and 45 in two |

Pacing alone was the wrong guess. Our explanation is that early copies wait in the sockets, and leave on TCP's acknowledgements however those are bunched. Its two slow runs were not traced, and the four runs of the old code did not fail, so the cause is inferred from the drops. The later start was not tried without pacing.

Both of the last rows have one more change. A lane that had only acknowledged the peer's backlog counted as started, and so escaped the spreading of the first flight.

With 0.1% loss, 4 MB now take 0.74 to 0.77 s in five runs, against 0.70 to 0.76 s in four.

[Repair's share](a-share-for-repair.md) was the first suspect, but on a quiet machine a trunk has its whole backlog within about 150 ms. A starved machine still misses the second: on five cores, with over a third of the time stolen, the old code took 1.06 to 1.10 s in three runs that dropped nothing.
