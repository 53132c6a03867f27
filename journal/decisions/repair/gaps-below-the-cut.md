# Why a session that stayed home was refused after a healing

- About: local sessions refused after a healing
- State: current
- Commit: f098890a

## The problem

[One `WP.MGET`](../checking/final-check.md#a-refusal-within-one-region) in a recorded run was refused 1.6 s after a healing, though its session had never left its region. Single reads and writes were quick meanwhile. Over real TCP on one machine, where a backlog arrives in flights 225 ms apart, most runs had 2 to 8 such refusals.

## The cause

A log of each waiting read showed views 2 s beyond the regional cut, at the end of a gap. Some replicas' gaps began 1 to 3 ms below the cut.

A backlog leaves out replaced versions, which opens a gap from the replica's watermark. The cut never enters a gap, so no session should. But the cut goes by the middle one of three watermarks. The third replica is usually a little behind it when a partition begins, so its gap opens *around* the cut. It raised every snapshot to the gap's end, and the snapshot then waited at all shards for the whole backlog.

The earlier guess was near: the view was raised, but by a replica that was behind, not by one that was ahead.

## Options

| option | why not |
| --- | --- |
| take the cut from all three replicas | one paused replica would stop it |
| have such a replica stop serving | `/readyz` and the planner would see a failure at each healing |
| **send the read to a peer that has reported the time and no such gap** | chosen |

The two replicas that set the cut held it before any gap, so one of them is there after any one failure. If no peer qualifies, the read is raised as before.

## The same replica, with no gap

A backlog that had outrun the logs brought the refusals back, in about one run in three. Printing every read that had waited 50 ms showed the third replica 0.2 to 30 ms behind the cut, in mid-copy, with a peer that had the time. A replica that is a second behind leaves its repair to the backlog, and a busy entry server does not hedge. So such a read goes to the peer too.
