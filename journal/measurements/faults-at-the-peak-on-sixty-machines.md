# Faults at the peak on sixty machines

- About: 600 nodes at four fifths of their load, through a wiped machine, a cut region, a jump in load and starved machines
- State: open

## The question

Which of these faults aborts a bystander's booking, or gets its calls refused? One machine cannot say. It has room for one region of twenty nodes, and these faults do their harm between regions, through 100 peers for each node.

## Method

The machines are those of [the short path's runs](the-short-path-on-sixty-machines.md#method). The load is 3.5 million operations a second, which is four fifths of the main job's. The cases ran once each, in the table's order, on one cluster. `bench/fleet/thief.py` starves a machine: it takes a share of every core in turns of 10 ms, ahead of everything else.

## At bebc17bb

Hosts took 0.14 to 0.20 cores of the mean machine, and 0.33 in the jump. Every generator reported, and no answer was wrong.

| case | booking p50 / p99, ms | aborted | bookings turned away | what else |
| --- | --- | --- | --- | --- |
| a control | 422 / 1,442 | 0 | 0.02% | 1,295 calls were refused and retried. |
| one key gets half of the reads | 561 / 2,605 | 0 | 0.4% | Bystanders' p99 is 1.8 times the control's. 68,000 other sessions were turned away. |
| every machine loses half of its CPU for 10 s | 684 / 5,014 | 0 | 8.7% | 2.6 million were done meanwhile. It was normal 2 s afterwards. |
| the load jumps to 8.8 million | 1,925 / 4,014 | 0 | 41% | 5.0 million were done at first, and 5.9 after 8 s. |
| a region is cut off for 10 s | 594 / 3,506 | **1,848** | 0.8% | All had changed region. They went on aborting for 7 s after the healing. The median node had caught up after 5 s, and the last after 12. |
| a machine is wiped | 537 / 2,294 | 0 | 0.1% | In the 5 s around it, bystanders' p99 was 1.1 times that before, and **2,714 calls were refused**. |
| one machine in each region keeps a quarter of its CPU, and 13 s later a neighbour of one is killed | 614 / 11,534 | **7,671** | 7.7% | 6,522 of those were bystanders, and 870 of them were in regions with no kill. Replication lagged by 21 s, and no replica moved away. |

Pure overload is handled: only new sessions are turned away. **A starved machine is not.** From its first second, some writes took 3 s to show in other regions, so bookings that changed region were aborted.

## At feaeda35

By then [a starved replica yields](../decisions/repair/a-starved-replica-yields.md). These ran on other machines, whose hosts took 0.17 to 0.21 cores, after the second turn of [the main job](a-shorter-tail-on-sixty-machines.md). Every generator reported, and no answer was wrong. The cut, the jump and the halved CPU were not run again.

| case | booking p50 / p99, ms | aborted | bookings turned away | what else |
| --- | --- | --- | --- | --- |
| a control | 403 / 1,671 | 0 | 0.2% | |
| one key gets half of the reads | 479 / 2,015 | 0 | 0.8% | Bystanders' p99 is 1.2 times the control's. **145,000 other sessions were turned away.** |
| a machine is wiped | 459 / 2,277 | 0 | 0.4% | In the 5 s around it, bystanders' p99 was 1.1 times the control's, and there were **1,517 refusals**, new sessions included. |
| a quarter of the CPU, and then a kill | 508 / 7,537 | **60** | 6.6% | 2 were bystanders. All but one were aborted in the first seconds of starving, and none in the 5 s around the kill. Bystanders' p99 is 1.25 times the control's. |

A build in between, on a third set of machines, aborted 4 in the last case, all as the cluster was being stopped. So a starved machine now harms little but its own callers, whose bookings take 10 s and more. The two bystanders are not traced.
