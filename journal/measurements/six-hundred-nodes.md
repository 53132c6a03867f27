# Six hundred nodes

- About: what ran out first
- State: current
- Commit: 54821880

The first attempt was on 48 machines at f869f7d. It held about 500,000 operations a second with 600 nodes, and 1.5 million with 94. The second, on 60 machines, is in [its own entry](figures-on-sixty-machines.md). This is what they taught.

## What ran out first

The guess was bytes between regions. It was packets, and before any load: idle, the 600 nodes used 18 to 46% of their machines, and at 100,000 operations a second the machines were 99% busy. At 150,000 the servers took 51 cores, and at 750,000 only 64. Most of the cost is fixed: each node's heartbeats and streams, twelve to seventeen nodes to four cores, and a user-space network that charges for every packet again.

## Options tried

| change, at 500,000 operations a second | server cores | booking p50 / p99, ms |
| --- | --- | --- |
| 600 nodes | 62 | 397 / 2,640 |
| the same with a 12 ms heartbeat and 24 ms streams (11 nodes down) | 59 | 270 / 2,790 |
| two nodes on each machine, 94 in all, and a twentieth of the keys | 29 | 58 / 116 |

Slower heartbeats were the obvious cure and bought almost nothing, so they were not kept. Fewer nodes tripled the load that held. That points at the number of links more than at the rate of any one: with 33 trios, each generator's traffic is spread over 33 connections, and nearly every packet carries one operation. The same shows between 18 and 47 machines, where throughput per machine halved as trios per region went from 2 to about 5.

## Not tried then

- One connection between each pair of machines, shared by their nodes.
- Clients that send everything to a node on their own machine, which forwards in large batches.
- Back-pressure from other regions. The first bulk load had about 49,000 writes in flight. Planes fell behind, looked silent, and were probably repaired from peers and relays as well, which adds traffic just when there is no room: 560,000 keys took 3.2 GiB in the smallest region. Refusing writes when a far region lags would also refuse them while a partition heals, so it needs a signal that tells the two apart.

## What held

Starting took 7 s where a minute was allowed, and 589 nodes restarted from their journals at once with no command beyond starting them. No answer was wrong in over 250 million operations, through overload, a power loss and a destroyed machine.

## The second attempt

Packets were cured by [rounds](../decisions/speed/rounds.md), and repair traffic by [repair on demand](../decisions/repair/repair-on-demand.md) and [back-pressure](../decisions/repair/back-pressure.md). The 20 million keys then went in unpaced, in under a minute. Next to run out were the processors of the five or six slowest machines, where a replicated write cost its cache misses and page faults; [huge pages](../decisions/speed/cold-caches.md) took the load that held for 10 s from about 3.6 to 4.4 million. Over two minutes one machine still fell behind. Bytes between regions never ran out, so no alternative to three planes was built.

Faults under load found two collapses that no test on one machine had.

**A wiped machine, with a crowd.** At 2 million a second, 1,002 bookings aborted, and there were 194,000 refusals. Trios had been drawn from neighbouring machines, so four took all the load. Their seats slowed, clients turned to servers that could only forward to the same seats, and those hedged: a million requests were forwarded. Trios now spread over all the other zones, a direct client stays with the seats until all three are out of reach, and a seat does not hedge a write to the peers that it is waiting for. The same run then had 6,055 refusals and no abort. The price of spreading is that any two machines now share some trio, where before under half of the pairs did.

**A cut of 10 s.** At 2 million a second, a hot shard outran its quarter of the node's 40 MB of logs. That meant copying whole shards from five regions, paced, so the region's cut stood still for minutes. The memory rule took the stalled cut for a partition, and every region refused writes with two thirds of its memory free. Logs now borrow half of the free memory, a returning region's backlog may use the room that was kept for it, and a seat that is only behind copies only what is newer than its purge line. The same run then needed no copy and had no `OOM`.

**Wrong answers that were the method's.** Three runs reported 351, 12 and 323 stale reads. In each, the next run or an unfinished preload was writing the same fares with the same seed: the first began 0.03 s after the next run's warm-up did, and the second's keys were the shares of the three hosts that were still loading. The report now says when a value is another run's, and said so of every example in the third.

**A start that joined the dead.** New, empty nodes were once started within seconds of killing the old cluster, took that cluster's map from somewhere that it still ran, and refused every call. That is right, since blank seats must not answer for lost data, but it cost a second run at 4.4 million.

## The third attempt

The machines were faster this time, by an unknown amount, and the code had gained [shorter rounds and profile-guided builds](../decisions/speed/shorter-rounds.md). With a generator on each machine, 4.4 million failed exactly as before: one machine, 1.4 times slower than the median at a checksum, saturated. We had read that as the cache running out. Its generator's record alone held the whole tail, while the other 59 generators, which used the same machine's nodes, stayed under 0.9 s. With no generator on the two slowest machines the load held, twice, and one of those runs lost a machine on the way. Half an hour's drift of the hosts took that margin away again, so [its own entry](figures-on-sixty-machines.md) shows both. Runs at 5.6 and 6.2 million overlapped, since generators were still draining the run before, and are left out.

Wrong guesses:

- **That an aggregator had dropped out of rounds.** The report gave one node 24,500 messages a second. The starved generator had taken two samples a few milliseconds apart, and divided by that.
- **That a rebuild begins with a stall.** A region that had lost a machine had 9,000 refusals in one second. But the rebuild had begun 10 s earlier, and a kill and rebuild on ten machines at 900,000 a second had none.
- **That deleting an old journal stalls the disk.** A compaction had ended in that same second. Unlinking 900 MB took about 0.1 s on ten idle machines, delayed no write, and held a sync for at most 30 ms. The cause is still unknown.
