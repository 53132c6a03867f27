# CI on a machine whose host takes its cores

- About: tests on a host that takes their cores
- State: current
- Commit: e1becd2e

Three runs in six failed for one test each, while the host stole up to 30% of the CPU. One cause was [a bug in the server](../commands/one-judge-of-late-writes.md). The others were tests that assumed that a timer never fires.

| option | verdict |
| --- | --- |
| Rerun failures, or widen limits. | Rejected. Silent retries had hidden that bug. |
| Stall tests' cores on purpose, and replace those that fail. | Chosen. `scripts/stalled` puts a real-time process on each core. In a 5 s sample it took 29% of the time, in stalls of 50 to 400 ms. Signals would have clashed with tests that pause nodes. |
| Give each package cores of its own. | Chosen: four packages at once, on eight cores each. |
| Wait for a quiet host before each timed test. | Not built. |

The fault suite keeps its limits. For its healing test, a trunk now keeps its reserve of connections through the pause between two bursts.

`scripts/test` ends with each failing case, and the CPU that the host stole during it.
