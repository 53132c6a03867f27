# Checking the promises from outside

- About: checking the promises on real processes
- State: current
- Commit: de5139a0

## The problem

The simulator drives the protocol, but not sockets, the RESP server, the host's batching, the journal on a real disk or the control plane's timing. The benchmark checks answers, but only for keys with one writer, and keeps no record of single calls. The promises needed a check that shares no assumption with the code.

## The checker

| option | why not |
| --- | --- |
| decode tokens and versions | it would trust the thing under test |
| a linearizability checker | Waypoint is not linearizable, so right answers would fail |
| a vector clock for each write | a 120 s run has thousands of sessions, and each vector grows to all of them |
| a set of writes, one bit each (chosen) | 196,000 operations were checked in under a minute on a busy machine |

Comparing a read with its causal past finds stale values, but not two replicas that rank concurrent writes differently. So each read also records that the write it returned beats every other one in its past, and a ring among those is a wrong answer.

A miss does not name its delete. On a key that anyone deletes, some concurrent delete can excuse nearly any miss. The load therefore has keys that are never deleted, and keys that one session owns, whose writes are in one order. The record cannot tell when another region's write arrived, so freshness of plain commands is checked only for writes whose whole past is local; each region has keys that keep it so.

Durability was first going to be "wait a second, then read". A session that has merged every writer's token is owed every write, which needs no wait and so cannot flake.

## Time limits on a shared machine

Loosening 100 ms would test nothing, and retrying would hide rare failures. Four idle threads instead note when they wake over 20 ms late, and only calls that overlap such a stall are excused. The limits were fixed before the first run.

On 21 busy cores most tests had no stall at all. On two busy cores with the race detector, about a quarter of the calls in the worst test met one, and 0.5% needed the excuse. The canary has a blind spot: the scheduler favours threads that sleep, so a busy node can wait for a core while the canary does not. With 15 nodes on those two cores, one read of 13,169 took 110 ms with no stall measured.

That excuse had no bound, so a machine that always stalled passed without checking any time limit. A check now fails as inconclusive if over 1% of its calls met a stall and any of them needed the excuse. Counting only those that needed it would hide every failure rarer than 1% on such a machine. Failing on stalls alone would reject runs in which every call met its limit. Skipping would leave CI green.

## What it found

- A node that had just started answered reads with every key missing. Five tests saw it, on two slow cores. The likely cause was a speed-up that split a request before the node had a clock, on a path that the simulator did not take; it went when that was replaced. The simulator now drives the fast paths too.
- Two regions that each filled up during a cut held 74 to 138 MiB against a limit of 48 once it healed, and occupied up to 407 MiB. With the remaining room shared out among regions that cannot hear each other, they hold 22 MiB and occupy 92.
- 5,000 reads on a wiped node took 40 to 182 ms, because they shared a link and a lock with its state copy. With the copy paced they took 46 ms, and 89 ms on two cores with the race detector.
- In two of three 120 s cuts, a few of about 190,000 calls by sessions that never left their region took 100 to 131 ms just after the heal. The first guess was long lists of unsettled versions of hot keys. A profile showed compaction instead: its bound was for each log of each seat, so a node spent about 30 ms under its lock, and all three seats of a group did so at once.
- Catching up on 14 MB from each side sent 847 MB where about 300 were needed, since seats also asked their neighbours for what was already on its way.

## Where the tests were wrong

- A token 5 s ahead was expected to get `BADTOKEN`. Only the far future is promised that. The node said `TRYAGAIN`, the test retried until the time had come, and the write landed. It is now sent once, and must be refused either way.
- Two clusters in one test shared a directory, so the "foreign" token was the cluster's own.
- Three emptied replicas were expected to recover by themselves. That needs the operator's word, since they cannot tell a disaster from a first start.
- A dev cluster's cut holds bytes back rather than dropping them. After a short cut, writes that were meant to die with their nodes could still arrive, and one run saw no `LOST`. The cut now outlasts the links.
- A connection that timed out was recorded as a call of no length, which no stall could overlap. The crowd's time included encoding and parsing 5,000 commands under the race detector.

## Not covered

A slow disk and a loss of power. The network namespaces have no delay, because the test machine's kernel lacks netem, so real packet loss and wide-area delay are tested apart.
