# Repair only for someone who waits

- About: asking neighbours only when someone waits
- State: current
- Commit: 1204c46a

## The problem

A seat took a plane that was 30 ms behind a peer for a failed one, and subscribed to that peer for 400 ms. On a busy machine every plane is 30 ms late now and then. A count of entries that came twice (`repeated_writes_total`) showed the size of it: 11% at a calm load, and 98% once the cores were full, which kept them full.

## Method

Six regions of three nodes with one thread each, direct routing, 200,000 keys, on a shared AMD EPYC. Single runs of 6 to 9 s. "Saturated" is 130,000 operations a second on three cores, so each node takes 12,000 replicated writes a second. The others are 40,000 a second on seven cores.

| | before | after |
| --- | --- | --- |
| **saturated:** operations done a second | 117,800 | 130,300 |
| entries that came twice, % | 98 | 1.2 |
| booking p50 / p99, ms | 786 / 6,950 | 43 / 108 |
| refusals | 21,760 | 0 |
| **calm:** entries that came twice, % | 11 | 0.1 |
| visible across, p99, ms | 35 | 37 |
| **a node paused for 2 s, each second:** entries that came twice, % | 28 | 6 |
| visible across, p99, ms | 43 | 41 |
| read p99 after a change of region, ms | 15 | 16 |

## What was kept

- A request says how far it wants to go (`Want.Until`), and ends there.
- A seat asks when a read waits, or when it is the one that the regional cut waits for. The cut takes two seats of three, so a late third holds up nobody. Only a silent plane brings a standing subscription, and that is dismissed when the plane is back.
- Patience follows the waits seen between a plane's messages, and how late its last message was. Silence is judged as of when the tick was due, since a node that was held up has not read its links.

## Steps, under a flood of writes on eight cores

| patience | entries that came twice, % |
| --- | --- |
| twice a running mean of the waits, which decays with each message | 38 |
| decaying with time, and no less than the plane's queue | 13 |

Messages come in clumps when a node is short of CPU, and each clump pulled the first mean down to nothing.

## Longer intervals

With 16 ms heartbeats and 48 ms streams, repair stays cheap: 0.1% came twice when calm, 2.9% with pauses and 2.5% saturated. Visibility p99 was 145 ms, and 163 ms with pauses. Saturated, it halved the messages, and booking p99 went from 108 to 713 ms.

## A wrong guess

That duplicates should be made cheap, by skipping them undecoded. At 1% there is nothing left to save.
