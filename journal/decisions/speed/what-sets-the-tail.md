# What sets the tail on full machines

- About: priorities, rounds and moving clients, tried on full machines
- State: open
- Commit: 8a48aa23

## The problem

With [the relay](one-link-for-a-machine.md), sixty four-core machines with ten nodes each hold 2.5 million operations a second, at a booking p99 near a second. Direct routing at 2 million was slower than at 4eca8de: 913 ms against 786 to 811. The aim for it was 450.

Each machine's own bookings show where the tail is. These are of one run at 2 million, nearest routing, in ms:

| machine | booking p50 / p99 | a read | a `PING` | idle cores |
| --- | --- | --- | --- | --- |
| the quickest | 198 / 358 | 8.8 | 3.4 | 2.1 |
| the median | 350 / 640 | 17 | 4.0 | 1.0 to 1.3 |
| the slowest | 1,028 / 2,228 | 61 | 12 | 0.6 |
| all sixty | 342 / 1,098 | 17 | 4.6 | |

One machine makes 1.7% of the bookings, so the p99 is about the median of the slowest. In another set, the hosts took 1.26 of four cores from two machines. At 2.4 million those had a p99 of 2,700 ms, the third slowest had 1,229, and all sixty had 1,696.

## Method

Machines drift by more than these changes, so runs in turn could not tell them apart. A throw-away build read its settings from a file, and all processes changed to the next setting every 4 s of one long run. Cells are the booking's p50 / p99 in ms, for bookings that began in the middle 2 s of a turn. There were 2 million keys.

## Priorities and the relay's wake-up: nothing

On a slow machine a read takes five times a `PING`. We suspected that the relay, the generator and the network's process, which each need more processor time than a node, lost to ten nodes in the kernel's fair queue. We also found that the relay's flush is skipped in a round that fewer nodes finish than the one before.

| nearest, 2 million | three turns | | |
| --- | --- | --- | --- |
| as it is | 362 / 918 | 344 / 795 | 401 / 934 |
| a skipped flush is made up at the next round | 350 / 1,040 | 354 / 1,090 | 387 / 967 |
| and one more when two thirds have finished | 379 / 1,319 | 373 / 983 | 403 / 1,090 |
| a flush at the first to finish, and the last | 354 / 983 | 371 / 1,106 | 377 / 1,163 |
| the relay at nice -5, with a slice of 0.1 ms | 360 / 971 | 406 / 950 | 393 / 1,032 |
| the nodes at nice 5 | 354 / 1,524 | 387 / 1,081 | 385 / 897 |
| the nodes in `SCHED_BATCH`, with a slice of 10 ms | 410 / 999 | 410 / 864 | 401 / 913 |

The skipped flush is a brake that we had built by accident: it saves packets just where processors are short.

## Lengths of rounds: longer ones for a direct client

| direct, 2 million | three turns | | |
| --- | --- | --- | --- |
| the client's round is its queueing | 336 / 766 | 338 / 2,359 | 332 / 901 |
| 1.5 times that | 322 / 721 | 332 / 1,036 | 315 / 999 |
| **2.2 times** | 313 / 807 | 324 / 713 | 319 / 1,114 |
| 1.5 times, and the machine's round has 1.5 spans | 311 / 803 | 317 / 680 | 340 / 1,028 |
| the machine's round has 2.2 spans | 346 / 1,606 | 326 / 659 | 352 / 1,237 |

On other machines, 1.5 times took 340 / 750 and 340 / 741 to 315 / 705 and 334 / 758, half gave 363 / 942 against 317 / 815, and shorter rounds of the machine gave 473 / 1,417. A direct client writes to 33 servers there, and its packets bypass the relay: a machine sends 13,500 a second, against 5,300 with nearest routing. So its round now grows with the square root of the number of servers, from nine on, which is 1.9 times here. That gains 5% of the median, in every turn. The p99 is too noisy to credit.

A nearest client has one server. A quarter of its round gained 2% of the median, which is noise, and longer rounds of the machine cost it 8 to 15%. Both stay as they were.

## A direct client that goes through its machine: no

It sent a key to a replica on its own machine if there was one, and otherwise to a neighbour that forwards through the relay. That halved the packets. In single runs, 2 million went from 317 / 815 to 281 / 782 and 295 / 758, with one run at 287 / 1,647. At 3.5 million it did 3.13 million, against 3.36. It also ends what "direct" means.

## Moving a slow machine's clients: worse

A client leaves its nearest server if [its `PING`s](../clients/go-client-silence.md) take twice as long as the next one's. That hardly ever happens on a slow machine, since the client is on it too. But a forwarded read passes through that machine twice more than a `PING` does. So we compared real reads, with a few trial reads at the other server, and moved whole calls.

Two regions of ten machines at 1 million a second, with two busy loops on one machine in each region. Cells are of those two machines' bookings, in the second 4 s of a turn.

| | three turns | | |
| --- | --- | --- | --- |
| no call moves | 424 / 807 | 496 / 1,040 | 541 / 1,155 |
| calls move at 1.4 times the next server's time | 647 / 1,098 | 664 / 1,556 | 762 / 1,548 |
| no call moves | 537 / 1,016 | 549 / 1,090 | 700 / 1,638 |
| calls move at 1.2 times | 594 / 1,245 | 635 / 1,106 | 680 / 1,958 |

A trial read is quick while it is alone. But ten clients that write to other machines cost their own machine more in packets than its nodes save. The comparison of `PING`s stays, and it is right that it seldom fires.

## Upkeep after the flush: nothing

A quarter of a node's round is work that no call waits for: settling, and taking in other regions' writes. It came before the flush, and the relay sends only when the last node has flushed. So we moved it behind. There were two turns of each.

| | nearest, 500,000 | | direct, 2 million | |
| --- | --- | --- | --- | --- |
| as it is | 191 / 373 | 190 / 414 | 330 / 676 | 338 / 754 |
| settling after the flush | 186 / 373 | 193 / 397 | 336 / 668 | 352 / 725 |
| other regions' writes too | 189 / 385 | 198 / 385 | 344 / 705 | 344 / 750 |
| and `sched_yield` first, to let the other nodes flush | 187 / 356 | 200 / 391 | 350 / 819 | 365 / 901 |
| a nap until three fifths of the round, in its place | 209 / 430 | 203 / 389 | 377 / 774 | 403 / 864 |
| the yield, with rounds of 1.3 spans and 2 ms | 236 / 434 | 237 / 416 | 338 / 750 | 346 / 745 |

We take it that the work then competes with the relay and the network, which the calls wait for just the same. None of it was kept.

## A direct client without the relay: worse

We suspected the relay of making direct writes slow, since their entries and acknowledgements wait for its rounds. On one cluster at 2 million, stopping the relays took the booking from 334 / 696 to 432 / 877.

## Where a machine's time goes

`perf` on one whole machine of that cluster, in percent of four cores:

| | nearest, 500,000 | direct, 2 million |
| --- | --- | --- |
| idle | 38 | 27 |
| nodes, relay and generator: their own code | 28 | 36 |
| the same, in the kernel | 15 | 15 |
| the machine's virtual network | 17 | 19 |

On another, the two largest symbols were the kernel's for waking a thread and for switching to it, with 10% of the machine. No function of ours had over 1.4%. At 2 million a relay sends 17 MB a second to other regions, which is half of its machine's bytes: each of a write's three replicas sends it to five.

## Wrong guesses

- That a full machine's latency was in the order of its threads. It is in the sum of their work.
- That a slow machine could hand its load to others. Its clients' work and its eighteenth of the writes stay with it. Its reads as a replica [already leave](hedging-only-round-silence.md).

## What limits it

A machine gives about 3.3 cores, and its network takes 0.9 to 1.4 of them at any load. A bare echo program with 33 links a machine had [a p99 of 432 ms](../../measurements/figures-on-sixty-machines.md#the-floor) on such machines, so 450 for direct routing leaves nothing for the work itself. Less work is what is left: fewer copies of a write, by scopes, or fewer nodes on a machine.
