# Sixty million keys

- About: nodes of the main job's number of keys, through an hour's writes, a checkpoint, crashes and a rebuild
- State: current

All figures are from `bench/repair.sh`: three nodes under 21,900 checked operations and 10,500 overwrites a second. The repaired node's journal was on the disk. Its peers' were in memory, which stands for a disk each, and flatters every p99. The p99 is the booking's, of the median second. No build had PGO. No answer was wrong, and no booking was aborted.

## The whole run

Values had 64 B, since three nodes with their journals had to fit in 75 GB. Half of the keys had a TTL. Nodes and load shared five cores of a machine of 32 whose load average was 40 to 150. **So the seconds show that each job ends, and little else.** This is one run, of b632115a, with four shards. The disk read a node's data in 5.2 s.

| job | seconds | first shard | p99, ms | slowest read, ms | refused |
| --- | --- | --- | --- | --- | --- |
| loading | 737 | | | | |
| nothing; a node is down | | | 9; 29 | 13; 26 | 0 |
| crash | 86 | 48 | 48 | 55 | 0 |
| rebuild | 154 | 58 | 75 | 77 | 0 |
| crash just after it | 57 | 20 | 39 | 64 | 0 |
| an hour's 38 million overwrites and 13 million expiries, at full speed | 1,216 | | 124 | 709 | 247 |
| a checkpoint | 129 | | 68 | 132 | 0 |
| crash with the longest journal | 127 | 66 | 32 | 131 | 0 |

Afterwards the repaired node had the last write of every key. A node counted 7.75 GB after loading, and 7.89 after the hour. In an earlier run its resident peak was 8.4 GB, and the collector's longest pause 0.12 ms. The largest journal that we saw was 17.9 GB.

## Growth

| keys | bytes beyond the value | CPU for each key loaded, µs | crash, s | rebuild, s | machine |
| --- | --- | --- | --- | --- | --- |
| 6 million | 73 | 2.4 | 4.0 | 8.9 | 16 quiet cores |
| 20 million of 100 B with no TTL, at bebc17bb | 63 | | 27 | 36 | five busy ones |
| 60 million | 64 | 3.5; 4.0 | 92; 86 | 154 | five very busy ones |

Names have 19 B. Memory grows as the data does. **Time was not shown to,** since the rows had different machines: on the quiet one, loading 60 million did not end in the 440 s that we had. Checkpoints of 1.0, 2.0, 3.6 and 6.5 GB in one run took 14, 28, 50 and 87 s, which is in proportion.

## What grew with size

We read each structure, and searched 90 s of samples from the hour for unbroken runs under the node's lock.

- **A calendar of expiries doubled in one go,** two million buckets at the same key on all three replicas. It is now resized a block at a time.
- **A calendar that began in a small table stayed small** while keys with no TTL came. One expiry then looked at an eighth of the table.
- **An expiry takes about 4 µs in such a table,** so a step took over twice its millisecond, and steps ran together for up to 16 ms. Buckets now count for more of the budget. That was not timed again.
- **A start did not answer the control plane** until [its images were loaded](../decisions/restarts/serving-while-images-load.md). It still does not during the replay, which is about a minute at 96 GB.
- Nothing else ran for over 3 ms. Status, `DBSIZE`, `INFO` and a page of `SCAN` each took under 35 ms, with the start of their programs. We found no 32-bit limit below two billion keys in a shard.
- Deleting a file of 4 GB took 0.5 s, and held a sync for 47 ms. A start deletes needless images before it goes on, which could add ten seconds at 96 GB.

## Large values

These had 1.5 KB, on 16 quiet cores. The first table is one run of ca1c861b, with 6.7 GB in eight shards, while the machine's other half loaded another cluster. The disk wrote the data in 5.5 s, and read them in 5.2. With a node down the p99 was 21 ms, so its aim is 42.

| job | seconds | aim | first shard | p99, ms | slowest read, ms |
| --- | --- | --- | --- | --- | --- |
| crash | 13.6 | 10.4 | 9.8 | 71 | 28 |
| rebuild | 13.7 | 11 | 5.3 | 45 | 31 |
| back after 60 s, in which a sixth of the keys changed | 17.5 | 13.7 | 10.7 | 80 | 27 |
| drain | 11.7 | 11 | | 42 | 18 |

Ten minutes change an eighth of a full node's keys, so the absence is about to scale.

- **A rebuild** spends some 2.5 s earning its rate, whatever its size. The rest went at about 600 MB/s, with the p99 at its limit.
- **The crash** found a journal of 1.6 times the data, which takes the disk 8.6 s.
- **The p99 of a start misses,** and was not traced. The replay is not paced, and new huge pages cost 0.6 to 1.8 CPU-seconds a GiB on this virtual machine, with an interrupt of every processor for each request.
- One guess about rebuilds is untested: clients go back to a node that still copies, and their calls then wait behind its steps. Only the Go client's direct routing asks `WP.READY` first.

The next has 3.5 GB in four shards, which the disk read in 1.1 to 1.8 s. The builds ran in turn. One rebuild was cut off by the run's time limit.

| | d7b8faf6 | b632115a |
| --- | --- | --- |
| crash, s | 12.7; 8.8; 8.6 | 7.1; 6.6; 9.3 |
| its p99, ms | 43; 40; 32 | 35; 27; 32 |
| rebuild, s | 7.9; 8.1 | 8.5; 7.9; 8.6 |
| its p99, ms | 41; 39 | 42; 36; 42 |
| p99 with the node down, ms | 20; 18; 17 | 24; 19; 19 |

So the [new pacing](../decisions/repair/copies-in-bulk.md#noise) gains nothing on a quiet machine. Of the crash's changes, only reading the journal once and past the page cache was timed apart, together with asking for four huge pages at a time. A lone node then replayed 3.3 GB in 5.3 and 4.0 s, against 9.6 and 5.3, and its start took 13 and 12 CPU-seconds, against 27 and 17.
