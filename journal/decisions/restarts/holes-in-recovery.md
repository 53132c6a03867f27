# Holes in recovery

- About: stale reads after old disks, and a region's loss of power
- State: open, but its [16 restarts](../../bugs/recovery/many-restarts.md) are fixed
- Commit: f76c1c2f

A review of cd69611 told stories that random schedules do not reach, and the simulator's own oracle failed them in 20 timings of 20. A long sweep had left some open seeds too. Each was given the smallest cure that keeps the design.

## Wrong answers and needless losses

| seen as | cause | cure |
| --- | --- | --- |
| a stale read after one node came back on an old disk | It resumed on its partner's word, without taking the partner's entries. It then closed times with the third replica, which lacked them too. | It journals what each peer has committed (`Pledged`), and closes no time with the other until it holds that. |
| the same, after that cure | What it owed was only in memory, and a restart or an abandoned takeover forgot it. | It is part of the journalled identity. |
| a dependent write beside the value that its dependency had replaced | Local readers waited for a write to be on three replicas or a disk. Streams and copies gave it to other regions at two. | They stop at the same point. A write now leaves its region only once the third replica has reported it, or after a sync. |
| a refused token that read stale 15 restarts later | The lists of restarts and of uptime hold 16 items, and accepted whatever lay before them. | Uptime gives up its short gaps first, and then its oldest stretch. A token of a forgotten restart gets `LOST` once it is 10 minutes old. Not at once, since one start of a large region fills the list. |
| a shard emptied by a restart of its founder | Only the founder's memory knew that one replica had been complete. | That replica journals it as it steps down. |
| a write that had been read was gone, and nothing was hidden | Its coordinator survived, and dropped it as unacknowledged. The other two had committed and shown it before they lost power. | A complete replica commits its tail as it steps down. |
| a stale read after a region died | See below. | |

## A gap that lifted a session past the end of a history

A shard that gets a compacted backlog has a gap, in which it can show no view, so it lifted a session to the gap's end. Other shards might never get that far. If the region then died, its history ended below the session's time, and the session's later writes were dropped as dependent on lost ones. Such a read now waits for the regional cut.

Seed 700308549 at 51f4400 was this. We ran it again with only a line that printed each such lift. A plain delete took a session from 769 ms of the dying region to 1,088 ms, while the cut stood at 769. Its next write was acknowledged, and the region's history ended at 808 ms. We had suspected the atomic write, or that the write was rightly dropped. Neither was so.

## Refusals that had no end

A token of a history that no node knows got `TRYAGAIN` for ever. Age cannot decide it: the one group that can vouch for a time may be the last to start. So pings now call a roll, and the token gets `LOST` once every node of every live region has taken office and spoken.

With 12 nodes, groups that stop together still stop a moment apart. A session's last time then lies just past the end of most disks. Those groups refused it until every region had answered, and after a zone's restore they took other groups' last writes for dependents of destroyed ones. A whole disk that is not known to be old now stands for its next 0.65 s. That is no new limit, since a snapshot of a volume could already hide that long.

Smaller ones: a fill claimed an expiry time that lay in an outage; a replica resumed just before the time that named its restart; cluster time leapt before every wall clock had been heard.

## A region loses power

Its groups used to hide their values in every region. They now ask every node whether a write depends on a time that they lack, and wait for the operator only if one does.

| option | result |
| --- | --- |
| hide at once | One region's trouble empties all. |
| sync before a write leaves its region | No help: its dependents survive on other shards' disks. |
| `--sync=always` as the default | No operator is needed, but the median write took 2.6 to 3.4 ms against 0.4 (three nodes, one disk, 60,000 operations a second). |
| ask, then wait | Six loaded nodes that stopped at once came back unaided in 3 runs of 3. Stopped 20 or 50 ms apart, half of the shards waited. |

## The checks that changed

| check | at cd69611 | now |
| --- | --- | --- |
| a token of a missing history, in stories and fault tests | `TRYAGAIN` | `TRYAGAIN` or `LOST`. One story demands `LOST` in the end, and another forbids it while a group that could vouch is down. |
| a session from before a restore, at the end of a schedule | might be refused for good | an answer or `LOST` within 4 s, unless its history is over 4 s ahead of the clock |
| the last delete of a schedule | had to succeed, even before the second of convergence was over | may be sent again when it is over, unless the run's faults were such that every call must succeed |

The first form of the second gave those 4 s to every session after any disaster. It was narrowed, since the others had needed none.

## What was run, and what is open

With these cures, 300,000 new schedules and 15,000 losses of power passed. Of 13,000 restores, one showed a dependent of a write that no replica had ever got.

A token whose lost history is ahead of the clock gets `TRYAGAIN` until the clock has passed it, since the roll cannot be called for the future. That takes a restore with clocks set back, and showed in 1 of 3,934 disasters (seed 9030731 at 79e37fb).
