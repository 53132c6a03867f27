# Slack in the second after healing

- About: where that second goes
- State: current
- Commit: 19489c30

## The problem

[Trunks](trunks.md) met the second, but not reliably. With a node down, 8 MB took 1.005 s in CI. Two cuts in a row passed in 25 of 34 runs. So every trunk was traced every 25 ms, with every replica's watermark, and then the Go scheduler.

## Where the time goes

8 MB a side at 225 ms, which is 3.1 MB for each link, or 4.6 MB with a node down. Typical milliseconds after healing:

| step | 104 lanes, a node down | 152 lanes, a node down | floor |
| --- | --- | --- | --- |
| a probe connects | 235 | 235 | 225 |
| the first flight has arrived | 415 (1.4 MB) | 420 (2.0 MB) | 355 |
| the far side has sent the absent node's share | 470 | 470 | |
| the second flight has arrived | 720 | 660 | 585 |
| it is applied, and passed to local peers | 755 | 685 | |
| the cut has moved, and a reader has polled | 780 | 710 | |

The floor is two and a half round trips, unless all fits in one flight. BBR spreads each flight over 40 to 145 ms. A node spent about 400 ms of CPU in those 500 ms, and the nodes' threads waited nearly as long for one of the 8 cores. So whatever arrives in the first flight is applied for free, while the second travels.

The slow runs all needed a third flight for their last few chunks.

## Convergence

| cause of a third flight | change | result |
| --- | --- | --- |
| The share of a node that is down came after the time for borrowing lanes. | 152 lanes from the start, and no borrowing. The second reserve takes what descriptors are left: 100 lanes at a limit of 1,024. | 0.875 s, in the first run |
| Second copies had filled the lanes before that share came. | They take half of a second flight, the latest chunks first. | 0.71 to 1.0 s in 21 runs; the rest was CPU |
| One end had given up its session, and the other sent a flight into it. | A path that takes no connection is given up after 1 s of stall, not 2.5. | not measured alone |
| A lane kept its window from the last recovery, because an acknowledgement counted as use. | Windows start anew. | 0.91 s became 0.70, in single runs |
| The lane whose answer ended the stall counted as fresh, and so did the working lanes, with a window of one packet. | Every lane that a cut has caught is worn. | over 0.85 s: 5 of 42 second healings, the worst 1.04 s |
| BBR held lanes to four packets, ten seconds after they were made. | Their chunks move to other lanes. | 4 of 56, the worst 0.90 s |

No time for giving up is safe, since the two ends cannot agree on whether it came before the healing. The change moves that moment to cuts of about 1.3 s, which have less backlog. A mismatch there still costs a flight.

## Slow local reads

With the larger first flight, 10 of 21 runs had a local read over 100 ms or refused, nearly all while that flight was applied, and mostly in the first of two healings. The scheduler's trace showed plain allocations that ran for 14 to 26 ms, under the node's lock or the trunk's. They were first touches of huge pages, which these virtual machines back only then. A backlog takes the heap to a new height, and a healing allocated 62 MB.

| change | runs with a slow or refused read | the slowest read of a typical run |
| --- | --- | --- |
| Delivery reuses its buffer, and leaves early chunks where they are. | 10 of 21 | 90 ms |
| The node's queue has its own lock, a flush does not wait for the trunk, and second copies leave 16 lanes at a time. Copies in small steps came at the same time. | 5 of 28, and 5 of 35 | 60 ms |
| also, a backlog does not count as work that lengthens rounds (dropped) | 2 of 35 | 60 ms |
| instead, the heap's huge pages are touched in the background after the first busy collection | 0 of 35; later 2 of 119 | 33 ms |

The machines lost 2 to 33% as much time to their hosts as they ran, and the worst of them had most of the failures. Touching the pages at the start did as well, but costs every idle node 64 MB, and its start about half a second. A busy node now pays up to 30 MB that it would have reached at its next peak. Backlogs of 64 MB outgrow those pages, and still have slow reads.

## Wrong guesses

- **Reno on the reserve would send each flight at once.** Set on the route, it brought the flights 40 ms forward. Set on a connection that has had BBR, it stays paced, and more slowly than before. It would have to be chosen on the listener, for all peers.
- **Only chunks that TCP has not had acknowledged need a second copy.** That is known too late while flights are paced, and a lost packet also holds the other chunk of its TLS record. With 0.1% loss it took up to 0.94 s, against 0.85.
- **Too few cores.** On five cores, one run passed in 0.74 s.

Using both reserves for the first flight would carry all 3.1 MB at once. It was dropped on paper: a cut in the next 400 ms would spoil every lane.
