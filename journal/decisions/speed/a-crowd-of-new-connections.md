# A crowd of new connections

- About: thousands connect to a new process
- State: open
- Commit: 93abd683
- Test: `TestThousandsConnectToANewProcess`

## The problem

`TestThousandsConnectToANewProcess` opens 4,500 connections in 300 ms to a node that has just started, and allows each 100 ms for its one read. It failed twice in CI on a busy host, where release 6069996 fails too.

A connection cost the node about 100 µs, so the crowd needed 1.5 of its two threads. The figures are from [the same busy machine](calls-in-vain-give-way.md#how-it-was-measured).

## The node

Accepting, polling, reading and writing take the kernel about 45 µs for a connection, or 200 ms for the crowd. That is the limit.

| change | what it saved |
| --- | --- |
| A connection's replies go in buffers of 4 KiB until it has queued more. | In rounds, each waiting reply had held 64 KiB. A crowd then allocated 33 to 142 MB, and brought a collection. It now allocates 19 to 28 MB, and brings none. |
| The goroutine's stack is grown once, while it is empty. | Growing went from 11% of the profile to 3%. |
| Connections inherit their keep-alive from the listener. | Four system calls each, which were 6% of the profile. |
| The heap is given back to the system before it is [touched](first-touches.md), and not after. | Go's scavenger had undone the touching. Resident memory grew by 15 to 62 MB in 9 of 21 crowds, and now by 3 MB in each. |
| A crowd of connections keeps the node's threads. | Not measured. The node went [down to one](one-thread-until-busy.md) a second after its start, which could be in the middle of the crowd. |

The node's CPU for a crowd went from 370 to 620 ms to 260 to 500, and its median from about 460 to 350.

Turning rounds off showed nothing above the noise in three runs each, so they stay.

## The test's own process

Those changes hardly moved the slow runs. Timing the dials apart showed why. The kernel completes a dial without the node, yet they took 100 to 700 ms. The test's process used 1 s of CPU for each crowd, and all its sessions stood still together for its page faults and collections.

So that process now touches its heap beforehand, and does not collect during the test. The sessions, their pace and the limit are unchanged. These are the worst p99 of each run's three crowds, in ms, with the two versions in turn:

| the test's heap | touched beforehand | as it was |
| --- | --- | --- |
| on huge pages | 68, 64, 101 | 446, 303, 305 |
| **on ordinary pages** | 42, 159, 16 | 448, 391, 451 |

The host stole 25 to 43% in each run, but 3% in the one of 42 ms. Huge pages were not chosen, since later tests in the same process would pay for touching them again.

## What is left

The test still fails in some runs when the host takes a third of the CPU. On under twelve cores `waypoint dev` gives each of six nodes one thread, which this crowd fills.
