# A late healing through a short queue

- About: convergence in 1.15 s, now and then
- State: fixed by one flight, and copies of what TCP has not delivered
- Commit: 6df116be
- Test: `TestLongLinkHealsThroughAShortQueue`

**Found by** CI. A gentler first flight did not end it. [One flight with copies of its losses](#one-flight-and-copies-of-its-losses) leaves time for the drops.

**How it showed.** `TestLongLinkHealsThroughAShortQueue` converged in 1.15 s, where 1 s is promised. In four more runs, a25704ee took 0.70 to 0.73 s. Beside those, 4618ea25 took 0.73, 0.75, 1.00 and 1.16 s, so the fixes in between did not cause it.

**The cause** was not traced at first. We first blamed a busy host, but that was nearly quiet for those runs. Both misses are about 430 ms over the usual time, which would fit one TCP retransmission timeout after the queue drops a connection's last packets.

## A gentler first flight

Two later misses took 1.18 and 1.36 s, and the queue dropped 309 and 163 packets. Three trunks together opened their lanes at three quarters of the link's speed, and each made up for 4 ms after a pause. These runs were side by side, on eight cores each.

| a trunk's share of the link | pause made up for | runs | runs with drops | seconds |
| --- | --- | --- | --- | --- |
| a quarter | 4 ms | 15 | 3 | 0.70 to 0.80, or 0.93 to 0.99 with drops |
| a quarter | 2 ms | 6 | 0 | 0.71 to 0.78 |
| a fifth | 4 ms | 6 | 0 | 0.70 to 0.79 |
| **a fifth** | **2 ms** | 9 | 0 | 0.71 to 0.81 |

The six other tests of long links passed twice each with the last row. The old pace missed the second in none of these runs, so the gain is inferred from the drops. The test is unchanged.

## The cause

CI failed again, and so did 3 of 8 runs on six cores: 1.18, 1.18 and 1.27 s, with 309, 347 and 28 packets dropped. The other five dropped none. So we logged when each chunk left and arrived, and on which lane.

- **The drops begin in the emulator.** It dates a packet when it reads it, so after a pause of its readers, all that was sent meanwhile meets the queue at once. Three trunks offer 75 MB a second, and 14 ms of that fill it. No pace of ours prevents that. Other traffic does the same to a real queue, so the test is unchanged.
- **A full queue takes a lane's whole flight.** TCP then waits two round trips to probe, and resends after a third. That arrives at about 1.1 s.
- **The second copies came too late.** They went latest first, on the guess that TCP has time for the early chunks. The lost ones were copied 700 ms after the healing, onto lanes whose windows were full.

## One flight, and copies of its losses

To force drops, a scratch copy of the emulator paused its readers or writers for 40 to 70 ms. These are single runs on six cores, of which the host stole 1 to about 35%. So differences under 0.1 s mean little.

| design | packets dropped | seconds |
| --- | --- | --- |
| Two flights. Late chunks are copied first, and a third of the lanes is kept for copies. | 1,230, 691, 2,324 | 1.39, 1.14, 1.01 |
| One flight on 244 lanes. A flight is late only if others have outrun it, or it is long overdue. | 2,042, 291 | 1.32, 1.15 |
| **Also, a chunk has arrived only with its whole TLS record, and a lane with a hole is left to the copies.** | 2,320, 854 | 0.94, 0.83 |

The first row failed since no lane that has carried a flight is clean: it has our acknowledgements on their way, and the same burst drops those. A pause also made every flight look late, and the needless copies took the room. That code was not committed.

The second row repeated [an old mistake](../../decisions/repair/slack-after-healing.md#wrong-guesses). TCP had delivered a chunk, but the peer could not read it without the rest of its record. In the last row's second run, one local read was refused while the backlog was applied.

Then old and new ran alternately, with the readers paused for 40 ms:

| pause, ms after healing | old: dropped | seconds | new: dropped | seconds |
| --- | --- | --- | --- | --- |
| 250 | 1,305 | 1.40 | 2,380 | 0.97 |
| 260 | 901 | 1.14 | 934 | 0.87 |
| 270 | 1,263 | 1.08 | 3,175 | 0.95 |
| 280 | 1,223 | 1.24 | 1,903 | 0.84 |
| 290 | 401 | 1.13 | 716 | 1.05 |
| 300 | 393 | 1.04 | 301 | 0.81 |

In the new code's miss, the trunks had delivered everything by 0.80 s. The rest passed within the regions, with about a fifth of the processors stolen.

## What it costs

- A node with 1,024 open files keeps 352 lanes, where it kept 256, and takes 96 fewer clients.
- Without drops, all has arrived by about 0.50 s, where it was 0.66. But on six cores convergence is no sooner, at 0.71 to 0.80 s. We take the processors for the limit.
- A cut straight after a healing may find only 100 fresh lanes. Three such healings took 0.85, 0.94 and 1.08 s, and two of the old code 0.70 and 0.74 s. In the runs that were paired, the new code met twice the steal, so the cost is not known.

## Dating packets by TCP's timestamps

In 8d63aa22 the emulator dropped a packet only if the queue was also full by the times at which the hosts had sent. A model that had not written it compared both emulators with an exact queue, on random traffic with pauses of up to 40 ms.

| a packet is dated by | real overflows missed, of 88 | false overflows |
| --- | --- | --- |
| **its reading** | 1 | 190 |
| its sending too, once the queue seems full | 13 | 43 |
| its sending too, after any pause | 0 | 79 |

The second is less strict. The third had 51 false overflows under pauses of up to 5 ms, where the first had 10. So the emulator is as it was.

We also looked for processor time to save in a healing, and found it spread thinly. Page faults took 17%, settling 13%, writing to sockets 12%, and asking TCP for its progress 5%.
