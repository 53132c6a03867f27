# What an idle node costs, from 18 to 600 nodes

- About: what an idle node costs
- State: current
- Commit: b4c20784

The design says that a node talks to about as many others in a cluster of any size. This is the cheap check of that, before any run on many machines.

`GOMAXPROCS=1 scripts/idle-cost ./waypoint 7001 3 10 30 100`: six regions, one run each, on 21 cores of a virtual machine that other work was using too. The figures are means over nodes, with the highest in brackets. Connections and messages are those of the data plane; CPU and memory include the control plane and the simulated delay.

| nodes | serving after | connections | messages/s | KB/s sent | resident MiB | CPU, % of a core |
| --- | --- | --- | --- | --- | --- | --- |
| 18 | 2.9 s | 13.7 (17) | 297 (303) | 182 | 32 | 5.7 (6.7) |
| 60 | 3.6 s | 15.5 (24) | 360 (437) | 59 | 27 | 4.7 (7.3) |
| 180 | 5.4 s | 19.1 (44) | 413 (768) | 65 | 28 | 4.9 (9.9) |

At that price 600 nodes want over 25 cores to do nothing, and on these 21 they had not all come up after three minutes. So the last size was measured with `replica.IdleBeat` raised from 24 to 120 ms, beside 60 nodes of the same build:

| nodes | serving after | connections | messages/s | KB/s sent | resident MiB | CPU, % of a core |
| --- | --- | --- | --- | --- | --- | --- |
| 60 | 3.8 s | 16.5 (24) | 112 (145) | 22 | 26 | 3.4 (5.7) |
| 600 | 28.4 s | 17.4 (114) | 142 (1,076) | 24 | 33 | 2.2 (7.3) |

A second start of those 600 took 43 s, and ran with lags of 0.6 s and nodes too starved to answer `status`. One machine of this size can count a cluster of 600, but cannot test it.

## What it showed

- **The mean is nearly flat, and the highest is not.** By design, the three aggregators of a region hear from every node in it, and the highest count of connections is the region's size plus 14 in every row.
- **Bytes follow shards, not nodes.** The 18 nodes hold 12 shards each, and the others 4.
- **CPU is not proportional to messages.** A third of the messages cost 70% as much. It also falls as the machine fills, since waking a core that is awake is cheap, so the CPU column compares badly between rows.
- **The control plane's start fed on itself.** The first guess for the failed start was the heartbeats alone, but with the slower beat only 348 of 600 nodes had a map after 26 s. In a profile of 40 random members, over half of the time went on control exchanges, much of it encoding regions' states as JSON again for each call. The figures above are from after that was mended.
- **The starter was slow too.** It asked 600 nodes one after another whether they were ready, and now asks 32 at a time.
