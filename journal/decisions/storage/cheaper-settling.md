# Cheaper settling

- About: what each copy of a write costs
- State: replaced
- Commit: f2bb757c

[A copy with no object](a-copy-with-no-object.md) carries on from here.

## The problem

A write has 18 copies, and each is received, journalled and settled. On sixty machines at 3.5 million operations a second, settling took 14% of a node, reading and writing entries 6%, and the journal 5%. [Sharing the store](a-store-in-shared-memory.md) then added a third to the cost of a copy. A bare loop that only keeps, journals and stores a cold entry takes 760 ns, so that is the floor.

## What each change gains

`BenchmarkBookingWrites` has ten cold nodes on one core. These are ns an entry, in three turns on a busy virtual machine. Each row includes those above it.

| | `ten`: private stores | `shared` |
| --- | --- | --- |
| before | 4,176; 3,545; 4,167 | 5,917; 5,046; 5,486 |
| a write's history is built once, and a plain one is not searched for marks | 3,670; 3,606; 3,975 | 5,861; 5,323; 5,399 |
| the ring's and the counters' memory is fetched ahead, and the tail moves while it is warm | 3,804; 3,819; 3,547 | 4,721; 4,599; 4,736 |
| *not kept:* huge pages from 8 MiB of data, in place of 48 | 3,355; 3,497; 3,874 | 4,628; 4,954; 4,881 |

The first change is within the noise. The second takes 12% off a shared store's median. Fetching ahead alone gained about half of that in one run: a profile then showed the writer waiting for items that had long settled, once to pass them with the tail and once to read their rank. It now does neither, and readers follow no new link to them.

`BenchmarkFillsOfOneKey` had doubled when [lookups took the merge's order](one-record-and-one-merge.md). A list now knows whether it has a tombstone, and a lookup otherwise passes over the copies of a version. That took it from 4,644, 4,442 and 4,414 ns to 2,384, 2,515 and 2,888.

Warm paths gained nothing. `ReplicatedWrite` went from 1,788, 2,367 and 1,644 ns to 2,004, 1,831 and 1,934. `LocalRead` went from 327, 380 and 347 to 478, 390 and 429. Other changes lie between those two builds, and the cause was not isolated.

## Not built

A copy still costs about six times the floor. A prototype on 6069996 took 32% off this path, and most of it has not been carried over.

| its step | what it needs now |
| --- | --- |
| Far entries as plain bytes, with no object each | It gained nothing alone. The ring now holds those bytes, so logs should point into that, which would also end the second copy of unsettled values. |
| Blocks reserved for a whole batch, from a stack of holes | The list of holes is now part of what a planned restart keeps. |
| A group's own entries side by side | It gained nothing alone, and one entry could pin its neighbours' memory. |
| The journal's tail written with `O_DIRECT` | A new format for the tail, and tests of a kill at each step. Draining the tail is 2.6% of a node. |
| A quicker decoder | It was noise. |

## The prototype's failing seed

With only the prototype's pace of settling, 6069996 fails seed 14437 of `-scopes` with "needless loss". In its trace a region dies, and within 200 ms a node of an outside region is cut off from the survivor of a scope. The retirement then finds that scope's shard short of the dead region's last time. The scope had been removed, and the shard had no keys. That matches [a known case of two faults](../membership/a-retirement-waits-for-the-operator.md), in which a shard now waits for the operator. The pace was not changed here.
