# Shortening CI

- About: what made CI long, and lanes for the fault suite
- State: open
- Commit: 4e121404
- Test: `TestNodeCutOff`, `TestNodeOutAtTheEndOfTheLongestLink`, `TestRelaysFail`

## The problem

`.ci/run` took about 23 minutes on 32 cores: 857 s in the fault suite, and 480 s in the rest. The aim was 15, with no change to any fault test, and with no timed test sharing cores with heavy work.

## Where the time went

Each test was timed alone, on three busy cores. So these times are longer than CI's, but they show the shape.

| part | wall time | processor time |
| --- | --- | --- |
| the fault suite's 79 serial tests | 1,060 s; the longest 58 s | 886 s, nodes included |
| `test/membership`, which is serial too | over 410 s | |
| `test/witness`, with the race detector | 104 s | 67 s |
| the simulator's stories | 161 s | 157 s |

A timed fault test uses under one core on average, and ran alone on 32. `go test` starts packages in the order given, so the slowest, in `test/`, began last. Linters, the Kubernetes test, `npm` and the simulator's three runs each waited for the one before.

## Options

| option | verdict |
| --- | --- |
| `t.Parallel` in the timed tests | No. They would share cores, and the machine's stalls already decide whether a check is conclusive. |
| two lanes of 16 cores, each in its own network namespace (chosen) | Dealt in turn, the tests came to 564 s and 496 s of the 1,060. |
| three lanes of 10 | 392 s at most, but a cluster of six nodes would get one thread a node, so the tests would cover less. |
| the fault suite beside the other packages | No. Their clusters run under the race detector, and would take the lanes' cores. |
| slow packages first; checks with no time limit together (chosen) | The same packages run together as before, only sooner. |

The fault suite's parallel tests are its heavy ones. They run after the lanes, on the whole machine, as before. That run skips the lanes' tests by name, so a test that is misjudged as parallel still runs.

Two wrong guesses: the simulator's stories were parallel already, and the command is linked only once for all packages.

## On two cores

`scripts/test` took 35 minutes on two cores of a busy machine, without Python or the tests that need root. Every package passed but the fault suite, where four tests missed time limits or were inconclusive, with no wrong answer: `TestNodeCutOff`, `TestNodeOutAtTheEndOfTheLongestLink`, `TestRelaysFail` and `TestThousandsConnectToANewProcess`. At a later commit, with the machine quieter, the first three passed once. The last failed again, with over half of its calls in a stall both times, so it probably needs more than two cores.

## Open

On 32 cores CI now takes [about 25 minutes](waiting-for-a-calm-machine.md#the-first-run). The lanes still share a disk and memory bandwidth. `scripts/test` prints the time at each stage. If CI grows again, lower `lane_cores`, or give `test/membership` lanes too.

## Tests that met on a port

`TestReleasedDirectoriesOpenWhole` once failed with "a node named us-west-3 is already running". A dev cluster keeps others off its ports while it runs, but an archive's nodes call the addresses that they had when it was made. Those lay in the range that all tests drew from, so we infer that another test's cluster had them: the archive had been moved to other ports, and every test cluster has the same names. A node that has joined no cluster yet answers to any. The check is right to count it, since a member that lost its disk looks the same.

Each test now claims a block of ports until it ends, below those of the archives. That also covers a cluster between a stop and a start. We did not reproduce the meeting.

## From 38 minutes

The timed tests had grown to 18 minutes. These savings are estimates.

| change | saves |
| --- | --- |
| One cut [in place of twelve](a-ratio-of-two-tails.md#in-virtual-time) | 2 minutes |
| One running probe for calm, where each cluster had waited 0.8 s for its own | 1.5 minutes |
| The linters and the Kubernetes test run beside the simulator, which gives way to them. | their own time |
| The known bugs are one of the packages, and `test/membership` is two. | up to their own time |
| The timed tests come first. | nothing, but the likeliest failure is known sooner |

We left the serial tests that judge no time where they were. Most make calls that may not be refused, and moving the rest would save about a minute.

We also meant to give the load, the canary and the emulator their own cores. But on a host that stole nothing, the timed tests all passed on six cores, with compilers running there too. That run left out the twelve cuts and the Node.js client. The seven that had failed most often passed twice more while real-time loops took a fifth of each core, in bursts of up to 15 ms. So sharing is not what failed them, as far as we could show, and [more awake cores](keeping-cores-awake.md) lose more to a busy host. Those loops are milder than steal, since the kernel can move a thread away from them.
