# Hops that roam to a starved generator wait in line

- About: whose fault the aborts with `--roam` were
- State: current
- Test: `TestGuestsThatEndAtOnceNeedNoGoroutinesOfTheirOwn`

## The problem

With `--roam` on sixty machines, 34,000 to 64,000 bookings were aborted, all on starved machines whose generators fell 10 to 25 s behind. Each hop goes to a neighbour that is drawn at random, and only a session's first call can be turned away. So a starved machine must do most of its share, whatever it can.

Both the generator and the client made that dearer than it need be.

- **The generator** made a goroutine, a session and several buffers for each hop, and encoded it with gob. Growing stacks took 7% of its time, and gob 9%. A handoff is now packed by hand, and waits as bytes in the [same line as arrivals](arrivals-wait-in-line.md). None is shed, and its wait counts in the booking's time.
- **The client** stayed with the starved machine's nodes, which took the processor that the generator needed. It now [leaves them](../clients/leaving-a-starved-machine.md).

## Figures

The stand-in had four machines of one core, and the last lost 60% of its time. Each cell is one run of 15 s.

| | 70,000 a second: done; p99, s | 100,000: done; aborted; p99, s |
| --- | --- | --- |
| before | 60,000; 4.8 | 66,000; 1,195; 26 |
| guests in line | 65,000; 2.6 | 66,000; 871; 22 |
| and clients that leave | | 95,000; none; 1.8 |

On sixty machines, one run of both had no abort in five regions. It does not count, since a generator of the sixth was started late.

## Where it breaks next

At 80%, that generator gets a twentieth of a core, and is sent about four times what it can do. Workers that end take the next session in line, so their number only ever rose, and calls timed out in Go's own run queue. Every 64th new worker now yields first, until a turn takes under 250 ms. In single runs of 10 s that took its rate from 3,300 to 5,300 a second, and aborts from 3,455 to 308. Bookings still take 20 s.

A lower limit would hide the queue from the client's gate, which then would turn nobody away.

A real balancer would send that machine fewer hops. We did not model one, since it would make the workload easier.
