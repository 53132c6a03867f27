# A slow link gets a detour

- About: how replicas find that a third region has their writes sooner, and why two of three streams make way
- State: current
- Test: `TestASlowLinkGetsADetour`

## The problem

Three regions of three nodes ran 20,000 operations a second. A policer then held the link between two of them to 500 kB a second each way, which is about 60% of their three streams. Replication lag grew to 4.7 s, the booking's p99 from 101 ms to 4,915, and 12 of 862 bookings were aborted. A detour was asked for only while a stream was silent, and was dismissed with its next message.

## The rule

[One source at a time](late-is-not-lost.md#replicas) already replaced a late stream by a local peer. A counterpart in a third region now competes by the same test: it has the writes about 130 ms before the direct stream offers them. Its report has travelled the second leg, so that compares the two whole ways.

- **It must lead the local peers by as much,** and is left once one of them is level.
- **Two of the three streams stand by after 125 ms, and the third after 750.** A link that is too slow for three copies often has room for one, and is then still the shortest way. The other two replicas take the writes from that one.
- **A stream's probation grows fourfold** whenever it is soon late again, from 2 s to 128. A spared link is empty, so its offers prove nothing, and only a trial does. One that fails its trial stands by after 125 ms.
- **A detour that does no better is not tried again** for as long. The receiver is then the limit.
- **A region whose reports come by the slow link holds no writer back,** like one that is cut off.

## Figures

Each is one run of 10 s on five cores, while other work shared the computer.

| | control's p99, ms | p99, ms | lag, ms | refusals | aborted |
| --- | --- | --- | --- | --- | --- |
| before | 101 | 4,915 | 4,672 | 236 | 12 |
| without the last rule | 50 | 1,819 | 129 | 542 | 0 |
| **with it** | 46; 201 | 80; 79 | 271; 205 | 1; 0 | 0; 0 |

On seven quiet cores, with the final rules, six runs gave 1.0, 1.0, 1.9, 1.0, 1.8 and 0.9 times the control's p99. Lag was 77 to 242 ms, one run had 3 refusals, and none aborted a booking. So the aim of 1.5 was met in four of the six.

In the simulator, a link with room for 55% of the streams shows writes within 70 ms of its own delay at 97 to 99% of all looks. One with room for 25% does so within 70 ms of the detour's. About 5% of the entries come twice, in the trials.

## Options

| option | verdict |
| --- | --- |
| The sender detours when its trunk has a queue. | Not built. It would have to know who can reach the receiver, and a queue does not say whether the link or the receiver is slow. |
| All three streams detour together. | Rejected on paper. Every write would take the long way though the short one stood empty. |
| Measure the spared link with padding. | Not built. A trial costs one spell of lag of about 250 ms, and those thin out quickly. |

## Wrong guesses

That whichever neighbour has come furthest is the best source. On sixty busy machines every report is up to 100 ms old, so a replica that a peer fed kept turning to a nearby third region and back. Repairs rose from 75,000 to 411,000 in 30 s, and 7% of the writes came twice. Nine modelled machines had not shown it, since all their regions are equally far apart. `TestAStarvedMachineCausesNoDetour` does.

That prompt writes were all that bookings needed. In the second row the writes did come promptly. But each region's report of its pace still crawled over the slow link, so the other took it for a laggard, and held its own writers for up to 2 s.

## What is left

- With two regions there is no third to show that a link is slow. All three streams then go on, and writers are held to their pace.
- Calls to a home or a scope in the other region take no detour.
