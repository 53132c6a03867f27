# A kill at the peak

- About: a crash beside a starved machine stopped the groups that the two shared, and aborted bookings all over the region
- State: fixed
- Test: `TestReadsThatWaitForAStarvedReplicaAreNotSentToIt`, `TestAWriteWaitsForAStarvedReplicaThatItNeeds`, `TestACopyGoesOnlyToAReplicaThatIsQuickerThanTheWait`

## What was seen

On sixty machines at 4.4 million operations a second, killing one machine [aborted 3,024 bookings](../../measurements/the-short-path-on-sixty-machines.md#what-stands-in-the-way), and 2,400 in a second run. That one had every node's metrics. Only two replica sets failed, and both had a node on the dead machine and one on a machine that lost 1.3 of its four cores. These are the counts for 3 s at the healthy node of one of them.

| | before the kill | for 9 s after it | then |
| --- | --- | --- | --- |
| reads that waited | under 30 | 600 to 4,700 | 19,000 to 39,000 |
| how long, on average | 12 ms | 12 to 49 ms | 60 to 140 ms |
| reads that waited at its starved peer | up to 120 | 15 to 650 | 5,000 to 31,000 |
| seconds that it stood still | 0.03 | 0.03 to 0.2 | up to 2.5 |
| its watermark's age | 24 to 39 ms | 31 to 53 ms | up to 1.2 s |

## The cause

With two replicas left, the healthy one's watermark follows the starved one's reports. So most reads of those groups wait. Four things then fed on each other.

1. **A read that waited was hedged to the only other replica,** which was the one that it waited for. The reports queued behind those reads, and came later still.
2. **Every report had the replica look at every waiting read again,** in full. So the cost of a read grew with the number that waited, and the healthy node stalled too.
3. **Past 88 ms reads were refused, and sent again.** Past 1 s the healthy replica stopped serving, and passed everything on to the starved one.
4. **A write was refused after about 400 ms, and its retry took two trips,** since a replica first asks for a fresh report if a write's ID is old.

Also, the dead machine's Go clients moved onto starved nodes, and stayed.

## The fix

- A copy goes only to a replica that answers pings in half of the wait so far, or in 12 ms. A refused request is not passed on to one that is 500 ms behind. This replaced the nodes' budget for hedges, which counted copies and knew nothing of where they went.
- A waiting read keeps what it lacked, and is looked at again when the watermark covers that, or after 22 ms.
- A write's deadline follows the pings of the second quickest replica. Each retry of a snapshot has a later view, so with reports over 88 ms late none was ever answered. Such reads were first given up to 1 s more, which broke the third promise. Now [the floor trails the late group](../../decisions/protocol/the-floor-trails-a-late-group.md).
- Nodes dial one that is not running every 400 ms, unless it is a partner. Ten dials a second had taken 5% of the struck region's nodes' time, and added about a fifth to its packets.
- A replica that holds all its requests says nothing, and was taken for one that stutters. New calls then went to the starved one first. It now gets a ping at once, and is not avoided if it answers that promptly. Among replicas that are all avoided, the one with the quickest pings is asked.

## Results

`bench/trouble.sh WAYPOINT DIR kill` runs five machines of one core at 120,000 operations a second. One loses 70% of its time, and another is killed. These are two turns each, while other work shared the computer. *Before* is 1ffc78c8, and *after* also has the Go client that leaves a starved machine.

| | before | after |
| --- | --- | --- |
| bookings aborted | 1,062; 1,299 | 0; 0 |
| bystanders' p99, ms | 9,306; 9,044 | 1,319; 786 |
| the same before the kill | 627; 655 | 578; 561 |
| hedges between nodes | 60,000; 46,000 | 4,600; 5,600 |
| the longest replication lag | 1.5 s; 4.9 s | 0.2 s; 0.1 s |
| bookings turned away | 23%; 31% | 16%; 12% |

So the aim of 1.5 times the p99 was met in one turn of two. In single runs, the rule for copies alone took aborts from 1,734 to 0, but later runs with it aborted 1, 26 and 204. The wait for late reports ended those. A dev cluster whose starved nodes shared a core with 40 busy loops had 2.9 times its control's p99, against 222 to 250 at a58caa59.

On sixty machines, 72e68604 aborted nothing in one run with a kill.

The script's other cases ran once each, from 170,000 a second:

| case | result |
| --- | --- |
| `jump`, to 425,000 | 307,000 were done, none was aborted, and 34% of bookings were turned away. |
| `half` | None was aborted. The p99 was back at its old level 2 s after the cores were. |

## What is left

- A starved machine does not put replication ahead of its own clients' calls. Its gate and its clients' leaving are all that make room.
- A node cannot tell that a read's caller has given up. It stops within about a second in any case.

## Wrong guesses

- **That a slow disk was the cause,** since with a replica dead every write waits for a sync. The stand-in showed the same failure with a quick disk.
- **That the simulator had found a wedge,** when a group with a late peer committed nothing for 4 s. Its link had a window of 500 bytes, which the reports alone filled.
- **That the rule needed no floor.** When every link slowed at once, each replica looked as late as the others, and a read was not copied to the only one that would have answered in time.

## Options that were not built

| option | why not |
| --- | --- |
| A deadline in each request, so that a late replica drops it | The request has by then cost its packets, its relay and its decoding. The sender can know sooner. |
| Letting every node's reads wait longer than 100 ms for a late peer | That is the third promise. Only a node that is short of CPU may answer late. |
| The starved replica closes time ahead of the clock | The watermark also stops at the healthy replica's own writes that are not yet confirmed. |
