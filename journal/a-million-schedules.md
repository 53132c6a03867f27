# What a long sweep found

After restores, spilling and revisions had been added, about one schedule in 9,000 failed. These are the causes. Seeds are of the commits around 8f6bcf4, and mean nothing at others. The stories are in the two `rare_test.go` files.

| seen as | seed | cause | fix |
| --- | --- | --- | --- |
| a stale read | 1294960 | A replica that had yet to join its group held another region's writes. Its checkpoint was cut off, and only a local epoch marked a checkpoint as unfinished. It kept the positions without the data. | Any claim marks it. |
| no convergence after two regions lost data | 442978, 1077527 | Each salvaged the other's repeats, step after step of a copy: thousands of entries for a few keys. | An entry that was logged after its region's last loss needs no salvage. |
| `LOST` with nothing lost | 1531449 | A former holder, not yet told of its successor, counted as one of two witnesses that a write had never been. | The two must know each other. |
| `TRYAGAIN` for good | 1007810 | An altered token claimed a time in another region's outage, and readers of its write took that on. | They take the horizon, or the view if that has just leapt. |
| the same | 1058769 | The third replica stamped a write after the other two had stopped, and inside the supposed outage. | The margin covers the time that it needs to miss them. |
| `TRYAGAIN` in place of `LOST` | 442102 | After a disaster one wall clock was put right, which looked like a suspension for 3 s. | A neighbour's clock can rule that out. |
| TTLs moved | 423499 | A node leapt once its neighbours' wall clocks led, and those can be just three. | All nodes tell the aggregators theirs, and only those leap. |
| `BUSY` long after a flood | 1155278 | Logs were kept 2 s for a copier that had gone. | 1 s, while they refuse writes. |
| over the memory limit | 1091586 | Spilled values were let in because a delete was waiting behind them, or because their own batch had not been counted yet. A copy's records were not checked at all. | Room is judged by what has settled and what is on its way. |

## Wrong guesses

- That a reader need only be lifted out of the outages that its replica knows of. A replica hears of those from its counterpart, which may be the one that is down.
- That smaller steps of a copy would keep an evicting node within its limit. The failing schedule did not change at all.
- That a node can tell a restored disk from a loss of power by its boot. A restore can come with a reboot, and a file system can drop its unsynced data without one.

## Where the simulator was wrong

- A delete can be paced like any write, and so get `BUSY` in a flood.
- A miss on a shard that has lost writes may have seen the value that it hides, so its fill may beat that.
- Two disks that go back on a sync, while the third replica is away, [cannot be told from a loss of power](after-a-loss.md#three-ways-round-that). A replaced value is then excused. That was one schedule in the first 600,000.

## Open

No million schedules have passed yet. These are from the last 200,000 or so, at 838bdd4 and 6611fa3 unless said.

| seen as | seed | what is known |
| --- | --- | --- |
| a fill is shown after it was seen to be gone | 1715819 | Not traced. |
| a false miss after a disaster | 1719623 | Another region took a fill before it heard of the loss, and then hid it from the older session that knew of it, without `LOST`. |
| an old row | 1621362; 1199959 at 3093206 | A fill whose miss had heard nothing of some region is acknowledged and dropped, and its revision with it. Logging it as a tombstone at its miss's version is untried. |
| `TRYAGAIN` for good | 1528440 at a8e9804 | A claimed time in an outage still harms those who read the write in the region that was out. |
| up to a third over a limit of 512 KiB | 1008590, 1262709, 1091276 at a3f8aa4 | All during copies. In the last, the tick evicted nothing. |
