# Wrong wall clocks, and suspended machines

- About: wrong clocks and suspended machines
- State: replaced in part by [waiting-for-witnesses](../restarts/waiting-for-witnesses.md)
- Commit: b522b775

## The problems

Cluster time cannot go back, so a node that is behind adopts its neighbour's. That let the worst clock win.

- A region that restarted agreed on the median of its own wall clocks after 300 ms, before a far link was up. With two of them 8 hours fast, every region leapt 8 hours, and all TTLs ended.
- Another region still counted it as in touch for 2 s, and so answered its good tokens with `BADTOKEN`.
- Monotonic clocks stand still in a suspension. After all machines slept for an hour, cluster time stayed an hour behind, and each restarted node adopted that.

## Starting

Being early is cured on meeting, and being late never is. So a start errs early, in three steps.

1. It waits 3 s for a word from every other region. A running one gives it the time. That is longer than a region counts as in touch, which also ends the false `BADTOKEN`: a region heard in the last 2 s has not begun a time of its own.
2. Each node journals how far its wall clock is from cluster time, and allows for that. If the clock has been put right meanwhile, the corrected time lies before the journal's last, and the plain one counts.
3. If it is still cut off, it takes the earliest of its clocks that the journals do not refute, rather than the median. Those include each machine's boot clock, which cannot be set: a node journals the boot's ID and that clock's offset, and so measures how long it was down. One machine that stayed up, or one wall clock that is right, keeps the region's time.

The price is 3 s more for a start while another region is down.

The first version had only wall clocks, and counted its waits from each node's own start. When the second of two wrong nodes started 5 s after the first, they agreed at once, before the right one was up, and the other region moved 8 hours in 4 runs of 4. A cut-off node now also waits 1.5 s for the third from when it hears the second.

The boot clock counts sleep, so that a laptop's stopped cluster does not start a night early. The node's own monotonic clock does not, so an offset journalled after a sleep is too late by as much. Taking the earliest clock makes that harmless while the wall clock is right.

## When the two meet

One case is left: the machines of a region reboot or lose their disks, and it starts cut off with every wall clock that it has by then set forward. Nothing in it can tell that from a long outage. At cd69611 it served, the others followed it when they met, and their TTLs ended early. Now it [waits](#waiting-to-be-told-the-time), and the rest of this section is about an operator who vouches for wrong clocks.

**No system can keep all their TTLs.** Take two histories: the region was down for 8 hours and its clocks are right, or for a minute and they are 8 hours fast. Its disks, clocks and messages are the same in both. It must serve while cut off, and in the first history a key with an hour to live must be a miss. So it is a miss in the second too. After healing, that session may not see the key return, and all replicas must agree. So the key ends early in the running regions. A miss is the safe side.

That proves it only for the keys that the region was asked about. Ending all of them, and moving `TIME`, follows from versions being the times of `ID`s. We found nothing better that keeps the other promises.

| option | why not |
| --- | --- |
| Take the region's time back | Its writes have versions in the future, and acknowledged tokens name them. |
| Keep both times | Whoever reads one of its writes takes on its time, and must write above it. |
| Refuse its writes until the others' clocks get there | Replicas differ, and its sessions are refused, for 8 hours. |
| Let it stamp from its journal's last time, and use its clocks only for IDs and TTLs | A version comes from an `ID`. Shifting it in one region makes a retry in another a later write, also with right clocks. |
| After a reboot, trust no clock until another region is heard | No region could move another. But with right clocks, which is the usual case, it would show expired values and refuse right `ID`s for as long as it was cut off. |
| The same, but leap to the wall clocks once a client's `ID` agrees with them | Clients that ask `TIME` are no witnesses, so with right clocks their TTLs would end early on healing. Clients that share the wrong clock would still move it. |
| Let stamps leap everywhere, and keep a second time for IDs and TTLs | A late copy of a write undoes a later one; see below. |

Journals may also be all that is right: a region rebuilt on slow clocks must follow one that restarts later. So "the older time wins" is no rule either.

### A second time for IDs and TTLs

We guessed that this was only laborious: stamps leap with the fast region, and the running ones add the leap to each `ID` and deadline. We tried the part for `ID`s in the simulator, and it breaks promise 2.

Region A has met the fast region B, and C is cut off from both. A and C tell the same `TIME`, so both take the same `ID`. A session writes twice in C. A late copy of its first write reaches A, which adds 8 hours, and so it beats the second everywhere. That gave a stale read in 3 timings of 3 (`ALateCopyUndoesNothingWhileRegionsDisagreeOnTheTime`). Today A refuses the copy, because its `TIME` has moved. Two nodes of one region that leap a moment apart are in the same position.

So every node that takes an `ID` must make the same version of it, and C cannot know of the leap. A has four choices.

| A's choice | price |
| --- | --- |
| add the leap | the stale read above |
| add nothing | A write with the token `new` loses, for 8 hours, to older writes from B or from any session that has read one. That includes a delete which invalidates a row. |
| add it from an `ID` time that all regions have agreed on | This is an atomic commit. Until C is back, A pays the price above or keeps B cut off. A partition during the commit stops writes in a healthy region. |
| move `TIME`, as now | TTLs end early, which shows as misses |

The third is the only sound way that we know to keep `TIME` still. It is not built, and would need two more things.

- B trusts its clocks, so within 2 s it had freed a value with an hour to live, which A still held. A tombstone beats a value of equal version, so the two would differ until the deadline. B would have to keep expired values while it is unsure, and a key that it had shown as expired would come back.
- Deadlines that B set are 8 hours late in the others' time, and must be told from theirs. A version does not say which is which, since a fill's is old. Records would need to name their time base.

## Waiting to be told the time

The argument above assumed that the region must serve while it is cut off. But then one region's wrong clocks end the TTLs of all, and a region that has lost power waits for the others anyway.

| option | verdict |
| --- | --- |
| serve, and have the others shun it when they meet | Its times cannot go back, so it could only be retired. |
| start alone if the outage seems short | Any limit moves TTLs by that much. |
| start if most regions' wall clocks agree | Two rebooted regions would still move a third that ran on. |
| start alone only if a boot clock has measured the outage | Chosen. |

A node that has no such measure takes the time from any node that has one, or founds it once it hears every region. Until then it is not ready, and `waypoint status` says why. A region that is founded with no journal is exempt.

The price: if every reachable machine has rebooted while some region is out of reach, nothing serves until that region answers, or an operator restarts one node with `--trust-clock`. The same goes for journals of 4eca8de, which name no boot.

The story with two rebooted regions still failed at first. They took the right time on healing, and at once leapt to their own wall clocks, since the 10 s in which a silent region keeps its say had run out while they waited. Those now count from when a clock is agreed.

## Catching up

To a process, a suspension is a step of the wall clock that the monotonic clock lacks. A paused virtual machine's boot clock lacks it too, so only agreement tells it from a wrong step. Pings now carry each node's wall clock and the earliest around it. Cluster time leaps once every one of them leads it by 200 ms, in every region. A node or a minority of regions that is silent keeps its say for 10 s.

A median would also get past one slow clock, but would let two wrong clocks of three end every TTL.

The first version also counted the clocks of nodes that are heard only when a link comes up. Their old readings held back the leap for 10 s.

For 3 s after its own wall clock has leapt, a node gives `TRYAGAIN` and not `BADTOKEN` to a token from about that time, since it may be the one that slept.

Nodes do not leap together. One schedule in 30,000 had an entry server that had leapt forward a read to a replica that had not, which showed an expired value. A read is now judged by the later of their clocks.

## The rules

- A region that starts takes the time of any other that answers within 3 s. If it is cut off, it trusts the earliest of its own clocks, provided that one is the boot clock of a machine that stayed up. Otherwise it [waits](#waiting-to-be-told-the-time).
- Once every wall clock in every region is 200 ms ahead, as after a suspension, cluster time leaps to them.
- A token's times are only claims. No replica closes or stamps one that is more than a heartbeat ahead, and a write is held until its node can bear them out (`node/admission.go`).
