# Calls in vain give way

- About: sound calls beside a flood of refusals
- State: current
- Commit: cb2d0d9c
- Test: `TestCallsThatWaitInVainDelayNoOthers`

## The problem

`TestCallsThatWaitInVainDelayNoOthers` sends a node 160,000 calls a second that a cut or a dead group dooms, and times a sound `GET` beside them. It failed twice in CI on a busy host.

[Refusing at once](refusing-at-once.md) had kept those calls from waiting, but each still cost the node 5 to 6 µs, or most of a core in all. Once the host took a part of that core, every step of the sound read queued behind 500 connections.

We guessed at a regression from the gateway's rewrite. But release 6069996 fails in the same way on such a host.

## How it was measured

Six nodes with two threads each, and the test, shared eight cores of a virtual machine, [kept awake](../checking/waiting-for-a-calm-machine.md). Its host stole 19 to 41% of their time, and that varied from run to run. So CPU times are the steadier figures, and latencies show only large steps.

## The limit

The calls come in 5,000 batches a second. Reading one and writing its replies took the kernel 25 to 40 µs, up to a third of it to wake the client. So no node could spend under about 0.3 s of CPU on a phase of 2 s. Parsing the commands adds 0.02 s.

## Options

Each row adds to the one above. The ranges are over the phases of two to four runs.

| change | node's CPU in a phase, s | sound read's median, ms | phases with a read refused or over 100 ms |
| --- | --- | --- | --- |
| none | 1.5 to 2.0 | 1.2 to 69 | 5 of 12 |
| A line that gives way. A run of like refusals is worded and counted once. | 1.4 to 2.0 | 0.5 to 17 | 3 of 10 |
| A screen. Lone reads pass the admission queue. Ticks look less often. | 0.8 to 1.6 | 0.4 to 6.5 | 1 of 16 |

- **The line.** Once a node has refused a batch, a batch from a connection that gets no answers waits its turn, and Go's poller runs between turns. The line moves for as long as it last gave way, up to 4 ms, or a node in [rounds](rounds.md) would let through one batch a round.
- **Wording once** took making the replies from 8 to 12% of the profile to 2%.
- **The screen.** At each tick the gateway publishes which groups are out, and how far the writes of each silent region have come. A batch in the line is checked against that with no lock, on a request that stays in the processor's cache. It lapses before each trial of a dead group. It made most of the saving in CPU. Clusters with scopes have none, since another region may answer.
- **Passing the queue.** After a pause, 1,024 writes fill the node before any is known to be in vain, and the admission queue stands still. Up to 32 lone reads in 20 ms now pass it. With no bound, thousands of unpipelined clients would keep every batch out. This was not measured by itself.
- **Looking less often.** Each tick looked at the 3,000 writes that wait for a paused group. Looking every 16 ms took that from about 160 to 70 ms of a phase.

## Not kept

- **Remembering a connection's last refusal** would be cheaper still. It helps only if the commands are the same, as they are in the test, so it was not built.
- **Taking at most 1,024 calls from the lobby in one step.** A node in rounds can gather thousands of first calls there before a paused group is known to be out. The slowest of the first twenty reads took 21, 137 and 31 ms with that bound, and 36, 43 and 10 ms without.

## What is left

The node is still three to five times above the limit. On three cores, with the node in rounds, the median after a pause was 1 to 14 ms, and reads took up to 106 ms. The simulator does not use the screen, which can only refuse; tests of the gateway and the server cover it.
