# Injecting partial faults

- About: stutter, slowness and silent connections, and what they still cost
- State: open
- Commit: 12123974

The benchmark could cause only clean pauses, kills and cuts. The goal is that a stuttering node, a slow machine or a silent connection raises the booking's p99 by half at most. **The first two miss it.** [A later entry](../speed/a-sick-node.md) takes up the causes below.

## How they are made

`stutter` and `slow` stop and continue the process, as a CPU quota does: still for 50 ms in every 100, or running for 1 ms in every 4. A real quota needs a cgroup of one's own, and a busy neighbour does not repeat.

`silence` borrows the node's client sockets with `pidfd_getfd`, and gives each a filter that drops every packet. A proxy would add to every healthy call, and firewall rules need root. A node needs no code for any of the three.

## Figures

Three nodes on three cores, and the generator on a fourth, which limits the peak to about 95,000 operations a second. These are single runs of 8 to 10 s, on a machine busy with other work: a healthy p99 ranged from 27 to 132 ms. Each cell is the booking's p50 and p99, in ms.

| clients | healthy | stutter | slow | silence |
| --- | --- | --- | --- | --- |
| nearest, 60,000/s | 7, 30 | 81, 240 | 54, 107 | 8, 37 |
| direct, 60,000/s | 13, 45 | 33, 334 | 56, 122 | 21, 93 |
| none on the sick node, 50,000/s | 8, 27 | 18, 68 | 42, 116 | |
| direct, six nodes, 40,000/s | 9, 55 | 8, 33 | 16, 48 | 53, 170 |

The silence of the last row was not repeated, and its p99 was already 56 to 80 ms before the fault.

## Causes

- **The Go client stays on the sick node.** A past stall excuses 20 ms of quiet and then 40 ms of an unanswered `PING`, which is longer than the stutter. It leaves a slow server only when three `PING`s in a row are 10 ms slower than the next server's. Half of a stutter's are quick, and a slow machine's take 3 to 8 ms. Comparing the mean trips of calls should catch both, and has not been tried.
- **A write waits for its third replica, or for a sync.** With the third paused throughout, so that every write synced, bookings took 23 and 75 ms. On this disk that is the least that a sick third replica can cost.

## Tried, and left out

A node timed its writes to their second and third replicas, and synced at once while the third was over twice as slow. With a slow machine, bookings went from 42 and 116 ms to 31 and 81, for half as much CPU again. With a stutter they did not gain: 24 and 66. That is within the noise of these runs, and short of the goal in any case.
