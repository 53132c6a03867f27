# Turning sessions away

- About: the gate for new sessions
- State: thresholds and budget replaced by [gate-for-busy-machines](gate-for-busy-machines.md)
- Commit: fc0b7e2f

This was the first design. [A gate for busy machines](gate-for-busy-machines.md) replaces its thresholds, its target and the budget for retries.

## The problem

Offered twice its peak through the nearest server, a cluster slowed every session alike. Forwarded calls timed out, were hedged and retried, and thousands of bookings were aborted halfway. But a session that is turned away for no reason is a failure too, so a pause, a burst or a slow neighbour must not cause one.

## Method

Nine nodes on two cores of an 8-core AMD EPYC virtual machine, and `waypoint bench` on the other six, with 200,000 keys. Trials ran once each for 6 to 10 s. The machines drifted by a fifth within minutes. [Performance](../../measurements/figures-on-one-machine.md#overload) has the final runs.

## The signal

A standing queue, as in CoDel, is not enough: 10,000 connections with one call each stand in a queue of 600 ms for as long as they like, and that is no overload. What an open loop does, and no closed one can, is make the queue *grow*. So the queue must stand for half a second and set four new records. Its length is used and not its wait, since a fixed number of callers waits longer on a slower machine but is no more. Only the waits of sessions under way count. If there are none, as in a preload or `valkey-benchmark`, there is nobody to protect.

In a whole run of the fault suite no queue stood for even one interval.

## What was tried, in order

Operations a second and booking p99, at about twice the peak. Offered rates differ a little between rows.

| | nearest | direct |
| --- | --- | --- |
| nothing | 102k, 10 s, 646 aborted | 486k, 7.4 s |
| a gate in nodes; the client watches only its own run queue | 176k, 8.0 s, 27 aborted | 394k, 8.3 s |
| the client watches whole calls; timeouts count at nodes; a debt for hedges | 168k, 5.0 s | 445k, 0.74 s, but once 603k, 5.7 s |
| the client counts its queue, and shuts the gate by that | 162k, 1.7 s | 293k, 0.34 s |
| the limit follows the capacity, not the present pace; a target of 4 ms | 156k, 0.42 s | 186k, 0.46 s |
| the target rises while the pace is low | 150k to 165k, 1.0 to 1.2 s | 303k, 1.2 s |
| feeds give way, and the least target follows the present pace | 144k to 176k, 0.42 to 0.72 s | 473k to 504k, 0.17 to 0.89 s |

- **A node sees little of the queue.** While bookings took 8 s, one node's calls waited 2 ms, then 130, then 2 again: clients moved their load from server to server, and the rest stood in their own buffers. Timeouts also cap what a node can measure at 100 ms. The client knows exactly how many commands are under way. With the nodes' gate alone, which is what other clients get, nearest routing held 176k and 192k with a p99 of 2.0 s and no abort. Direct routing hardly tripped it.
- **A mean of recent waits leaks.** Replies from one quick server opened the gate while the others stood at 100 ms.
- **A limit of pace times target shuts itself in.** At low load nodes and clients work in rounds, so a call took 20 ms with hardly any queue. The gate stayed shut for 2 s, and each fall in pace lowered the limit.
- **Feeds took the room.** They are 7% of the operations, all of it under way for ever, and a write costs about eight reads. At twice the rate the servers made 54,000 writes a second, against 36,000 at the peak, and four bookings in five were turned away. Before, the queue itself had slowed them. Now a session's writes after its 32nd pause while the gate is shut.
- **Shedding outlived the overload.** After a surge, a load of 70% of the peak was still losing sessions 5 s later, because its ordinary wait was above the target. The target now rises while under a quarter are turned away. Turned-away calls had also been counted against admitted *commands*, so clients ended an overload too soon and met it again.
- **Hedges between nodes** for silence and for rescue had no budget: 350,000 to 470,000 in 8 s. With a debt they were 70,000, in the same trial as two other changes.

## A queue that is normal

Those trials had calls of a few milliseconds. With 100 nodes on ten saturated machines a call takes 20 to 40 ms at a load that they can hold, and a sudden start makes the queue grow. So the gate shut, at its first limits of 30 ms for a standing queue and 40 for the target: 440,000 to 527,000 of 733,000 a second were done, where 4eca8de did all. Part of that was [a rule for rounds](one-thread-until-busy.md). With that mended it was 619,000 with the gate, and all without. The limits are now 60 and 80 ms.

On nine nodes and three cores, three runs each in turn, with that rule changed too:

| nearest routing | 30 and 40 ms | 60 and 80 ms |
| --- | --- | --- |
| refusals at the peak, 330,000 a second | 33,051, 19,118, 488 | 146, 0, 0 |
| done of 700,000, thousands | 249, 293, 301 | 289, 355, 381 |
| booking p99 there, s | 0.33, 0.30, 0.37 | 1.70, 0.68, 0.49 |

It is a trade, and we took the longer tail in overload over refusals without one.

## Rejected on paper

- **A priority for each user,** as in DAGOR. A new session has no name yet. Instead, any one answer begins the session, and the rest of that call follows with its token.
- **Retrying first calls until the timeout.** The previous Go client does, and against the new nodes it made 5.1 million refusals in 12 s, with a p99 of 9.3 s.
- **The kernel's timestamps** for the wait in a socket. Joined segments keep the newest, and most of the wait is on the sender's side.

## What is left

- Noticing takes 1 to 2 s, and the bookings of those seconds take up to 2.8 s. A quicker onset would take a short stall for overload.
- At the very peak, a sudden start can tip nearest routing into a second of timeouts. That used to be retried away, and now also turns away 137 to 444 bookings.
- A client that shares starved cores may have its queue in front of its calls, where nothing sees it. On three shared hosts, two generators in twelve had a p99 of 8 and 16 s. The second began its hops 6 s late; the first was not explained. Clients with a pool of one-call connections also keep their queue to themselves.
- Each gate decides alone, so clients get unequal shares: 62k to 211k of 300k offered in one run.

## The rules at a node

| | when |
| --- | --- |
| overload begins | For half a second, 256 or more commands have been waiting, a quarter of those of sessions under way have waited 60 ms, and the queue has kept growing or calls time out. |
| a session is turned away | The queue is longer than 4 to 80 ms of work. It is kept as short as full throughput allows, and longer when the excess is small. |
| overload ends | For half a second, under one first call in 16 has been turned away. |

- A pause, a burst or a fixed number of callers makes a queue that does not keep growing, and turns nobody away. Nor does a load that is mostly `WP.FILL`, or in which no session makes a second call or hardly any begins.
- A node cannot see the end of a connection's queue. So one that it never manages to empty counts as growing.
- Plain commands, `WP.FILL` and `WP.MERGE` are never turned away. A job that must run can get its first token from `WP.MERGE new`.
- A `WP.` command that times out behind a standing queue gets `BUSY`, and not `TRYAGAIN`.
- It takes one to two seconds to notice, and bookings that are under way then take 2 to 3 s.

## The rules in the clients

- All three clients retry such a call within a budget: once for every ten sessions that begin, with a reserve of 100. So one busy server fails no session. Later calls are retried until the timeout.
- `GetOrLoad` reads the primary instead, as whenever the cache is out of reach, so begin a task with another call if the database cannot take the excess.
- If one server answers part of a first `GetEach` or `MGet`, the session has begun, and the rest is sent again with its token.
- A Go `Session` that has made over 32 writes, such as a feed's, is slowed while its client turns sessions away: each write waits for up to 256 ms. It is never refused.
