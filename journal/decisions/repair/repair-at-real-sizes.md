# Repair at real sizes

- About: copies that earn their rate, and send only changes
- State: open
- Commit: 82ed8e9a

## The problem

A trial with nodes of 1 to 12 GB ran well and recovered badly:

- After a clean stop, a node that finished its replay 0.3 s after the others copied all its shards.
- Under load a rebuild began at 4 MB/s beside idle cores, and took minutes.
- A node that outlasted its peers' logs copied shards whole, though it had nearly all of them.
- Both survivors of a group dropped 0.6 GB of logs in the same moment, and stood still for 130 ms.

## The changes

1. **Logs are kept for a peer that has yet to report.** Its watermark counted as zero, so any entry that the cap had taken during the replay made it a lost cause. It now counts as having come as far as this replica had at its start.
2. **A copy earns its rate.** The [old rate](pacing-copies.md), which guesses from the count of calls, is now only the least. The rate doubles about each second while the source's calls take at most 1.25 times as long as before, plus 0.25 ms. Otherwise it falls three times as fast. It starts low because a crowd tends to arrive in a copy's first second. The limit is still 128 MiB a second from each source.
3. **A returning replica asks only for what changed.** Copies between regions already left out the plain values under the purge line. This trusts the replica's disk no more than catching up from logs does. One that turns out too old drops its data, and asks again for everything.
4. **A step of upkeep drops 256 entries from each log, or 192 ms of its writes if that is more.** A fixed count alone would fall behind a bulk load.

## Figures

Three nodes of eight shards shared two cores, each with 1.14 GB in values of 1.5 KB, and journals in memory. They took 9,000 checked operations and 3,000 overwrites a second. One run of each build, on a busy machine.

| | before | after |
| --- | --- | --- |
| back after 25 s, until ready | no shard served after 60 s, with 0.24 GB copied | 12.7 s, of which 5.2 were the replay |
| bytes copied for that, in all | not finished | 0.45 GB |
| rebuild, until ready | no shard served after 60 s, with 0.26 GB copied | 12.4 s |
| booking p99 of the median second: healthy, and in the rebuild | 16.5 and 24.4 ms | 27.3 and 35.8 ms; 16.8 ms afterwards |
| longest read in the rebuild | 17 ms | 23 ms |

The benchmark had no refusal and no wrong answer. After each repair of the new build, all 650,000 keys had their last acknowledged value.

The rebuild shows the second change alone, and the bytes copied show the third. The first and fourth have tests, but were not measured on real nodes. The healthy p99 drifted by more than the rebuild added, so these runs do not show that it stays within 1.5 times.

## What is left

- A copy of changes still scans every key. It resends every fill, and all that was written in the minute before the absence. After any loss or retirement it resends everything.
- A source judges only its own calls. The copier protects itself by its grant, as before.

## Further changes

- **The sketch of reads grows by 256 KiB a step.** A key whose line is yet to be copied uses the original, so no count changes. On the way to 60 million keys, the longest step of `BenchmarkGrowingTheSketch` was 1,049, 874 and 1,057 ms, and is now 10, 13 and 12 ms. Those turns shared their cores with a loaded cluster, and the mean step is under 0.1 ms. A cold touch went from 443, 384 and 319 ns to 419, 488 and 414.
- **An operator's cap is at the copier.** It simply asks later. A source that held back would be taken for dead after 2 s, and a cap on it would not bound what one node takes from several. Active replicas ignore the cap, since convergence waits for them. Its first form forgave debts as other pacers do, and the simulator showed a copy passing the cap.
- **One rule sets the memory limit in force.** It is the operator's, or less if the largest arena would pass 160 GiB first. A node that evicts comes down to a lower limit 1% at a time, since one that is over its limit evicts with the lock held.

## Measured by one command

`bench/repair.sh` runs each job under the checked workload; see [the figures](../../../docs/performance.md#restarts-and-repairs).

Three nodes and the load had four cores, at the lowest priority on a busy machine. The healthy booking p99 was 76 ms in the first run of 1 GB, and 180 ms in the second, which had a later build. The second rebuild stood still for 13 s in all, and we did not find whether the machine or the build caused that. The second `--together` had no calls in its timeline, so only its length counts. The first run ended by finding every key's last write. The others were stopped before that check, the one of 12 GB because memory ran short.

| aim | result | what limits it |
| --- | --- | --- |
| a planned restart in 2 s | Met at 12 GB. Of its 1.5 s, 1.0 passed before the handover, and opening the memory took 8 ms. | Dropping page tables grows with the size, so the command will pass 2 s on larger nodes. The node serves during that. |
| all at once, within the clients' 5 s | Met, with nothing copied. | |
| ten minutes' absence mended in 30 s | Missed: 30 s of absence took 57 s. | The node replays first. The copy then resends the minute before the absence too, and this load rewrites all of 1 GB in 62 s. Ten minutes of it are 11 GB, so the aim needs 370 MB/s. |
| a rebuild in half of Valkey's time, with a p99 within 1.5 times | Missed: 76 and 19 MB/s, where an earlier trial gave Valkey about 250. The p99 was 1.1 and 6.4 times the healthy one. | Loopback carries 3 GB/s, so processors do. Each record is encoded, decoded, joined and journalled, and a source sends 128 MiB/s at most. Sending an arena's pages would avoid most of that, and needs an arena for each shard. |
| a million expired keys a second | Missed: 114,000. | Under load a tick frees about 700. Each becomes a tombstone by a join under the node's lock, so the aim allows 1 µs for that with no time left for calls. |
| 1.3 bytes on disk for each written | Unchanged at about 2. | A checkpoint rewrites the whole state, so 1.3 needs a journal of 4.3 times the data, and 5.3 during the checkpoint. The manual allows 3.75 for a full node. Only cleaning old segments one by one would fit. |

Healing has a job in the command, which was not run. It and the crowd on a wiped machine are unchanged.
