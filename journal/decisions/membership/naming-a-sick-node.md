# Naming a node that stands still

- About: a node that stalls, and looked healthy
- State: current
- Commit: 0b748445

## The problem

A node was stopped for 200 ms of every 220, as a CPU quota does. Its clients' reads took 172 ms at the median. Yet status said "healthy", no log warned, and the slow log was empty.

Each signal missed it for a reason of its own:

- A command is timed from when the node reads it, and these waited in the socket. The histogram had 1.9 ms for 55 reads together.
- Links and replication lag allow for silences far longer than 200 ms.
- The node counted pauses of over 75 ms, but only to refuse late writes, and told nobody.

## The options

| signal | finds | cost | taken |
| --- | --- | --- | --- |
| The node adds up how overdue it is whenever it runs. | any stall, whatever its cause | none: the comparison that found pauses now has a lower bound | yes |
| Neighbours time their pings. | stalls, and a slow network, which the node cannot see itself | two additions for each ping, twice a second | yes |
| Count the requests that each peer left unanswered. | the same, but only under forwarded traffic; in a region of three nodes there is hardly any | on the path of a hedge | no |
| Time commands from the kernel's receive timestamp. | the true wait of each command, for the slow log | a control message with every read | no |
| Read the cgroup's throttling counters. | a quota, but no swapping, stolen time or long hold of the lock | none | no |

Only the first two were built and measured. The slow log at first stayed empty for such a node. It now has an entry for each stall. Adding the stall to every command read after it would blame those that had just arrived, and `TCP_INFO` dates only a connection's latest bytes.

A stall counts from 10 ms. An idle node is due only every 24 ms, so it misses the start of each stall: it reported 85% for a true 91%.

The protocol keeps only counters that rise. Package `observe` reads them once a second, and status and the log judge the last 10 s. The alerts apply the same thresholds to the same counters: a tenth of the time standing still, or 20 ms for a round trip.

A node with a slow network finds all its peers slow. So status and the alert take the *best* trip that any peer has to a node. A peer's log cannot do that, and says that it is one opinion.

## Measured

Six nodes in two regions shared two cores, with the load generator too.

| state | standing still | mean round trips | status |
| --- | --- | --- | --- |
| idle | 0 | 0.5 to 0.7 ms | healthy |
| 5,000 operations a second | 0 | 0.9 to 2.3 ms | healthy |
| 20,000 | 0 | 0.5 to 1.3 ms | healthy |
| one node stopped 200 ms in 220 | 85% | over 20 ms within 3 s | names it within 2 s |

A slow network was tested only with made-up reports and series, not on a running cluster.
