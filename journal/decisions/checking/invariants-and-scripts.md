# Invariants, and scripts that show messages

- About: what test builds assert, and transcripts free of timing
- State: current
- Commit: 0b748445

The simulator judged only what clients were told. A broken rule inside a replica showed much later, or not at all, and no test showed a newcomer what a write sends.

## Invariants

The build tag `invariants` turns on six assertions in `replica/invariants.go`. Without it they compile to nothing. The fault suite runs without, since it times what is released.

One more looked the most natural: when a write is acknowledged, some peer's reported position covers it. It was wrong in both places where it was tried.

- At the commit, it failed 24 of 1,500 schedules. A replica that stands aside for a refounding commits its own log, and then drops the replies.
- At the reply, it failed 13 of about 4,200. In the three that were traced, a replica was changing hands. Fencing the old holder resets its position, while the reply still waits for a sync.

The replica does not keep the fact that this would assert. The simulator checks it on the machines' journals instead.

The tests that damage frames and journals break invariants too: a forged watermark is above later writes. They check that a released node does not crash on lies, so they run in a build without the tag.

## Scripts

A transcript of every message, as etcd's Raft tests have, would change with every heartbeat. These scripts show only the messages that move their own keys, without times or repeats, sorted within each stage of a call. Each is played under several timings against one expected text.

Two things still varied, and were taken out:

| shown at first | timings that differed |
| --- | --- |
| which replicas ask each other for another region's write | 92 and 94 of 100, in two scripts |
| the messages of a hedged write, which can reach all three replicas | 1 of 40 |

All fifteen scripts then gave the same text under 100 timings.
