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

CPU time did not tell them apart. Two fifths of all keys went to another replica than their first, with no slow node: in rounds a trip takes two or three of them, and [the margin for avoiding a replica](hedging-only-round-silence.md#the-rules) is less than one. That margin was tuned on real starved machines, so it was left.
