# Replica sets ask each other in pairs

- About: asks and answers share a batch if the nodes that a node asks are those that ask it
- State: current
- Test: `TestReplicaSetsAskEachOtherInPairs`

A node asks its own zone's replica if there is one. With three zones that is mutual, so one batch has its asks and its answers. The main job has ten zones in a region. There a node chose among the others by its own number, and only a third of those choices were mutual.

The nodes of two replica sets are now paired: those of one zone first, and then the rest in order. So each replica also gets exactly a third of its set's reads.

On paper that spares a fifth of the reads' batches. **It gained far less.** These are single runs of ten machines with four nodes each, on four shared cores, at 100,000 operations a second and with rounds fixed at 6 ms:

| | batches a second, for each node |
| --- | --- |
| before | 2,271 |
| in pairs | 2,325; 2,140 |
| and a replica is not slow until its trips pass the mean by a whole round | 2,133 |
| and none is avoided for slow trips | 2,033 |

CPU time did not tell them apart. Two fifths of all keys went to another replica than their first, with no slow node: in rounds a trip takes two or three of them, and [the margin for avoiding a replica](hedging-only-round-silence.md#the-rules) was less than one. It has since been widened by a round.

The count also falls when other work on the cores makes rounds overrun. So both builds then ran three times in turn with no replica avoided, at 80,000 a second, and runs are matched by their typical booking:

| typical booking, ms | batches in pairs | without | µs of nodes in pairs | without |
| --- | --- | --- | --- | --- |
| 479 and 492 | 2,064 | 2,226 | 20.0 | 20.7 |
| 537 and 545 | 1,997 | 2,155 | 21.1 | 21.4 |
| 713 and 676 | 1,799 | 1,993 | 23.1 | 22.4 |

That is 7 to 10% fewer batches, and no CPU that can be shown. It has not been measured by itself on sixty machines.
