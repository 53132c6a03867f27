# Local reads are late while a backlog is applied

- About: where a healing node's time goes, and what a link allows in a second
- State: open
- Commit: dfb3d63f
- Test: `TestLongBacklogs`, `TestLongBacklogsOnANarrowLink`, `TestLongLinkHeals`

**Found by** `TestLongBacklogs` and `TestLongBacklogsOnANarrowLink`. It is still open; this continues [earlier attempts](../../decisions/repair/reads-during-a-repair.md#a-long-backlog-on-a-busy-machine).

## How it shows

Six nodes, their network and the clients share five cores of a busy machine. Of about 14,500 calls by sessions that stay at home, 42 and 54 reads took over 100 ms in two runs, and 70 on the narrow link. One call was refused, and no answer was wrong.

## The cause

Each node wrote a Go execution trace through one run, and we summed what it did during its own late reads.

| the node's time went to | % |
| --- | --- |
| reading its neighbours, who pass their shares of the backlog on | 27 |
| the collector's workers | 16 |
| reading lanes, with the first delivery of each burst | 13 |
| flushing in rounds | 11 |
| applying and sending the backlog, in its turns | 12 |
| ticks | 5 |
| clients | 4 |

Only the row with turns gives way to clients. In the windows that we read, no goroutine ran for much over 17 ms. But the node had one thread for 92% of that time, and a client's goroutine waited 45 to 90 ms for its turn among the others, which included dozens of new lanes' dials.

The [share for repair](../../decisions/repair/a-share-for-repair.md) should prevent that, and does not bind. It is 96 MB a second for each core that the process may run on, and a sixteenth of that at least. Without a relay, each node counts all five as its own, while it gets through about 7 MB a second from afar. So the healing fills the processors. Many late reads come in a clump of half a second, sooner than a lower grant could reach the senders.

## What was tried

Each figure is one run of `TestLongBacklogs`.

| change | late reads | refused | 192 MB took, s |
| --- | --- | --- | --- |
| none | 54, 42 | 0, 1 | 9.5, 9.5 |
| The share falls with the square of the ticks' lateness, to 4 MB a second. | 38, 33 | 0, 1 | 8.0, 7.9 |
| Repair leaves a neighbour 128 KiB to read, and not 512. | 17 | 1 | 8.4 |
| A: a trunk's credit stays at 4 MiB. | 34 | 0 | 8.9 |
| B: after a wait for the poller of over 4 ms, the backlog rests three times as long, and gets the least slice. | 3 | 0 | 8.4 |
| C: it rests while a neighbour has 128 KiB to read, for up to 100 ms. | 4 | 1 | 8.3 |
| A, B and C | 0, 7 | 0, 1 | 9.8, 9.8 |
| The share is 3 MB a second for each core. | 0, 10 | 0, 0 | 11.2, 16.8 |

None was kept. None passed twice, and those that help most break something else:

- The low share made 8 MB take 0.9 to 1.4 s in `TestLongLinkHeals`, against 0.7 to 0.9.
- By arithmetic, A holds a trunk of 225 ms to 19 MB a second.
- A heavy stream counts as a backlog. So by arithmetic, B leaves a node whose clients keep its poller 16 ms away one delivery of 56 KiB in 64 ms, and its region falls behind with no fault.
- By reading, C does the same while a neighbour copies, since a copy keeps 512 KiB unread.

**Untried:** a share that starts low, lets the promised 8 MB through at once, and doubles while both ends' ticks are on time. It would charge only repair, and need no word from the receiver before the first clump. Standing by, the size of steps and the pace of settling all go by the same rate, and would have to be parted from it.

## More threads, sooner

Reads were also late in `TestLongLinkHeals`, whose backlog is only 8 MB. A node takes [more threads](../../decisions/speed/one-thread-until-busy.md) after a window in which it has used 0.95 of a core. An idle node's window lasts 100 ms, and a thread whose host steals a tenth of its time never gets there.

Now a backlog's turn calls for them once other work has kept it waiting for 4 ms. These are healings of 8 MB a side, on eight cores with mostly 15 to 35% of steal. Each pair was run alternately.

| | healings | slowest local read in each, ms | their median | converged, s |
| --- | --- | --- | --- | --- |
| before | 12 | 61 to 150 | 104 | 0.72 to 0.92 |
| **threads on that call** | 12 | 41 to 117 | 59 | 0.74 to 0.92 |
| before | 8 | 71 to 151 | 104 | 0.70 to 0.96 |
| all threads, always | 8 | 51 to 107 | 83 | 0.80 to 1.05 |

Its effect on the long backlogs above was not measured.

## On quiet cores

On five busy cores the machine is simply full: a thread that holds a node's lock is often off its processor for 10 to 25 ms. On twelve quiet ones, `TestLongBacklogs` still failed three of six runs of 1ffc78c8 and 4a32ac60, with 2 to 14 late reads, all in the healing of 192 MB. Traces of that healing, and profiles of each hold of the lock over 8 ms, showed these:

| cause | how long | what was done |
| --- | --- | --- |
| Thinning the logs during the cut looked up thousands of cold keys in a tick. | 15 to 21 ms | It fetches them together, and begins only when logs near what they may borrow. |
| Emptying the scratch file | 16 ms for 60 MB | Another goroutine closes the old file. |
| While the backlog settled, each tick took about as long as a heartbeat. A link's reader ticked, let go of the lock and took it straight back. | no client ran for 45 to 73 ms | A waiter goes first after 5 ms. Twelve replicas settle no more in a tick than four. |
| The first touch of new memory, as logs and the index of unsettled entries grow | 13 to 22 ms | Nothing. |
| Hundreds of lanes are ready to be read at once, ahead of a client. | 50 to 88 ms | They wait in a line, which gives way to the poller after 16. |
| A collection | 60 to 120 ms, with one of two threads | Nothing. |

These are three runs each, in turn, on ten or eleven quiet cores. Both builds have the other mends, whose own gains were not measured apart.

| | without the line | with it |
| --- | --- | --- |
| `TestLongBacklogs`: late reads | 1; 0; 3 | 0; 0; 0 |
| `TestLongBacklogsOnANarrowLink`: late reads | 4; 0; 0 | 0; 0; 0 |
| the slowest read within the limit, in either, ms | 70 to 99.5 | 30 to 91 |
| 192 MB took, s | 6.7; 3.9; 3.8 | 4.0; 4.0; 3.9 |
| 8 MB after a firewall's restart took, ms | 911 to 931 | 927 to 982 |

Six other tests of long links passed in every run of both. On five busy cores three of those failed with the line, while the machine stalled. 192 MB still take over five times as long as the links need.

**A crowd on a wiped node** is one thread's work: 40,000 reads in 100 ms. Each was first tried at a replica that was still copying, and then parsed again. And the node took more threads only after a window of load. Both are mended for a node that is copying most of its shards. In twelve runs each, in turn, the last answer came after 102 to 166 ms before, and 72 to 132 ms after. The test passed in none and in seven.

**A cut of 10 s under load** was run once, on nine modelled machines that shared five cores and were 5% idle. Of 1.8 million calls, three were refused, all in sessions that had not moved: one as the cut began and two in the healing. No booking was aborted. The last replica caught up within about 3 s.

## Where the link forbids 1 s

A backlog of B bytes takes at least 1.17 B / C + 112 ms over a path of 225 ms and C bytes a second. The factor is [our framing](../../decisions/repair/pacing-a-trunk.md) of 300 B values. Finding that the cut has ended adds a round trip. The tests give each of three pairs of hosts its own link.

| C | most in 1 s, MB | 8 MB, s | 64 MB, s | 192 MB, s |
| --- | --- | --- | --- | --- |
| 100 Mbit/s, shared | 9.5 | 0.86 | 6.1 | 18.1 |
| 3 × 100 Mbit/s | 28 | 0.36 | 2.1 | 6.1 |
| 1 Gbit/s, shared | 95 | 0.19 | 0.71 | 1.9 |
| 3 × 1 Gbit/s | 285 | 0.14 | 0.31 | 0.71 |

So no design gets 64 or 192 MB of incompressible values over the narrow test's links in a second, even with no framing. The other misses are ours: 8 MB took 1.35 s there, and on the wide links the nodes' processors are the limit.

## Tests

`sim/opentimes_test.go` shows each missed limit as an expected failure. Simulated work takes no time, so those stories limit the bytes that a node takes in. With only the links narrow, `TestNoResidentWaitsForARepair` passes.
