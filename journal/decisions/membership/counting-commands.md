# Counting commands

- About: cheap counters and a slow log
- State: current
- Commit: 5838cee8

**Problem.** Operators had no hit ratio, command latency or slow log. A pipelined local read costs so little that the usual ways to count it would show.

| option | verdict |
| --- | --- |
| a Prometheus histogram, observed for each command | Not built: every connection would write the same cache lines, and read the clock twice for each command. |
| timing a sample | Not built: a slow log must see every slow command. |
| counts in each connection, summed at a scrape, with one reading of the clock for each run of commands | Chosen. |

Reads that are answered under one lock share one duration. A command's time includes its waits for tokens and peers, unlike in Redis, since here those are what makes it slow. In an overload every command passes 10 ms, so the slow log reuses its buffers and escapes keys only when it is read.

`BenchmarkCounting` gives 113 ns for a read that comes alone. A node's CPU for each `WP.GET`, as the median of five runs of `redis-benchmark -c 8` against two clusters side by side, on 32 shared cores with a load average of 35 to 70:

| pipeline | without counting | with |
| --- | --- | --- |
| 1 | 40.1 µs | 40.7 µs |
| 32 | 2.39 µs | 2.41 µs |

Runs differed by over 5%, so the difference is noise. The busy machine inflates both columns, and writes were not compared.

## The wait for a token

Clients could only estimate it from round trips. Only the replica knows it, so its reply carries it to the entry server. A further element in replies would break their documented shape, and RESP3 attributes would leave out RESP2 clients. So a connection asks with `WP.WAITS`, and gets a line before just those replies that waited.

## Large local reads

A local read of over 16 KiB is handed to the tracked path, for back-pressure. It was counted before its size was looked at, and so twice. The node now declines it before counting. The key is still looked up twice, but its value is copied once.
