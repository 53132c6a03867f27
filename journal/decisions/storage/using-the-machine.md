# A default limit of 70%, and three times that on disk

- About: the default memory limit, and the disk that a node needs
- State: open
- Commit: 2ab7c42a

## The problem

The manual's sizing bought 2.8 bytes of memory for each byte of data: 1.25 for replicas taken over after deaths, 1.33 to stay under 75% of the limit, and 1.67 because the default limit was 60% of the machine. It asked for five times the limit on disk. The 60% dated from before the limit was a real one.

## Memory

The fault tests hold a process to 1.25 times its limit, plus 100 MiB. But they use limits of 48 to 256 MiB, where the constant hides the factor. So they were run once with larger limits and four times the pace of bulk writes, on three cores that they shared.

| test | limit, MiB | most counted | most resident | largest journal |
| --- | --- | --- | --- | --- |
| the soak, 12 minutes and 45 faults | 512 | 352 | 465 | 1,040 |
| healing after every key was overwritten | 512 | 352 | 455 | 958 |
| full of JSON, then a wipe and a restart | 512 | 416 | 532 | 1,236 |
| full until `OOM` † | 512 | 424 | 523 | 467 |
| full on both sides of a cut † | 512 | 435 | 558 | 1,735 |
| evicting † | 512 | 495 | 599 | 688 |
| floods of large `MSET`s; of `EXPIRE`s | 256 | 229; 209 | 374; 353 | 274; 615 |

† One reading, when memory was fullest. The others were sampled throughout.

All passed. At 512 MiB the worst was 1.17 times the limit, constant included.

| default | at the bound, a process takes | verdict |
| --- | --- | --- |
| 60% | 75% | a quarter is never used |
| **70%, less 200 MiB** | 87.5% | leaves the kernel its sockets and the journal's dirty pages |
| 80% | 100% | these runs would fit, but the bound would not. A node that is killed for memory costs far more than the saving. |

Machines under 2 GiB keep 60%.

## Disk

A journal was compacted at three times the node's state, give or take a fifth, and the checkpoint is written beside it: 4.6 times the state. These options were weighed by arithmetic.

| option | disk, in limits, for a node 80% full | cost |
| --- | --- | --- |
| as it was | 3.7 | each byte is written 1.5 times |
| compact at twice the state | 2.7 | twice, on every node |
| **let the journal outgrow the state by two thirds of the limit at most** | 2.4 | nothing under a third full, and 2.2 times at 80% |

The largest journals above were 2.4 times their limit, but for one. Where both sides of a cut had filled up, the state included as much again in spilled writes, and the journal reached 3.4. Those are also in a scratch file, so the manual counts them three times. A node that evicts is fuller, and may reach 2.8. A full node also replays a shorter journal. The CPU of its more frequent checkpoints was not measured.

## Open

The sizing still buys 2.4 bytes for one. The next tenth needs a tighter bound than 1.25, shown at limits of many gigabytes, which no test has used.
