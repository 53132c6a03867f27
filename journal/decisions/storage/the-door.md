# The door

- About: the relay as a machine's entry server: built, measured and taken out
- State: open
- Commit: 0c9a71d3

A machine's relay was made its one entry server, its *door*, so that a read wakes no node. It gave no wrong answer, but was slower under load. Commit 47b1e21b has it, and the next takes it out. Booking times here are p50 / p99 in ms.

## The problem

With ten nodes on four cores, a booking waits 63 times for some node's round, and most of its calls are reads. A prototype that answered only plain reads, from a second copy of the keys, shortened the median by 1.8 times at 2.5 million operations a second.

## The design

- **The door runs the nodes' own server and gateway**, behind `server.Backend`. So it has their commands, users, gate, scopes and compression.
- **Each node posts a bulletin** in shared memory after it has written its journal: its view, its clock and its replicas' standings. The door reads [the stores](a-store-in-shared-memory.md) by those.
- **The door follows one node, its sponsor.** It changes only to one that knows every map, loss and restart that it does. If none does, it hangs up on its clients and starts afresh.
- **Doors ask each other** on the relays' connections. What a store cannot answer goes to its node by a Unix socket. A node without a door is called at its peer port.
- **Batching follows the nodes' round.** The door answers clients four times in each, and writes to another door after 0.6 of one. Nodes raise their nice value to 5.

Two other shapes were judged by reasoning alone. Handing whole calls to a node needs an encoding of every command's arguments. Passing on clients' bytes needs a second copy of the server's ordering, budgets and users.

## What it measured

Sixty four-core machines, with 600 nodes. Each figure is one run, and no run had a wrong answer.

| build | 500,000 a second | 2.5 million offered | done | cores there: nodes, relay, idle |
| --- | --- | --- | --- | --- |
| no door | 228 / 614 | **516 / 1,401** | 2.50 million | 1.38, 0.22, 1.07 |
| door | 219 / 766 | 1,057 / 2,261 | 2.29 | 1.02, 0.60, 0.86 |
| the same, with one sick machine | 255 / 3,195 | 1,155 / 2,884 | 2.24 | 1.04, 0.59, 0.84 |
| door at nice -10 | | 1,278 / 6,291 | 1.87 | 1.13, 0.73, 0.55 |
| two threads † | 237 / 1,565 | 1,081 / 3,211 | 1.87 | 1.01, 0.69, 0.84 |
| three threads, steps twice as long, nodes at nice 2 † | 252 / 623 | 991 / 1,999 | 1.82 | 0.98, 0.75, 0.88 |

Of 3.5 million offered, the door did 2.06, against 3.48 without it. At 2.5 million, nice -10 aborted 1,904 bookings, and two threads 210.

One 32-core machine stood in for ten machines of ten nodes. The first two rows took three turns, the first on a busy host. The rest ran once or twice, with no control beside them.

| build | 83,000 | 417,000 | 733,000 |
| --- | --- | --- | --- |
| no door | 210 / 354; 183 / 299; 176 / 297 | 627 / 1,065; 330 / 541; 426 / 741 | 562,000 done; 594 / 1,028; 741 / 1,237 |
| door | 301 / 502; 264 / 436; 262 / 436 | 635 / 1,073; 336 / 565; 412 / 696 | 399,000 done; 913 / 1,606; 542,000 done |
| door † | 144 / 242; 142 / 235 | | |
| rounds of 3 ms or more † | 154 / 258 | 272 / 467 | 758 / 1,384 |
| two threads †, on a busy host | 167 / 737 | 279,000 done | 441,000 done |
| two threads, nodes at nice 0 † | 149 / 461 | 305 / 545 | 524,000 done |
| two threads, shorter rounds and steps † | 134 / 494 | 481 / 889 | 572,000 done |

† With a fix that the commit has. Behind a door, nodes send so little that the relay took them for idle, and set rounds of 6 ms.

## Why it lost

**It moved the work, and saved little.** Doors answered about 99% of reads. At 417,000, nodes fell from 25 µs an operation to 9, but the relay rose from 4 to 15. Ten processes' work was then on one thread and under one lock. On the sixty machines that thread ran for 0.58 of the time, and waited for a processor for the rest.

Its profile there is flat:

| share | work |
| --- | --- |
| 23% | encrypting and writing |
| 20% | reading stores, with no prefetching |
| 19% | parsing and starting clients' commands, with their part of those reads |
| 9% | making replies; a third of that looks through calls that are not ready |
| 6% | taking other doors' answers |

**Wrong guesses.** More priority starved the machine's network, which runs on the same cores. More threads cost more for each operation, and did less.

**Two suspects were not tested.** Every saturated run on the sixty machines had a median read of about 50 ms, with processors idle. The lobby holds sessions back at about that wait, and its least room is sized for one node, not ten. And the Go client makes its rounds as long as the queueing that it sees, which may feed itself.

## How far it was checked

`DOORS=1 test/witness/relays.sh` recorded clients through the doors of two regions, with scopes. In two runs, doors and nodes were killed and paused, machines paused, wiped and cut off, a region cut off, and everything killed at once. None of 722,888 values was wrong, no write was lost, and no call aborted.

But both runs broke the promise of 100 ms, with 39 and 346 reads of up to 249 ms, and the second had 10 refusals that no fault excused. Six machines shared five cores beside other tests, and there was no control without doors, so the cause is unknown.

The door has no tests of its own, and the simulator does not model sponsors. Compressed values, eviction, decisions and restores were never run through it.

## What to try next

1. Test the two suspects, each by itself.
2. Leave clients with the nodes, and let the relay only answer other machines' reads. That is about a quarter of the door's work, and still takes the replica's round out of a read.
3. Or make the door twice as cheap: prefetch a batch's keys, send one request for a call's keys on each machine, and list the calls that are ready.
