# A third replica that was replaced before it was heard

- About: a rebuild that dropped the only copy of what a restore lacked
- State: fixed, but for some restores beside a third node that starts empty
- Commit: d59df9d8
- Test: `TestNodeRestoredFromBackup`, `TestAThirdReplicaThatIsLateForARestore`, `TestAStampThatABlackoutTookIsStillAccepted`

`TestNodeRestoredFromBackup` failed on a starved machine. Two zones served from old disks at the operator's word. The third zone came back about 25 s after it had stopped, and some of the writes that only it held never showed.

## Cause

A group that starts from its disks [audits](../../decisions/restarts/backups.md) whoever holds its other replicas. After `dead-after`, the planner gave the absent replica to a newcomer. That copied the old disks and passed the audit, and the real witness dropped its replica when it returned.

We first guessed that this happened while the zone was away. The log shows that it happened as the zone came back. With four of twelve nodes silent, rebuilding waits ten times as long. Once two had returned, the other two had been silent for too long at once. Starting them 2.5 s apart failed 1 of 2 runs: half of the shards showed the replaced fares, and status reported no loss for those.

It was also a stale read. The returning node spreads the times at which it served, and those explain the outage that had given the lost history's tokens away. In the simulator, the session that had replaced a fare read the old one in 9 of 12 timings.

## What the operator gave up

Nothing. For a group that only waits, `recover --accept-loss` leaves the holders alone, and the manual promises that replaced values show only until a node that knows better answers. A timer then gave up the values.

## Rule

A replica that may hold what its group lacks keeps its place until it has been heard, or an operator drains its node. A group notes in its doubts that it resumed from an unproved disk. That is one more bit among flags that journals already have, so it outlasts a restart. Replicas report the peers that their audit has yet to pass, and the planner moves none of those.

| option | verdict |
| --- | --- |
| Keep the longer patience until a whole zone is back. | It would mend the test, and not a node that is late alone. |
| Keep the place during every audit. | Two nodes that were only killed have every write, and their dead peer would never be rebuilt. |
| Record the witnesses in the map, at the recovery. | A restored Raft group's map [can give way](recovering-under-a-restored-map.md) to the lost history's. |
| Rebuild, and have the former holder keep its copy for the audit. | It would need a fourth source for refounding, and no tombstone could be purged until a drain anyway. |
| **Keep the place while the disks are unproved.** | Chosen. The others were not built. |

The price is one more command when the third node is really gone. Until then its groups have two replicas. `recover` and `status` both say so.

## Two more ways to lose the same writes

- **A pair that misses each other for 300 ms** stops saying that it awaits witnesses. A recovery at that moment took the group for destroyed, and gave the third place away outright. We found this by reading, and showed it in the simulator. Two whole replicas that hear nobody now count as waiting.
- **The third replica may be the founder.** It dated the end of the earlier history by the copies that it gathered, and left out its own. With both peers restored, its own writes then looked like dependents of lost ones, and every shard dropped its older values. The new test on real processes showed that in 4 of 4 runs. A replica now remembers its watermark as it stands aside.

With both peers restored, a shard still drops its older values if the third was killed within milliseconds of a write. Its journal's watermark then ends before times that other writes depend on, and the pair may have committed more. That was 7 of 12 shards in one run. Status reports it, and sessions get misses or `LOST`.

## Tests

`TestAThirdReplicaThatIsLateForARestore` uses real processes, and `keptplace_test.go` has the simulator's stories with the real planner. The test that first failed is unchanged, and passed 4 of 4 runs with its nodes 2.5 s apart.

| flaw | timings that failed |
| --- | --- |
| An awaited replica is moved. | 12 of 12 |
| Proved disks keep the place too. | 3 of 3 |
| A pair that is out of touch counts as destroyed. | 3 of 3 |
| The founder leaves out its own watermark. | 3 of 3 |

## A witness that is given up

A drain gives up the witness, and so does a move that the map had ordered before the restore. The newcomer passed the audit, and a session of the lost history could then read the fare that it had replaced, in two ways:

- The former holder started with its old directory, and the times at which it had served explained the outage. It also tells the pair how far they had come, which shows the fork, but not once they have restarted again.
- The audit's end forgave the first 0.65 s of the outage. We had thought that the node must return, but after 50 ms of history the drain was enough.

A group that goes on without its third replica now notes that node in its doubts. If the node loses its place before it is heard, the times that waited for its word stay refused. Another region may still vouch for them, or bring their writes back. What is left at the end of the audit is refused for good, whatever any node says later. Newcomers inherit all this, and journals keep it behind two more flags.

| option | verdict |
| --- | --- |
| Count every such drain as a fork. | After an ordinary reboot with one machine dead, a busy shard would drop all its values. |
| Take times that would explain the outage for a fork. | So it would if the dead machine had merely stopped last. It also leaves the second way open. |
| Ignore the times of a node that holds nothing. | It may hold other shards, or be added again. It too leaves the second way open. |
| **Go on refusing what was refused during the wait.** | Chosen. The others were not built. |

No value is dropped. The price is that a sound session with a time in that outage gets `LOST`, where the drain used to end its wait.

The stories are in `drainedthird_test.go`. Without the rule, the lost session was answered in 15 of 21 timings. With it, in none of 140.

## A witness that starts empty

A third node that started empty under its old name still counted as heard. The writer's own session then read the value that it had replaced, in 3 of 3 timings after 50 ms of history. We first left that, since refusing it also refuses sound sessions after a reboot that loses one disk. But a refusal is better than a wrong answer.

The audit forgives the first 0.65 s of an outage if some disk may lack its last moments, and an empty one counted as such. Beside unproved disks it no longer does. The pair notes that from its answer or its first probe, before it can copy anything, and keeps it in memory until the audit ends. The price is `LOST` for a sound session whose time only the lost disk had recorded, after a reboot of all three. No value is dropped.

**Tried first:** counting the empty node as given up, like one that is drained. That also refuses the times at which other groups served. So after a loss of power to a region and one lost disk, sessions whose writes were all safe were refused: 1 of 1,000 random schedules. Without it, another group that kept serving still vouches for a lost time, [as it does beside a running partner](restores-that-stay-open.md).

**Tried next:** forgiving nothing at all. With `sync = "always"`, a write's stamp may be only on the disk that was lost, and other shards then refused its session (`TestAStampThatABlackoutTookIsStillAccepted`). So the start of the outage is still forgiven if a surviving disk has a write without its stamp. Snapshots of busy nodes with that setting have such writes too, and the bug stays for those.

**A wrong guess:** that a probe with no epoch is from an empty node. The audit's own probes have none, so every reboot looked like this.

The stories are in `lostwitness_test.go`.
