# Leaving a starved node

- About: replicas move off a node that keeps standing still, one node at a time
- State: current
- Test: `TestReplicasLeaveStarvedNodesOneAtATimeAndComeBackLater`, `TestWhenStallsMoveNoReplica`, `TestAStarvedNodeStillTakesReplicasThatNoOtherCan`

## The problem

Peers can take a starved node's reads, its writes' coordination and its streams. They cannot take its copies, which are most of its work: over a third of such a node's time on sixty machines went to taking in entries and settling them. Its groups' writes wait for it or for a disk, and after a crash it is [part of every quorum](../../bugs/recovery/a-kill-at-the-peak.md). Only an operator could end that.

## What counts as starved

These are from one healthy run on sixty machines, at 4.4 million operations a second. A share is that of a node's time.

| machines | cores that the host took | stood still | worked | a typical booking there |
| --- | --- | --- | --- | --- |
| 41 | up to 0.7 | under 2% | 13 to 16% | 0.5 to 1.1 s |
| 15 | up to 1.1 | up to 16% | 13 to 16% | 0.8 to 1.7 s |
| 4 | 1.2 to 2.2 | 20 to 31% | 11 to 14% | 2.0 to 3.2 s |

So a quarter of every 10 s picks the worst one or two, if it lasts.

| option | verdict |
| --- | --- |
| The time that the host reports as stolen | It misses a CPU limit, a busy neighbour in the same machine, and swapping. |
| The peers' pings | They also find a slow network, but need a quorum of opinions, since a slow node finds all others slow. Not built. |
| The node's own stalls | Chosen. Every node counts them already. |

A node that is only busy stalls too. If a hot shard is the cause, moving it would stall the next node, and so on through the region. So the stalls must exceed the node's own processor time.

## What keeps it safe

- The leader lists one more node only when no replica has yet to move, and no holder is silent. So a machine's ten nodes leave in turn, and the last may stay because the first have made room.
- It lists none if over a quarter of the region stalls or is listed. The others would get a third more work.
- A replica goes only to a node that does not stall. With no such node it stays.
- A listed node is not drained. It remains the last resort for a dead node's replicas.
- An idle node may not stall, as under a CPU limit. So a node stays listed for ten times the span after it was last starved. At worst its replicas then move twice in 33 minutes.

Each node keeps its own times, so a new leader loses nothing, and a restart on a mended machine ends the rest at once.

## On real processes

In one run, one of six nodes was frozen for 50 ms in every 100, beside checked bookings. Its six replicas moved after about 80 s, status named it, and no booking was aborted or wrong. All went to the only other node of its zone, which then had twice its share. This has not run on many machines.

## What is left

It takes three minutes by default, so it does nothing for a benchmark of one. Nothing moves replicas off a slow disk or network.
