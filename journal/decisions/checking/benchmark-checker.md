# Checking every answer of the benchmark

- About: checking every answer under load
- State: current
- Commit: d622cefb

## The problem

The benchmark must know each session's true causal past without decoding tokens, at several hundred thousand operations a second, on 60 machines that share no memory, on cores taken from the servers. A false alarm is as bad as a miss: nobody would trust the next one.

## Options

Only the last was built. The others fell to arithmetic.

| option | why not |
| --- | --- |
| Record the history and check it afterwards | 4.4 million operations a second for 2 minutes is 500 million events. It suits the fault suite, whose runs are small. |
| A table of every write and its dependencies | Needs shared memory, or a lookup over the network for each read. |
| Each value carries its writer's whole past, as key and version | The past of a long-lived feed is every key that it ever wrote. |
| Each value carries a vector over all writers | At full load there are about 10,000 feeds, so 40 KB on a 300 B value. |
| A fixed schedule for each feed, and short chains of feeds | Chosen. |

## The design

A fare has one writer, and the order of that writer's writes is a closed formula. So a past is just "feed *f* up to step *s*", and the oldest version allowed for any fare is one division away. Feeds read from one another only in chains of four, which keeps the exact transitive past of a fare to four marks (32 B). Neighbours in a chain are in different regions, so dependencies cross regions.

Shoppers write trends, which have many writers. A shopper writes only on its first hop and never reads a trend, so its whole past fits in the value too. Bookings read trends, and nobody reads what a booking writes.

## What would have raised false alarms

- **A write that timed out.** If the feed moved on, step *s* would not be in the past of step *s* + 1. So it repeats the step, with the same past, until it is acknowledged. A late copy has a lower version than later steps and changes nothing. A booking whose write fails is aborted and reads no more.
- **Preloaded fares.** A new session may miss a fare that was loaded a moment ago in another region. A miss is wrong only once the session has seen the fare's feed, whose token joined the tokens of the loading.
- **Pipelined gets.** They are concurrent, so one answer does not bind its neighbour. Only snapshots are checked against themselves.
- **An earlier run's values.** They carry another run number and count as step 0.
- **Concurrent writers.** The checker cannot know which wins, and demands nothing of their order. It would miss a trend that went from A to B and back to A.

The tests run the workload on a fake store that is as stale as causality allows, and lets a tenth of writes time out and land up to 500 ms later. That gives no alarm. Each of five planted flaws gives the alarm that it should.

## What it costs the workload

A writer that waits for each write cannot give the hottest fare its Zipf share of writes: 26,000 a second at full load. Fares are read by Zipf 0.99 but written no more than a few times a second each, which flatters any copy of hot keys. Trends and `--hot writes` cover heavily written keys.

## Keeping the generator out of the latency

- **Timers.** An idle Go runtime sleeps in whole milliseconds. Charging that to each of 12 hops would add more than the calls themselves take on loopback. So the first 1.25 ms of lateness is free, the rest is charged, and all of it is reported.
- **Collections.** At 250,000 operations a second on Valkey, three runs each, booking p99 was 26.6 to 27.7 ms with the default collector and 17.7 to 18.4 ms with 1 GB of ballast. The p99 of generator lag fell from 3.5 to 0.35 ms. The guess that page faults in the larger heap mattered too was wrong: touching it beforehand gave 18.3, 18.3 and 37 ms.
- **Deadlines.** A context with a deadline for each call was 9% of the generator's CPU. Both clients have timeouts of their own, so it went.

`BenchmarkGenerator` runs the workload on a map in the same process. At 400,000 operations a second on 4 cores it took 4.5 µs of CPU for each, of which the map was a quarter and the checker a tenth. The client library comes on top.
