# How links batch

- About: batching messages between nodes
- State: current
- Commit: ec058449

## The problem

A message between nodes costs a system call at each end and often a wake-up, far more than the work it carries. Two devices cut their number. Both were adopted on single noisy runs ([fewer-wake-ups.md](fewer-wake-ups.md)), and each might cost the tail: this checks them. The switches are in commit ffbc4e8, and the method is that of [hot-key-copies.md](../protocol/hot-key-copies.md#method). All runs have nine nodes on three cores.

In every option a write that awaits its replica holds nothing up. Entries stream without waiting for acknowledgements, and later replies overtake it.

## One peer at once, or both

A seat sends a new entry to one peer at once, and to the other with the next heartbeat. If the first has stopped, writes commit up to 4 ms late until the two swap. Sending to both (`WP_BOTH=1`) commits at the quicker of the two.

| operations a second | sent at once to | messages per 100 operations | operations per CPU-second, thousands | booking p99, ms | write p99, ms |
| --- | --- | --- | --- | --- | --- |
| 150,000 | one | 17.9 | 59.4, 59.3, 62.4 | 46.1, 21.5, 17.7 | 6.4, 2.0, 1.8 |
| | both | 24.1 | 58.3, 57.1, 59.1 | 22.5, 25.3, 18.2 | 2.5, 2.4, 1.8 |
| 150,000, one node paused 2 s and then another 1 s | one | 16.3 | 59.7, 60.3, 61.1 | 67.6, 31.6, 26.1 | 10.2, 3.8, 2.6 |
| | both | 22.3 | 57.3, 57.6, 58.0 | 36.1, 35.6, 26.0 | 5.5, 5.5, 2.9 |
| 300,000 | one | 10.0 | 112, 111, 111 | 52.7, 36.9, 43.3 | 8.8, 4.7, 6.2 |
| | both | 14.3 | 109, 109, 109 | 72.7, 35.1, 37.1 | 9.0, 4.3, 5.0 |

One peer stayed, until [a write had to reach all three or a disk](../storage/waiting-for-the-disk.md). Both cost 35 to 43% more messages and 2 to 5% more CPU, and gave no better tail with a node paused in the two quiet rounds. The few writes that meet the pause before the swap are too few for a p99.

Against the choice: in the first round at 150,000, while the host was taking the cores away, both peers halved the tail. That is what a race between two peers should do for many short stalls, but the disturbed round at 300,000 went the other way.

## Yielding before a flush

The goroutine that finds frames to send first yields, so that others with input at hand add theirs. `WP_YIELD=0` flushes at once.

| client, operations a second | yield | messages per 100 operations | operations per CPU-second, thousands | booking p99, ms |
| --- | --- | --- | --- | --- |
| direct, 150,000 | with | 17.9 | 59.4 | 46.1, 21.5, 17.7 |
| | without | 16.9 | 60.6 | 57.1, 23.2, 16.2 |
| direct, 300,000 | with | 10.0 | 111 | 52.7, 36.9, 43.3 |
| | without | 10.0 | 113 | 130, 38.7, 37.1 |
| nearest, 100,000 | with | 60.9 | 35.7 | 42.0, 47.9, 24.4 |
| | without | 71.6 | 35.1 | 80.9, 44.8, 36.4 |
| unpipelined, 70,000 | with | 32.2 | 27.5 | 164, 38.4, 46.8 |
| | without | 36.7 | 26.4 | 248, 105, 99.8 |

The yield stays. It halves the tail for unpipelined clients, saves 12 to 15% of the messages when input comes on many connections, and costs at most 2% when it comes on one.

## Wrong guesses

- That asking one peer was a large saving. It halves a write's messages, but only one operation in eleven is a write, and heartbeats go to both peers anyway.
- That the yield would matter most at the highest rate. One pipelining client's reads already arrive in batches. What counts is the number of connections.
