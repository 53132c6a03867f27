# A slow third replica

- About: when a write takes the disk at once
- State: current
- Commit: f2bb757c
- Test: `TestWritesDoNotWaitForAThirdReplicaThatIsAlwaysSlow`

## The problem

A write is acknowledged once it is [on three replicas, or on two and a disk](waiting-for-the-disk.md). The sync was asked for only after a wait of 8 ms, or up to 56 ms where work queues. A third replica that was always late, but by less than that, delayed every write of its groups. With ten machines in a region, one slow machine is in three tenths of them.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Always sync, and take whichever comes first | Every node would sync in every round, on machines that are short of processors. |
| Shorten the wait | Any replica misses a round now and then, so healthy regions would pay too. [A wait of 2 ms](../speed/cost-of-the-fixes.md) tripled the syncs. |
| Go by the gateway's list of slow nodes | It is fed by reads, and says nothing of the disk. |
| Time both ways, and sync at once while the disk is clearly quicker | Chosen. |

## The rule

Each coordinator keeps two running means in `replica/laggard.go`: how long after a commit the third replica answers, and how long a sync takes. It syncs at once while the first exceeds the second by a heartbeat, 4 ms and half the region's queueing. The condition for an acknowledgement is unchanged, so a wrong estimate costs only time.

## Evidence

In `TestWritesDoNotWaitForAThirdReplicaThatIsAlwaysSlow`, the third replica's answers take 40 ms longer. The story sees time in steps of 10 ms. A write takes one step, as it does with no lag, and took two without the rule. A variant that acknowledges at once, in place of syncing at once, fails [the simulator's count of copies](../checking/checking-the-third-copy.md).

Six real nodes then took 30,000 operations a second for 4 s, in three turns, with no wrong answer. Other work filled their three cores, so this shows no harm, and proves no gain. Cells are a write's median in ms.

| | without the rule | with it |
| --- | --- | --- |
| no fault | 41; 39; 45 | 33; 19; 36 |
| one node stutters | 56; 48; 53 | 49; 49; 50 |

## What is left

- The gain and the cost of the extra syncs have not been isolated on many machines.
- A read of a write that is not yet secure at its replica still waits a heartbeat and 4 ms before that asks for a sync.
