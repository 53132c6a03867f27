# Spreading a rebuild

- About: a dead machine's replicas, which one machine took
- State: open
- Commit: 2a452dd2

## The problem

On [sixty machines](../../measurements/figures-on-sixty-machines.md#faults-with-the-relay) at 1.75 million operations a second, a machine's death cost nothing. Rebuilding its 40 replicas aborted 52 bookings in one run and 1,503 in another, where four replicas were never rebuilt.

## The trace

Every node logged four times a second: processor time, page faults, each replica's state and lags, and each refusal by its cause and shard. A machine was killed in one region, and later one in another.

1. **One machine was given 20 of the 40 replicas.** The planner takes the node with the least load, and nearly all have the same. Ties went to the first in the list, and nodes join machine by machine. The rest went to three or four more.
2. That machine copied 23 MB a second into new memory, and its ten nodes each made five new trunks. Its idle time went from 25% to none, and its nodes stood still for 1 to 3 s at a time.
3. Some of those nodes were one of the two replicas left in a group. Such a group serves only while both run. Most refusals named the eight shards of two such nodes.
4. **The circuit breaker for a group that is down never opened.** It counted the newcomer as a second replica in touch, since that answers at once, with a refusal. So every retry went on to the stalled node, which found 50,000 stale requests each time it woke. The region had 65,000 refusals a second until the run ended.

The first kill had a faster machine for its heir, and stopped at step 3 with 4,000 refusals. In the older run with 52 aborts, the stalled pair's streams fell behind too, and [back-pressure](back-pressure.md) then refused their writes.

## The change

Among nodes of equal cost, the planner takes one on the machine with the least mean load, then in the zone with the least, and then one that has lost no partner. A machine is the host of a node's address. A newcomer that refuses calls no longer counts towards a quorum.

| | most replicas on one machine | refusals | aborted | three copies, s after the first plan |
| --- | --- | --- | --- | --- |
| before, four runs | 20 | 4,000 to 2.8 million | up to 1,503 | 13 to never |
| after, two runs | 8 | 460, 445 | 0 | 10, 15 |
| with [thinning mended](healing-on-sixty-machines.md) too, two runs on other machines | | 9,100, 290 | 0 | 12, 12 |

The breaker's gain was not measured on machines, since no node stalled for over a second any more. In its unit test, it refuses over three quarters of the calls at once, where it refused none.

## Not chosen

- **Fewer copies at a time.** It would have hidden the lasting harm: that machine kept half as much work again as the others.
- **Sparing the nodes that have lost a partner, before evening the machines.** If one machine has none of those, it gets everything again.

## Wrong guesses

- That handovers or catch-up streams were too many. Refusals began in the first second of copying, before any handover.
- That waiting reads, which each report looks through again, made a node's work grow with the square of its lag. At most 530 waited at a replica.

## What is left

Most of the 9,100 refusals came while one source stood still for 0.8 s, in a collection. A replica keeps its logs for a dead peer until their cap, and trims none while it is being copied. So a source's heap grows by 10 MB a second into new memory, just when its group has no replica to spare. It could let go of those logs once the map gives the dead peer's place away. That was not tried: a newcomer follows the same logs between the end of its copy and its first report, and would need them kept some other way.
