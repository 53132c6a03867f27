# From a quarter of Valkey's speed to its equal

- About: why wake-ups were the main cost
- State: current
- Commit: 00934f22

## The problem

The first version used both of two cores at 50,000 operations a second, with nine nodes in one region and a direct client. Valkey Cluster on the same cores held 300,000 to 400,000. The kernel counted about 60,000 context switches a second, or 28 µs of CPU for each. So the cost was wake-ups, and not the protocol's arithmetic.

All figures here are single 3 to 4 s runs on an 8-core virtual machine, servers on two cores. The same binary varied up to threefold in latency from run to run, so they show steps and no more; [the figures](../../measurements/figures-on-one-machine.md) has the careful ones.

| step | booking p50 / p99 in ms at 50k | at 200k | highest goodput |
| --- | --- | --- | --- |
| first version | 39 / 84 | 110 / 215 | 250k |
| one peer asked at once; lazy journal notes; raw system calls; snapshots joined in the client; one thread | 7 / 13 | 58 / 157 | 260k |
| replies overtake; own writes read back without a wait; fewer hedges under strain | not run | 20 / 51 | 300k to 390k |
| reads answered on the spot; one-probe index of unsettled entries | not run | 14 / 32 | 395k |
| Valkey | 6 / 11 | 10 / 56, 15 / 47, 13 / 60 | 400k to 425k |

## What each step was for

- **One peer at once.** A write cost two sends and two acknowledgements, and woke two processes. The second peer now gets entries with the next report. If the first has stopped, the write commits a heartbeat late, once, and then the two swap.
- **Lazy journal notes.** Only what a seat vouches for must be written before output leaves. That a write was committed, and what other regions sent, can be learnt again.
- **Snapshots joined in the client.** One read call in five crossed groups, and so cost a forward and a reply between servers. Each group now says how far its answer would have stayed the same, and the client checks the parts against each other.
- **Overtaking.** The profile showed the request objects themselves missing the cache, which made no sense for a pool used last in, first out. The cause was a queue: about one read in 200 waited for its token, replies on a connection came in order, and with hundreds in flight nearly every batch was stuck behind one.
- **Own writes.** Most of those waits were a booking reading back its hold. The seat had the write already, and waited only because a time per region cannot say so. The token now names the log, and any entry there with a later stamp is proof.
- **One thread.** With more processes than cores, a second Go processor mostly spins and steals. With one, though, every fsync stopped the node until the runtime's monitor noticed, so the sync hands the processor over first.
- **Client pacing.** At most two writes on a connection before it hears back. At 350k, two runs each, p99 was 185 and 173 ms without, 116 and 74 with two, and 113 and 87 with one. At 100k it cost 3 to 5 ms, so it applies only when round trips take over 0.4 ms.

## What failed, and wrong guesses

- Huge pages, for the arena and the heap, showed nothing above the noise.
- A warm read was guessed at 0.3 µs and measured at 1.4 µs, against Valkey's 0.8. No function had over 5% of it.
- Lazy notes let a resumed seat treat a write that it had acknowledged as uncommitted, and a plain read missed it. The simulator found that in 6,000 schedules.
- Warming the cache for a batch first split each operation into its parts before it was submitted. On a node still waiting for its clock, a link coming up then finished such a read with every key missing. The simulator never called that path, and the fault suite on real processes caught it. A fast path that only the server uses is untested code.
- Slower heartbeats on a node whose ticks come late should have helped 36 nodes on two cores. Booking p99 was 125 and 194 ms with them, and 285 and 112 ms without, so they were dropped.
