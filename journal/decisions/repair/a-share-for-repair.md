# A share for repair

- About: one queue and one share for backlogs and copies
- State: open
- Commit: eaa11643
- Test: `TestHealingAfterEveryKeyWasOverwritten`, `TestLongBacklogs`

## The problem

On machines with ten nodes at 70% of their load, a healed region took 7 to 14 s to catch up and turned its own sessions away. A wiped machine's clients waited for seconds. A dead machine's replicas were not rebuilt while the load lasted.

## Method

Eighteen four-core virtual machines, each with ten nodes, a relay and a generator, with TLS and nearest routing. Their network runs in user space with packets of 60 KB. At 525,000 operations a second each node has the load that it has at 1.75 million on sixty, and at 150,000 that of 500,000. Cuts and wipes were on six regions of three machines, and rebuilds on three of six with 235 MB a node. Every node logged its lag and counters ten times a second. Each figure is one run, and the machines differ between rows.

## The design

Calls, reports and streams that keep up leave at once. Backlogs and copies are steps in **one queue**, oldest first. Each step pays into two leaky buckets: the sender's share, and the part of its own share that the receiver has granted in its pings.

- **The sender paces.** Applying a backlog was 3% of a healing machine's profile. Most of the rest is packets, paid before the receiver could put anything off.
- **The share** is 96 MB a second for each core that is the node's part, and a quarter of that once the machine keeps rounds. Load lowers it by up to four times more.
- **New writes are free.** Only what shortens a backlog is charged, so writers that outrun the share are not held to it.

It replaces the copier's and the source's credits, and two rotations that always began at the same replica. These stay, inside it or beside it:

| mechanism | why |
| --- | --- |
| The limit on a neighbour's unread bytes | A rate cannot tell that a peer has stopped reading. |
| Slices of time in the host | A node with a machine to itself has a share above what one lock can do. |
| Streams that stand by | They are what gets 8 MB over a cold link in a second. They are off when the grant is the limit, [but not the sender's share](healing-on-sixty-machines.md). |
| A lower rate for a restarted node's copy | It keeps the peers' traffic down. A rebuild now gets four times that. |

## A cut of 10 s, at 70%

| | last replica caught up, s | refusals of sessions that stayed | of those, turned away |
| --- | --- | --- | --- |
| before | over 9 | 75,600 | 25,600 |
| the queue, 16 MB a core | over 6, when the run ended | 48,400 | 2,600 |
| 10 MB a core | the same | 10,300 | 270 |
| 16 MB, and lanes sized by the path's packets, with no second copies | 7.3 | 6,400 | 0 |
| 25 MB | 4.0 | 3,200 | 0 |
| 24 MB, less by the node's load; settling paced; no spilling; no trial of the relay | 5.6, 4.1 | not split; 17,600 and 5,300 in all | 7,200, 0 |
| **and no standing by** | 4.2, 4.6 | 590, 440 | 0 |
| that, with a grace that starts anew with the link | 4.2 | 1,180 | 0 |
| no standing by, with 18 MB | 5.8 | 570 | 0 |

The changes of one row were not measured apart. At 150,000 a second the median replica went from 1.6 s, with the queue alone, to 0.8 s, and the last from 2.4 to 1.8 s.

**The queue alone gained almost nothing.** The trunk took TCP's first window for ten packets of 1,500 bytes on any path. So it cut a backlog into writes of 7 KB on up to 150 lanes, each with three packets of acknowledgements, and a machine kept some 10,000 lanes. It now asks TCP. Paths with packets of 1,500 bytes gain nothing from that.

## A wiped machine

Its first seconds went to handshakes, most of them for lanes. Lanes are now made at 100 a second for each core, and a node takes clients only once its machine's rounds are short. With 10,000 sessions moving onto it:

| | worst second's booking p99, s | refusals of bookings and shoppers | of the crowd | crowd's read p99, ms |
| --- | --- | --- | --- | --- |
| before (three regions) | 5.0 | 5,950 | 640 | 680 |
| lanes paced | 4.7, in its half of the machines | 4,460 | 410 | 430 |
| fewer lanes, and the wait | 3.1, 2.3 | 115, 340 | 5,660, 300 | 1,040, 360 |

## A dead machine

| a copy's grant | three copies again, s after `--dead-after` | worst second's booking p99, s | refusals |
| --- | --- | --- | --- |
| before | 2 of 40 replicas in 58 | 1.1 | 93 |
| half of the share for each source | 48 | 4.7 | 51,900 |
| **falling with the square of the round** | 52 | 1.3 | 509 |

## A backlog of 192 MB

With one node on each machine and 215 ms between them, it took 4.7 s each way at once, and a node used 1.0 to 1.3 cores throughout. One node's 4.8 s of processor time were spread evenly over decoding, settling, sending and collection.

## A copy that outruns settling

`TestHealingAfterEveryKeyWasOverwritten` counted 57 MiB of 48 in one run of five. A node that is left behind copies every shard from a peer that still has the backlog on disk. That comes as entries which the horizon has passed, so they do not spill. A tick settles a twentieth of them at most, so memory follows the copy's rate. The copier's credit had limited that rate; we did not try putting it back.

Pausing a node through the healing forces such a copy. On eight cores, with other work on the machine:

| | counted at most, MiB of 48 |
| --- | --- |
| as it was | 64 |
| no room lent to waiting entries (`LentBytes`) | 66 |
| settling and taking back from disk not paced (`CatchUp`) | 72 |
| **a crammed node settles each step's entries as the step comes** | 36, 36 |

On a quieter machine, with a reader on that node, the first row gave 44 and 40 and the last 36 and 38. The slowest read went from 51 and 33 ms to 23 and 24.

Earlier, a cap of 16 MB a second on copies did not keep the limit. Faster settling in a crammed node's ticks kept it in four runs, but each had a refusal.

## Wrong guesses

- **That sessions which had waited to cross the cut were the storm.** There are about 200 of them.
- **That a lower share would spare the first second.** 18 MB refused as many as 24.
- **That a copying node refuses its clients every 2 s.** The whole machine heard little for 150 ms each time. We take it for the host reclaiming the memory that the wipe had freed, and did not prove it.

## What is left

- A few hundred reads and writes that stay at home are refused in the first second, while their local peers' reports queue.
- `TestLongBacklogs` still has late reads on five shared cores.
- A crowd on a machine that has just started still sees refusals, and reads of several hundred milliseconds.
- On a region of three machines, the peers of a wiped one send 2.3 times as much, with its clients' calls.
