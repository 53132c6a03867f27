# Checks of 4c0be370

- About: the last checks of the fixes, and timed tests beside a busy disk
- State: open
- Commit: acc0f39b
- Test: `TestNodeCutOff`, `TestBlockedDisk`, `TestFullDisk`

These ran on the last code of the fixes after 2ca5181a, or on the commit that is named. [The sweeps of the simulator](../bugs/recovery/seeds-at-the-end-of-the-fixes.md) and [the timings](what-the-fixes-of-decisions-cost.md#at-a5011460) have entries of their own.

| check | result |
| --- | --- |
| An independent model's record of clients under faults, mostly at a5011460 | 14 runs, about 630,000 answers and over 500 faults. It found [a lost change of TTL](../bugs/recovery/three-seeds-and-a-dropped-ttl.md#a-change-of-ttl-that-a-loss-drops) and [a lost hold](../bugs/recovery/a-hold-that-a-restore-gave-up.md), both after restores, and met two known issues. Time limits, relays and loss of power were not judged. |
| Upgrades of loaded clusters from all five releases | Every answer was as before, also after restarts, rebuilds and a restore. |
| The 88 scripts that showed bugs at 2ca5181a, at 3ada8fd6 | 86 pass. An expired key still comes back, and an upgraded cluster's export still needs every node. |
| The 134 scripts of older bugs | All pass. |
| The README's commands, in a fresh clone | The demo and the two calls by hand work. |
| The fault tests that `-long` adds or lengthens, but for the soak, on virtual machines of eight cores | 14 pass and 4 fail, all four as the known issues say. Both `LongBacklogs` tests had late reads, and one a refused `DEL`. The large crowd took 147 ms, and the firewall that resets 1.07 s. |

## Timed tests beside a busy disk

Six timed tests failed in a run of CI that shared its machine with builds and other clusters: `TestNodeCutOff`, `TestBlockedDisk`, `TestFullDisk`, `TestNodeOrZoneOut`, `TestLongLinkHealsWithANodeDown` and `TestNodeOutAtTheEndOfTheLongestLink`. All six take a replica out. The four whose logs we read had reads refused.

We first suspected the latest fixes. But two of the tests, run twice each, failed at 2ca5181a as well. One sync of the disk in a hundred then took over 130 ms. With their journals in memory those two passed, and on the quiet machine all six did. So a group of two waits for its disks, and a slow disk then gets reads refused. The known issues have that. The tests are unchanged, and they need a quiet disk as well as quiet cores.
