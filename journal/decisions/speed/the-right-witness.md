# Whom to compare a slow server with

- About: whom a slow server is compared with, in all three clients
- State: open
- Commit: 1db1a901
- Test: `TestLargeReadsHoldUpNoSmallOne`

## The problem

[Trials](a-sick-node.md) left a direct client with single seconds of 250 to 700 ms under a stutter, among others of 55. The figures were not at 70% of any peak. And only the Go client left a slow server.

## The trace

A throw-away build logged, five times a second, each server's calls and whether it was set aside. Nodes 0, 1 and 2 are one replica set, and 0 stutters. This is a bad fifth of a second:

| node | state | calls | read, mean / worst ms |
| --- | --- | --- | --- |
| 0 | outlier | 17,439 | 22 / 72 |
| 1 | outlier | 3,461 | 2.5 / 7 |
| 2 | outlier | 0 | |

The stutter had been found, and its node got the calls all the same. The witness was the first other server in the list, which for a direct client is mostly an idle one. A loaded server is slower than that, so 1 and then 2 were set aside in turn. With all three away, the route fell back on its first. Some sound server was away in 3 to 18 of about 35 samples of a healthy run. A slow machine once took the p99 to 3,064 ms; that run was not traced.

Counting the nodes' choices showed the same fault there. With all three replicas avoided, a node took the one with the shortest trips. A stuttering one has those, since it is timed only while it runs.

## The changes

1. **The witness is a server that could take the calls**: for a direct client, another replica of the group. So the last one in use has no witness, and stays. If silence takes that one too, the least slow outlier comes next.
2. **The margin grows with the witness's wait**, from 1 ms to 10, and so does the time between `PING`s. That replaces the veto of a witness with a queue, and the second comparison, which moved a nearest client's calls a share at a time. From a wait of 4.5 ms the bar is the same as that one's.
3. **A node pings a replica while that rests**, so a stutter relapses on pings and not on calls. One that has relapsed comes last when all are avoided.

A direct client's steering among replicas stays. It balances load at 1.5 times the mean, which no trial reaches, and [so fine a bar paid](hedging-only-round-silence.md#what-each-gained) for the nodes on sixty machines. One machine cannot show that dropping it is no worse. None of the three changes has been timed on sixty.

## Figures

Nine nodes, 200,000 keys, three clusters at once on 32 cores and one disk. The peak is the highest rate with a booking p99 within 100 ms. Cells are that p99 in ms, in three runs of 6 s with old and new in turn. Each run had two healthy spells, of which this gives the first.

| cores, routing, rate (peak) | | healthy | stutter | slow | silence |
| --- | --- | --- | --- | --- | --- |
| 3, direct, 380,000 (542,000) | before | 67, 58, 37 | 108, 84, 54 | 147, 56, 264 | 55, 55, 46 |
| | now | 53, 41, 35 | 84, 59, 47 | 74, 56, 51 | 88, 39, 35 |
| 7, nearest, 286,000 (408,000) | before | 57, 57, 50 | 73, 74, 68 | 86, 57, 56 | 57, 46, 47 |
| | now | 57, 45, 43 | 71, 61, 56 | 72, 58, 48 | 55, 49, 41 |
| 3, nearest, 93,000 (133,000) | before | 63, 60, 47 | 120, 105, 102 | 291, 82, 82 | 117, 49, 54 |
| | now | 66, 48, 46 | 166, 81, 83 | 232, 79, 77 | 72, 46, 43 |

The host took processors away in the first runs, and grew calmer throughout, which favours the new side a little. Five more runs of the old direct client, at 350,000 and 380,000, gave 104 to 248 under a stutter.

Each alone, on a noisier machine: with only the client changed, direct stutters gave 98 and 103 against 112 and 91, and the slow machine 137 and 147 against 803 and 123. The pings alone could not be told from that noise. All together they about halve the nodes' hedges under a stutter, on seven cores: from 5,138, 5,430 and 2,881 to 2,781, 1,629 and 1,368.

## What is left is the third replica

Three cores with nearest routing, six runs of 5 s each. Cells are the median, with the range.

| | healthy | stutter | slow |
| --- | --- | --- | --- |
| as it is | 41 (36–62) | 84 (63–142) | 73 (66–103) |
| the sick node's zone shares its reads between both other replicas | 47 (44–82) | 80 (71–90) | 69 (67–93) |
| unsafe, as a bound: a write does not wait for its third replica | 45 (36–56) | 51 (41–82) | 52 (41–112) |

Sharing gained nothing clear, and was left out. The bound shows that nearly all that remains is the wait which lets a write survive a loss of power.

The [earlier sync](a-sick-node.md#as-the-third-replica-tried-and-left-out) had been judged with the faulty client, so we tried it again, more warily. Only a third replica that was late three times in a row, within 250 ms of each other, had its heartbeat and 4 ms cut to 1 ms. Medians of six runs on another machine:

| late means over | healthy | stutter | slow | healthy at 140,000 |
| --- | --- | --- | --- | --- |
| as it is | 57 | 109 | 96 | 98 |
| a heartbeat, 4 ms and the queueing | 60 | 114 | 145 | 158 |
| half of that heartbeat and 4 ms, and twice the queueing | 109 | 184 | 183 | 180 |

It lost everywhere. It seems to feed itself: syncs take processors from the other nodes, which are then late. What is left to try is a third copy in another node's memory.

## Node.js and Python

They rested a server whose round trip was twice another's and 10 ms more, but took an unused one's for 10 ms. So a slow machine was never left.

| option | verdict |
| --- | --- |
| `PING`s from a background thread or task, as in Go | Python's client has no thread, so that it survives a fork. On paper. |
| The caller waits for a pair of `PING`s | That costs about what the slow server does. On paper. |
| **A `PING` rides ahead of a call, every 10 ms** | It needs no wait and no write of its own. The witness is timed by lending it eight calls. |

The bar is Go's. The mean of eight leaves out the longest, since the two servers are not asked at the same moments. An outlier keeps a sixteenth of its calls at most, by which it comes back. A second silence within 2 s also makes one.

About 3,000 reads in 7 s, with old and new clients side by side on one cluster, in one run:

| before → now | Node.js | Python, threads | Python, asyncio |
| --- | --- | --- | --- |
| healthy: mean read, ms | 0.39 → 0.40 | 0.36 → 0.38 | 0.36 → 0.39 |
| slow: mean read, ms | 4.0 → 1.6 | 3.9 → 0.85 | 4.4 → 0.69 |
| stutter: reads over 10 ms | 45 → 11 | 14 → 10 | 37 → 17 |

## A test whose clients parted

`TestLargeReadsHoldUpNoSmallOne` compares a small read beside 200 readers of 1 MiB with one on a second client, and allows twice as long. On four cores the Go client often failed it. A throw-away build noted each call's server. In every failure the two clients had spent much of the run on different servers, so a busy server was compared with an idle one.

| four cores | failures | ratio of the medians |
| --- | --- | --- |
| the clients know all three nodes | 5 of 20 | 0.26 to 5.25 |
| the same, with no outliers: silence still moves them | 2 of 20 | 0.60 to 3.45 |
| **both behind a balancer with one server** | 0 of 16 | 0.90 to 1.24 |
| the same, with large reads on the main connection | 2 of 2 | 276 and 340 |

The test now uses the balancer, with its load and limit as they were. What is left: a client whose own large reads saturate the cores moves from server to server, and takes that load along. Its small reads then had medians of up to 7.6 ms, against 0.6 to 1.5 where it stayed.

## Wrong guesses

- That the spikes came from a witness with a queue, which allowed no verdict. There were too many verdicts.
- That the nodes' needless hedges under a stutter were mostly relapses. Pings alone did not clearly lower them.
- That a witness's samples keep for 2 s. When the load rose everywhere, the server in use lost to the witness's calmer past. An acquittal now discards them.
