# Chores between rounds

- About: settling, trimming and writing out the journal in a node's rest, and in bulk
- State: current
- Test: `TestTicksLeaveLittleToChoresAndNotForLong`, `TestAnEarlyDrainWaitsForHalfATail`

## The problem

On sixty machines at 4.4 million operations a second, ticks took a fifth of a node, and settling 13%. A tick settled about 36 entries of each replica, on cold caches, and ahead of the round's output. The machine's relay [waits for its last node](where-a-crossing-waits.md), so one long round delays the calls of all ten.

## Options

These are whole nodes' CPU, by [the method of two halves](../../measurements/what-a-round-costs.md#method), with six regions.

| option | against the start |
| --- | --- |
| A tick settles all that the horizon covers. | -2.9% |
| Settle and trim in the rest after a round, every 96 ms | -1.6%; -0.8% |
| **That, and the arena is told that blocks are about to come** | **-3.8%** |
| Every 32 ms, or every 250, in place of 96, before that last change | 0.0%; +1.0% |

The second row lost half of its gain to compaction. The arena closes its holes after 80 ms with no allocation, and a node that settled every 96 ms looked calm in between. Waiting longer everywhere made a full node stay full for longer, which a directed test of the simulator caught. So a tick that puts its settling off now says so.

The period is 48 ms, since the gain hardly depends on it and a chore then takes about 0.6 ms. A node does one only in a rest of half a round or 1.5 ms, which it has when it finished early. It also writes out the journal's tail there once that is half full. An append used to do that for 0.4 ms, in one round of six on a machine of ten nodes.

Passes over the calendars, which free expired values, are chores too, unless the node evicts or is over half full.

Ticks take the work back if no chore has finished for 192 ms, or if a replica's logs or unsettled entries pass 4 MiB or half of their budget. So a starved node, a backlog and a node with no rounds all go on as before.

## Not measured

The gain in a booking's time from evener rounds. One machine is too noisy to show it.
