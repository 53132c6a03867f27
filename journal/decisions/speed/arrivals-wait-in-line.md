# A generator that is behind makes no goroutine for an arrival

- About: why a starved generator spent up to 16 times as much on an operation
- State: current
- Test: `TestSessionsThatAreTurnedAwayNeedNoGoroutinesOfTheirOwn`

## The problem

On sixty machines, the p99 of all bookings is that of the one or two machines whose hosts take half of their cores. With a58caa59 at 4.4 million a second, one such generator fell 31 s behind, did 3,000 operations a second of its 73,000, and spent 78 µs on each against the usual 9. It did so with the bare cluster too.

We suspected the client's retries, hedges and failovers. In that generator's profile, retries had 5% and it sent no hedge. Growing stacks had 12%, the collector over 15%, mostly shrinking them again, and making workers 9%. Beside the bare cluster, 38% was page faults.

The goroutine that draws arrivals gave each to an idle worker, or to a new one. Once it was late, it made thousands in one time slice, before any could run and end. The client then turned nearly all of them away, which costs little, but each had already cost a goroutine and a stack grown several times. That was more than the machine had, so the lag never ended.

## The rule

Arrivals wait in a line, and one worker at a time is on its way to it. It calls the next as it takes its own session, and takes another if that ends at once. Nothing is eased: the same sessions arrive at the same times, the wait in line counts as latency, and `--max-sessions` counts those that wait.

In the stand-in, with four machines of one core and the bare cluster, 140,000 operations a second were offered for 10 s and the last machine lost 72% of its time. Each is one run.

| | booking p99 | aborted | turned away | the starved generator, µs an operation | its own p50 |
| --- | --- | --- | --- | --- | --- |
| a goroutine for each arrival | 25.2 s | 1,019 | 13% | 31 | 23.1 s |
| a line | 2.1 s | 0 | 19% | 7.9, as the others | 1.5 s |

A real service that starts a goroutine for each request has the same trouble, and must bound that itself. So this gain is the benchmark's and not the product's. Figures of a58caa59 that use its own generator include the collapse.

## A queue at the meter

A worker that lost its processor while it held the meter's lock made the next ones queue there, and each of those had hired another. Under the race detector on crowded cores, 4,000 sessions that ended at once then made up to 2,000 goroutines, in 29 runs of 320. A new worker now waits its turn at the meter before it takes a session. None of 320 runs then passed 400.
