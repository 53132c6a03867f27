# An export is one snapshot, or it fails

**Found by** reading, by a model. These were stated limits.

**How it showed.** A client rewrote 20,000 keys in order while an export waited for its reader. The file had new values of late keys beside old values of early ones. And with a region cut off, an export warned, left out that region's latest writes, and exited 0.

**Cause.** Each page was read at its own moment. A replica keeps old versions for only about 50 ms.

## Options

All but the last were weighed on paper.

| option | verdict |
| --- | --- |
| Read everything twice, and fail if anything changed | No export beside clients could succeed. |
| Leave out the keys that changed | A value that was set cannot be loaded again, so that is a loss. |
| Replay the logs from the start to the end of the scan | The command would need all of the store's rules for merging. |
| Save a key's record before it is first replaced | A second store, which atomic writes, crossings and changes of TTL would all have to know of. |
| **Hold the horizon back, and read every page at one view** | Chosen. Every rule of a read already holds at any view above the horizon, and a slow disk already stops it. |

`WP.RETAIN VERSIONS` freezes the horizon of each replica in the region for 5 s, and returns the view. It is no write, so it works on a full cluster. No answer rests on it: a replica that has passed the view refuses the read. So a replica gives a freeze up once the later writes fill their budget, and clients never pay for an export with `OOM`.

A silent region or node now fails the export. `--partial` does what the command used to, and also passes over a silent node in a cluster that evicts.

**An atomic write that straddles the view.** Replicas stamp an entry apart, so a commit record may be inside the view at one and outside it at another. Two pages could then disagree on it. Every node therefore asks the same replica first, each reply lists its verdicts, and the command fails if two differ.

**A wrong first try.** A second freeze began at the horizon, which the first had stopped. So overlapping exports never let it move. Each now begins at the floor that was next.

## Cost

- Writes wait unsettled during an export, and for 5 s after it. They take up to the memory that a partition's would. Deletes free nothing meanwhile, and a retirement waits.
- An export fails beside more writes than that: about 20,000 small ones for each 128 MiB of `memory-limit`. Scripts that export during an outage need `--partial`.
- Requests between nodes have two new flags.

## Tests

Those of `cmd/waypoint/exportsnapshot_test.go`, and `TestAFreezeKeepsItsViewAtEveryReplicaUntilItLapses`. We also played 1,200 random schedules, with scopes or decisions in two thirds, while every node froze its region. None gave a wrong answer or a needless error. Fifteen missed the oracle's limits for freeing memory or sealing a region, which are shorter than a freeze.
