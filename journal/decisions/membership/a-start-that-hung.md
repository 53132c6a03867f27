# A start that hung for a minute

- About: a cluster that did not start for a minute
- State: current
- Commit: 31a0b3ff

## The problem

One run of the fault suite failed because a dev cluster of twelve nodes did not serve within 60 s. The error named a log that had been deleted with the test. It now quotes the log, and says what the node lacked.

## The search

| trial | result |
| --- | --- |
| 309 starts of such a cluster, one thread a node | none hung |
| about 600 with two threads, on overloaded cores | One node spent 21 s opening an empty journal, as it swept 30,000 leftover files of other journals. That was mended, but a test run leaves too few for it to be the cause. |
| 1,535 with nodes paused at random | One hung. A node's log was empty, so it had stopped before any of Waypoint's protocols began. |
| about 28,000 starts of one node alone, with a dump of any that hung | One did, in `stopping the world`, while a second thread was blocked reading standard input. |

Reading the council, the links and the founding of groups for a livelock had found nothing, and took longest.

## The cause

A dev node reads its standard input, to end when its supervisor does. The read began just before the first collection. In Go 1.26.8, stopping the world looks once for threads in system calls, and can miss one that is just entering or that the monitor thread is inspecting. The monitor then sleeps until the next timer, or for 60 s if there is none, and a process that has just started has none.

That is from reading the runtime, and it fits the dump and the 60 s. Three small programs that raced a read against a stop did not hang, so the exact interleaving is not shown. It needs two threads, which a dev node gets only on a machine with two cores for each.

## The fix

Standard input is made non-blocking, so the read waits in the poller and holds no thread. The first form of that ended every dev node that restarted in place: the new image found its input non-blocking, gave it to the poller itself, and the second registration failed. The membership tests caught it, and the read now has a descriptor of its own. A timer that keeps the monitor awake would only have shortened the stall. `waypoint serve` reads no standard input, and a running node always has a timer due within 24 ms.
