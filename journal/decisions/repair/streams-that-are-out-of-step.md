# Streams that are out of step

- About: what the 100,000 repairs of a healthy minute were, and the rule that ends them
- State: current
- Test: `TestStreamsThatAreOutOfStepCauseNoRepair`

## The problem

Sixty healthy machines at the peak counted 75,474 repairs in 30 s, and about 5% of replicated writes came twice. Healthy machines whose counterparts were starved had two to three times as many as the rest.

Repairs are now counted by their cause. On nine modelled machines in three regions, one of which lost 40 or 70% of its core, **every one** was for a read that waited.

A busy machine sends its streams every 36 to 72 ms, and a group's three leave at different moments. So when a session changed region and its read waited, some peer was nearly always ahead. The replica had that peer send what was already on its way. It also referred the read to the peer, which alone would have done.

## The rule

A replica asks a peer only if that is ahead by more than the stream's patience, which is twice the usual wait between its messages. The regional cut already went by that test.

Spells of lateness within 2 s of each other now also count as one. A starved counterpart was late in fits, with pauses of over 500 ms, and so never stood by.

## Figures

Each is one run of 10 s, with 70% of one core stolen.

| operations a second | repairs: before | after | writes that came twice: before | after | booking p50 / p99, ms: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 10,000 | 149 | 0 | 211 | 0 | 84 / 692 | 81 / 676 |
| 120,000 | 548 | 15 | 11,994 | 1,766 | 289 / 2,064 | 274 / 2,130 |

The 15 were peers taking over from the starved machine's streams. The second change came after those runs. These are entries that came twice to any replica in the simulator, of 171,000 in 8 s, with one starved machine and three seeds.

| its waits; queues near, far (ms) | before | the first change | both |
| --- | --- | --- | --- |
| 30; 10, 130 | 15,923 to 21,410 | 0 to 3,263 | 0 to 419 |
| 60; 20, 50 | 8,387 to 9,021 | 1,452 to 3,212 | 1,418 to 2,449 |
| 100; 20, 50 | 5,496 to 9,277 | 2,130 to 5,039 | 541 to 1,347 |
| 150; 20, 20 | 0 to 1,862 | 0 to 2,583 | 0 to 258 |

## Options

| option | verdict |
| --- | --- |
| Never ask while the direct stream delivers. | Rejected on paper. A replica that trails the regional cut has every read referred, which costs far more than a write that comes twice. |
| Ask only for reads that could not be referred. | Not built. Writes and decisions wait in the same way, and cannot be referred. |
| Send all streams at the same moments. | They are, among machines with rounds of one length. Their queues still differ. |

## What is left

While a peer takes over from a late stream, both send for about a second. A stream cannot be told from a dead one until it delivers, and one that stands by needs a round trip to resume.
