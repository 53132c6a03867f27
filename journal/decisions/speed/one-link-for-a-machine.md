# One link for a machine

- About: the relay, and rounds of the machine
- State: current
- Commit: 12fb2709
- Test: `TestAPausedRelayStallsNobody`

## The problem

Sixty four-core machines with ten nodes each were full at 500,000 operations a second, a ninth of Larkspur's load. A machine then spent 1.26 cores on its nodes, 0.45 on its generator and about 1.3 on its network, and an idle `PING` took 10 ms. It sent 11,000 packets a second to other machines and 30,000 over loopback, for 8,300 operations. A third of the nodes' profile was system calls. Cheaper operations had gained only 3 to 9% there, so the cost was the number of flows: each node writes each of its links once a round, however little it has.

Unless a row says otherwise, figures are single runs of 7 s on sixty such machines in six regions, with TLS, 2 million keys, nearest routing and ten clients on each machine. Cells are the booking's p50 / p99 in ms. Like runs differ by up to 30% in p99 near the peak, and by 10% at 500,000. Machines differ between tables.

## Options

| option | verdict |
| --- | --- |
| Relay through a node on the machine, over loopback | [Built earlier, and lost](nearest-on-shared-hosts.md): each node on the way costs a round. |
| The client deals the replica sets out among the machine's nodes | What cd69611 did. It leaves 46 flows for forwards, gives each client ten connections of 1.4 commands a write, and helps only the Go client. Deleted. |
| Pair the flows, so that requests and replies share packets | On paper: a fifth fewer packets, and it fixes which replica is asked. |
| Any node writes the machine's sockets, under a shared lock | On paper: a node that is paused with the lock, or halfway through a TLS record, stalls nine others. |
| One node is elected to carry the rest | On paper: its pause is then the machine's, and the others fall back on some 600 flows at once, which is the collapse again. |
| **A process of its own, reached through shared memory** | Built. No node's pause touches it, and it has no rounds of its own. |

## The relay promises nothing

A link must deliver in order, or report a break. A relay that kept that promise would need state that survives it. Treating each change of way as a break would mean some 2,000 handshakes when one relay restarts. So it is as unreliable as IP, and the two nodes run go-back-N over it:

- Batches are numbered. The receiver takes the next number from either way, and drops the rest.
- A sender keeps what only a relay has carried. After 400 ms and a trip without an acknowledgement, it sends that again on its own connection, and stays there for a second.
- To come back it sends each batch both ways, until the receiver says that one came through the relays in time for its turn. Nothing needs keeping meanwhile.
- Bulk goes direct: it fills its packets anyway, and the trunks' pacing and [healing](../repair/trunks.md) apply as before.

The protocol does not know of any of this. The 400 ms is long on purpose. These machines stall for 20 to 50 ms, and falling back adds load. A relay that dies is noticed at once, by its socket.

## Rounds of the machine

Nodes wake together, at multiples of one length, and the last to finish wakes the relay. Their own controller could not be used, since nodes that wake together take each other for load.

| offered | | booking | nodes' cores | idle cores | packets a second |
| --- | --- | --- | --- | --- | --- |
| 500,000 | cd69611 (other machines) | 528 / 1,425 | 1.26 | 0.83 | 10,900 |
| | [the new rules for hedges](hedging-only-round-silence.md) alone (those machines) | 545 / 1,892 | 1.28 | 0.84 | 11,000 |
| | relay, rounds fixed at 4 ms | 328 / 545 | 0.91 | 1.86 | 3,700 |
| | 3 ms | 285 / 487 | 0.91 | 1.85 | 4,400 |
| | 2 ms | 272 / 676 | 1.12 | 1.17 | 6,500 |
| 1,500,000 | the rules alone | 979,000 done, 1,073 aborted | 1.51 | 0.35 | 11,500 |
| | relay, 4 ms | 428 / 1,020 | 1.34 | 1.05 | 3,700 |
| | 6 ms, and the client too | 516 / 958 | 1.22 | 1.43 | 2,900 |

The relay itself takes 0.14 to 0.2 cores. At 2 ms the best machine's p99 was 309 and the worst's 758, so no one length suits all. The signal is the *span*: the mean time from the start of a round until a node has finished it. It includes waits for a processor and stolen time. The rows below also have the [cheaper operations](cheaper-operations.md) of that hour, and a heartbeat of 8 to 12 ms.

| offered | round | the relay sends | booking |
| --- | --- | --- | --- |
| 500,000 | 2 spans | when half have finished, and again when all have | 210 / 442 |
| | 2 spans | **when all have** | 195 / 395 |
| | the same, with quicker leaving of slow replicas | | 186 / 383 |
| 1,500,000 | 2 spans | when all have | 285 / 676 |
| | 3 spans | | 346 / 721 |
| 2,500,000 | 2 spans | | 465 / 1,319; 518 / 1,450; 492 / 1,876 |
| | 1 ms and 1 span | | 422 / 1,343 |
| | 1.5 ms and 1.5 spans | | 569 / 1,335 |
| | the same | when four fifths have | 492 / 1,270 |
| | the same, and the client writes every 2 ms | when all have | 502 / 1,204 |
| | the same, and the client keeps its own rounds | | 578 / 1,270 |

We first kept three spans up to a span of 1 ms, and 1.5 for each beyond. The rule is now one span and a rest, which grows with the span's square to 2 ms; [other lengths](what-sets-the-tail.md) gained nothing. The client's rounds stay: without them direct routing at 2 million went from 516 / 1,229 to 586 / 2,703. Streams every 12 ms in place of 36 gained nothing at 2.5 million (582 / 1,671).

## Fewer nodes on a machine

| nodes a machine | 1.5 million | 3 million | offered 4.4 million |
| --- | --- | --- | --- |
| 1, which has no relay | p99 412 to 426 | 2.15 million done | |
| 3, without a relay | p99 803 | | |
| 3 | 207 to 228 / 444 to 469 | p99 1,760 to 1,960 | 3.8 million done |
| 4 | 202 / 455 | 381 / 1,581 | |

## What failed

- **No rounds while little goes through the relay.** It was meant to spare an idle machine. But at a start no link is relayed yet, so 600 nodes ran with no rounds at all, links were declared silent, and their redials kept the machines full: 77 s to serve and load, against 30. Such a machine now keeps rounds of 6 ms.
- **Cluster time ran 211 s ahead in that start.** We blamed the estimate of a ping's way back, capped it and the steering, and still got 6.7 s. The cause, by reading, was the ring. A socket is read before the clock, but a ring after it, so a node that lost its processor in between dated a message before it was sent, and adopted its sender's time too far ahead. Each adoption was then the next one's source. The clock is now read once a ring's end is known, and the caps are gone.

## Wrong guesses

- That the tail at 2.5 million was collection or the disk. Of the rounds that took over 12 ms, the journal held up 0.6%. In nearly all the others the node had a processor for under a third of the time.
- That sending early, before the last nodes have finished, would shorten calls. It only added packets.
- That the first sign of trouble at a start was a race in the test's script. It was the rounds.

## What is left

A call still waits out rounds at three places, and the slowest machines set the p99: at 2.5 million the best machine's was 582 and the worst's 1,860. Direct clients bypass the relay, and gain only what it frees.

## A relay that hangs

A paused relay silenced its machine for 400 ms, so one process stalled ten nodes. A shorter wait for acknowledgements would also fire for every slow path and every busy peer. But a node can see its *own* relay hang, at no cost: the ring's read position stands still while records wait. It then does what it does when the relay dies, and tells its peers that it has none, so they need no timer either. It takes the relay back as soon as that reads.

The wait is 28 ms and twelve spans, which is 52 ms at rounds of 4 ms and 196 at 16. So it grows with the load that makes a sound relay late, and falling back costly. It first followed the rounds, but an idle machine on shared cores keeps those at 6 ms, and 72 ms left a read too little time. Only time in which the node itself ran counts. In `TestAPausedRelayStallsNobody` three relays were each paused for 600 ms: no call was refused, and the slowest read took 26 ms. With the whole test on two cores it took 59 to 98 ms. It has not been run on the sixty machines. A relay that reads but cannot send has [an entry of its own](../../bugs/storage/a-relay-that-cannot-send.md).

On two cores that test failed once in 32 runs, with one read of 101 ms that began just before its machine's relay was paused. The relays wait for a processor there, so even idle machines keep rounds of 6 ms, and each crossing adds one to the wait for the hang. Two changes were tried, in 12 runs each, and both were dropped:

| | slowest read of a run, ms |
| --- | --- |
| as it is | 53 to 80 |
| a node leaves the machine's rounds while its relay hangs | 53 to 86 |
| an idle machine waits 28 ms, without the twelve spans | 48 to 84 |
