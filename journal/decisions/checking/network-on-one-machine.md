# Distant regions and silent cuts on one machine

- About: distant regions without privileges
- State: current
- Commit: 340f1ffa

`waypoint dev` must put 25 to 225 ms between regions, and cut links silently, without privileges, for up to 600 processes. Every test and local benchmark sees the cluster through this, so a wrong model gives wrong conclusions everywhere.

## Options

| Option | Why not, or why |
| --- | --- |
| `tc netem` and nftables | The truest, but it needs root and Linux. The fault suite uses it for packet loss. |
| A proxy process | Every byte is copied twice more, in one process that becomes the bottleneck. It also hides a dead peer behind a live socket. Not built. |
| A queue in the sender | Pausing or killing a node would freeze or destroy bytes that a real network has already taken. Not built. |
| A queue in the receiver, timed on arrival | After a pause, old bytes would be delayed a second time. Not built. |
| **The sender stamps the time, and the receiver's `Read` waits** | Chosen. The kernel's socket buffers are the link, so there is no queue or goroutine, and a cut fills them as a real one does. |

Cuts and clock offsets are in a file that every node maps. A message to each node would miss a paused one, and `fault` could not say when the cut was in force.

A delivery is late by 0.9 ms at the median and 1.1 ms at p99 (`go test -bench Lateness ./internal/dev/wan`). That is Go's timer, which rounds up to a millisecond. It is not corrected for, so that nothing ever arrives early.

## What it cost, and a wrong guess

An idle node of a 6x6 cluster used about 8% of a core (`scripts/idle-cost`, on a 32-core virtual machine busy with other work). A profile was mostly scheduler: 2,000 context switches a second for 360 messages, with 29% in the runtime's monitor thread. The guess was that the wrapper caused most of that, since it hid the socket from the server's direct writes, and woke once for a chunk's arrival and again when it was due.

| Step, one run each | % of a core |
| --- | --- |
| Plain wrapper | 7.9 |
| No readiness events on delayed sockets (`SO_RCVLOWAT`), and raw system calls | 7.5 |
| Also direct writes, without a goroutine for each flush | 7.1 |
| Also `GOMAXPROCS=1` | 4.8 |

So mending the wrapper saved only a tenth. The rest is mostly the price of waking for each message, and Go waking a second thread to look for work each time. A node therefore gets no more threads than it has cores to itself; [the host's own measurements](../speed/host-and-connections.md) agree.

On two cores shared with other work, 6x6 ran the default benchmark four times with no refusal or aborted booking. The nodes took 1.6 to 1.9 cores, and booking p99 ranged from 150 to 1,650 ms, too noisy to rank one thread against two. It runs there, but its latencies mean nothing.

## Ports

Finding a free port by listening and closing is a race when two clusters start at once, and a killed node's port is free for the taking. The supervisor holds the UDP port of the same number instead. That needs no lock file, works across users, and ends with the process however it dies.
