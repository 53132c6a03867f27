# A hot key's writes are pooled

- About: a coordinator logs only the highest of the writes of one key that arrive together
- State: current
- Test: `TestPoolsGiveTheirWritersTheWinnersDependencies`

## The problem

Every replica of a key applies every region's writes of it, so a hot key's rate is limited by the slowest of 18 replicas. With 100,000 writes a second of one key, its replicas lagged by 4 to 8 s and spilled to disk. Entry nodes then turned away new sessions, whatever their keys. On 600 nodes at 2.5 million operations a second, one key with half of the writes left 1.42 million done, 867 bookings aborted and 6 s of lag.

## Options

| option | verdict |
| --- | --- |
| Combine writes at the entry node | Among 600 nodes each sees a hot write only every 5 ms, so there is little to combine. On paper. |
| Leave replaced versions out of live streams | That opens a gap, and the regional cut waits out every gap. The origin's work stays. On paper. |
| A window of 32 calls for each slot at the entry node | It protected bystanders, but served only 20,000 to 27,000 of the 100,000. |
| **The coordinator logs only the highest version** | Chosen. Streams and settling shrink with no change to their code. |

## The rule

Once eight writes of a key have each come before the last had committed, the coordinator pools the next ones. It logs the pool's highest version at each flush, but at most 2,000 times a second, taken over 8 ms. Every writer is acknowledged with that entry, under the usual rule for the third replica or the disk. A pool ends after a tick with under two writers.

Only a plain value of up to 16 KiB is pooled, from a node of the same region, with a past within the floor. A delete, a fill, a revision and a message's write all mean more than their version.

## Why no client can tell

The outcome is one that a cluster without pools could have had: all the writes logged with one stamp, and with the same dependencies. Each view then has all of them or none, and shows the highest. That needs two things.

- **The entry's stamp lies above every writer's past.** A token lists its writes in order of their stamps, and folds the oldest first.
- **A loser's token covers the winner's dependencies.** Otherwise its session could go to a region that has the winner but not those, and be shown a value below its own write. It gets the floor's times and not the winner's own, which are only claims.

A fill loses to the winner whenever it would have lost to a loser, since its miss saw both or neither. A loss or a TTL that removes the winner leaves a bound or a tombstone above the losers. A feed of changes would be able to tell, and must say that it may skip concurrent writes.

The simulator asks of each acknowledged value that it be on enough journals. For a pooled write it now asks that of the winner, and only if the winner was logged in the call's region while the call was under way, and the call's token covers its stamp and dependencies. Every other rule still takes the loser for made.

## Figures

Three regions of six nodes on five quiet cores, with the hot key's three replicas in each region on one core, and two busy loops on one of those. Bystanders make 20,000 operations a second. The control has 100,000 reads a second of many keys in place of the hot writes. Three turns of 8 s; the second build also has the short paths of reads and writes, and drained its pools only at ticks.

| | a58caa59 | 1f254f3d |
| --- | --- | --- |
| hot writes done, of 100,000 a second | 53,100; 45,500; 50,400 | all |
| their p99, ms | 1,022; 1,275; 955 | 63; 94; 80 |
| bystanders' p99 over the control's | 14.6; 14.6; 9.5 | 1.0; **1.9**; 1.4 |
| bookings aborted; turned away | 3, 5, 0; 107, 155, 100 | none |
| lag, ms | 7,245; 8,102; 4,477 | 138; 147; 148 |

The p99 is of 696 bookings, and is set by those that change region. The aim was 1.5 times the control's, which one turn missed.

With a drain at each flush, and at most one a millisecond, six more turns gave 1.2, **2.1** and 1.0 at 6448a31a, and 1.1, 0.6 and 1.3 at 09cf2147. The host took up to 13% of the cores in those. All hot writes were done, and no booking was aborted. The present rate of drains was not run on quiet cores.

The prototype alone, on a58caa59 and shared cores, gave 2.6, 1.8, 1.2 and 1.3 times, against 2.9, 5.4 and 5.2 without it. On 600 nodes, in one run together with shared hot reads, it did 2.38 million of 2.5, aborted nothing, and lagged by 0.7 s. It cost the ordinary workload nothing that four turns could show.

## What went wrong on the way

- **Draining only at the tick slowed pipelines.** Replies leave in order, so a batch with one pooled write waited for the next 4 ms. Eight connections of 64 writes with Zipf keys did 126,000 a second in each of three turns, which is 512 in 4 ms, where a58caa59 did 137,000 to 154,000. Hence the flush, after which they did 127,000 to 199,000. On a busy machine flushes are rounds, so its pools are as large as before.
- **A least gap of 1 ms between drains kept one connection at 16,500 a second,** which is 64 in 4 ms. Once a batch had waited for a tick, the next always came within the gap. A pool may now make up for the last 8 ms. On shared cores that took one connection from 19,400 and 25,500 to 52,100 and 49,500.
- **Random schedules missed a loser whose token lacks the winner's dependencies,** in 2,000 tries. It needs three regions, and a dependency that is slower than the write. A story now has that, and `mutants writes` lays seven flaws over the pool.
