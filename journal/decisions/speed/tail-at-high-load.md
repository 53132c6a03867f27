# Looking for the tail, and for half the CPU

- About: the search for the tail
- State: open
- Commit: 0363ac47

## The problem

At 300,000 operations a second, nine nodes on three cores, booking p99 was 77 ms against Valkey's 61, and work a core at peak was 1.2 times Valkey's. The targets were half and twice. Neither was reached; [the figures](../../measurements/figures-on-one-machine.md) give the standing. This is what was found.

Trials ran three at a time on a 32-core virtual machine, 5 s each. Like runs differed by a third in latency and 5% in efficiency.

## Kept

- **40% of snapshots were read twice.** A counter in the client showed it, and the share was the same at any load, so it was no race. A new session's token carries the clock of the node that began it, and a view claimed to hold only until its own node's clock. Two nodes never agreed. A view now holds until one of its values lapses. Second readings fell to 0.0 to 0.7%.
- **A socket write carried three commands.** The client's pacing began at a round trip of 400 µs, but measured the wait for any bytes, which is short on a streaming connection. Writes now come at least 300 µs apart while four commands are unanswered.

  | gap | commands a write | operations per CPU-second at 330,000 | at 520,000 | booking p50 at 330,000 |
  | --- | --- | --- | --- | --- |
  | none | 3 | 119k, 121k | 182k, 186k | 15, 20 ms |
  | 150 µs | 21 | 127k | 189k | 19 ms |
  | 300 µs | 36 | 143k, 134k | 190k, 192k | 16, 19 ms |
  | 500 µs | 58 | 142k, 150k | 193k, 197k | 25, 22 ms |

  The p99 did not separate them. The hold ends early once the server has answered, or a lone caller would pay it on every call. With a threshold of two commands, a test showed waiting reads delaying others; with four they still can, by one gap.
- **Healthy servers were set aside** 36 to 70 times in 6 s at 480,000 a second, with about 50,000 hedges. Patience now follows the longest recent wait, up to 10 ms: 4 to 10 times at 520,000. The price is that a real failure under load is noticed after up to 20 ms.
- **Settling is spread over ticks.** It was 13% of the CPU, in bursts every 24 ms. It went in together with the change above, so its own effect is not known.
- **Links are read ahead of a crowd.** With 10,000 busy connections a peer's answer waited in the poller, and then its reader yielded to thousands of goroutines. Waking the reader alone changed little (62 to 3,302 refusals, from 2,100 to 2,800). Not yielding as well gave 0 to 340, but a later run on a busier machine had 5,139. It is not cured. Varying the 250 ms second look at each socket did nothing.

## No gain

| tried | result |
| --- | --- |
| huge pages for the slabs | 111k and 173k operations per CPU-second at 300,000 and 480,000, against 113k and 171k |
| prefetch instructions for slots, records, chains and entries | the functions that wait for memory went from 22% to 21% of the profile: the time moved into the prefetch |
| an 8 ms heartbeat | 114k and 175k |
| three shards in place of twelve | 113k and 174k |
| no garbage collection in the servers | 111k and 172k; the same p99 |
| the journal in memory | 114k and 173k; the same p99 |
| kernel time slices of 100 µs to 10 ms, and `sched_yield` after each batch | the same p99 or worse |
| keeping only 4 MB of each log during replay | a restart took 6.2 s, against 5.9 s |

So the suspects for the stalls (collection, the disk, the scheduler's slices) were all wrong guesses. The cores are over 80% busy at any rate from 300,000 up, because batches shrink to fill them, and calls queue.

## The benchmark misled us twice

- Waypoint's worst second was the sixth after the generator started, in nine runs of nine, however old the cluster was. That fits the generator's first collection, and with room for all its garbage the pattern went. Valkey had such seconds too. The ratio hardly moved: 69 to 53 ms before, 56 to 47 after.
- One stall after the preload stopped a search at 427,000 a second for Valkey, whose peak is about 600,000. That would have set the tail's rate too low. A search now ends only at a rate that has failed twice.

## What might still work

Writes take more CPU than reads. Two of three replicas index, and later settle, entries that nobody reads there. Keeping those as raw log bytes until they settle or a read arrives would save perhaps a tenth. Nothing in the profile offers a half.
