# The first version

- About: the first figures
- State: replaced by [later figures](figures-on-one-machine.md)
- Commit: 4d66028d

Tag `first-version`, commit 1232811. Later versions are measured against it.

`waypoint dev --regions 6 --nodes 6` and `waypoint bench --verify` with its defaults (2,000 operations a second for 60 s), one run each. The machine was a 32-core AMD EPYC virtual machine with a load average between 35 and 140 from other work, so the tails say more about the machine than about Waypoint.

| run | wrong answers | aborted bookings | refusals | largest token | booking cache time, p50 / p99 | server CPU |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 0 | 0 | 0 | 45 B | 22 / 83 ms | 7.1 cores |
| one node paused 2 s, another wiped | 0 | 0 | 0 | 47 B | 29 / 153 ms | 6.4 cores |

Writes were visible in their region after 17 to 18 ms at p99, and elsewhere after the one-way delay and 51 ms.

The surprise was the last column: a fifth of a core for each server, at 55 operations a second each. Nearly all of it is heartbeats, and waking threads for them.
