# Writes that cannot be shown yet wait on disk

- About: writes that wait on disk
- State: current
- Commit: 628c8afe

## The problem

A replica cannot refuse a write that another region has acknowledged, and cannot settle it until the regional cut has passed it. At 4eca8de such writes waited on the Go heap, at twice their size. Three faults came from that.

| what was done | at 4eca8de |
| --- | --- |
| one of six regions cut off, 100 keys overwritten | `OOM` after 10 s, at 7% of the limit: room was set aside for what five absent regions might write |
| two replicas of one group down | the cut stood still, nothing settled, and in 30 s every region refused every write |
| data at 52%, every key overwritten during a cut, then healed | up to 183% of the limit, since each key was held twice |

The third cannot be avoided by settling early. Sessions that stay in their region read at the cut. One that was lifted past it would wait at the shards whose backlog had yet to come.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Send backlogs in order from logs on disk, so that the cut advances as they come | A region that is down for hours still needs a copy, which comes in hash order. It does nothing for a cut that a stopped group holds. |
| Stop taking a stream while too much is unsettled | The cut may not stop inside a gap, so paused shards and the cut can wait for each other. Sessions that change region would be refused on healthy shards. |
| Put only the values on disk | An entry costs about 260 B without its value, against about 40 B once settled. Small values would still pass the limit. |
| A second table on disk, with one version a key | Dropping versions opens a gap, whose end moves with every write. The cut can then only race it. |
| **Whole entries on disk, in order of arrival, with an offset in memory for each key** | |

The last changes nothing in the protocol: to the store, a spilled entry has yet to arrive, and a read that may need one looks it up. Each origin's queue knows a time before which none of its entries shows. Views that follow a stalled cut lie before it, and never touch the disk. Fills are the exception to reading in place. They are judged against all of a key's writes, so that key's entries are moved to the store first.

## No room is set aside for absent regions

A side of a cut cannot know what the others write. If each must take writes while its own data is under 60% of the limit, two sides can reach 120% together, and no sharing rule prevents it. So the rule is gone. Values that would take the table past 84% stay on disk, where they are read in place, and writes get `OOM` until enough is deleted. The queue keeps turning slowly meanwhile, so that a delete is not stuck behind a value that does not fit.

## Leaving a group out of the cut

In its own region, a group that serves nobody is left out after about two seconds, which costs nothing. It is left out only where the other groups are up to date. In a partition the groups stop a few milliseconds apart, and passing the slowest would refuse its sessions until the healing.

In other regions the choice is harder. The stopped group closes no time, so their replicas of its shards never advance for that region. Passing them refuses those keys everywhere, and waiting hides the whole region's writes. They wait, since a booking that stays in its region can then finish. Only when a node has spilled twice its limit do they pass.

## Results

Real processes on one busy machine, single runs.

| what was done | limit | counted at most | resident at most | refusals for memory |
| --- | --- | --- | --- | --- |
| data at 52% in values of 10 KB, all overwritten during a cut, then healed | 512 MiB | 287 MiB | 418 MiB | none |
| the same at 55% in values of 100 B (136 MiB counted at 4eca8de) | 48 MiB | 43 MiB | 106 MiB | none |
| one of six regions cut off, and filled to 58% | 48 MiB | 35 MiB | 109 MiB | none |
| two replicas down, and 11 times the limit written over 200 keys | 48 MiB | 30 MiB | 75 MiB | none |
| three regions apart, each filled to 60% with its own keys, then healed | 48 MiB | 45 MiB | 124 MiB | from the healing on, as they should |

## Wrong guesses

- **A second is soon enough to start spilling.** At 16 MB/s under a limit of 48 MiB, a node counted 61 MiB before that. Entries now also spill whenever they take 15% of the limit.
- **A group far behind the cut is one that was left out.** To an aggregator that has just restarted, so is a group that it has not heard, or has heard only from a replica that also restarted. It passed a healthy group. A group must now trail for a second of the aggregator's own listening.
- **Two entries with one version are the same.** A retried write has two stamps, and a fill is judged by those. Dropping one as a repeat lost fills with no rival in 5 of 15,000 schedules.
- **A replay frees expired values as it goes.** It takes its horizon from far ahead in the journal, so the horizon then stood still, and no further pass was due. The soak found a restarted node at 133 MiB of 128. A value that arrives expired now makes a pass due.
- **A value that arrives expired needs no room.** It keeps its bytes until it has settled and a sweep has come by. A backlog of them took a simulated node to 126% of its limit (25600055 at 42e23a1). They now wait on disk like any other.
- **Memory that is nearly all taken means `OOM`.** On a saturated machine, small writes at 40,000 a second got it once with the data near 55%. The likely cause was logs and unsettled entries, which soon go again, so those now give `BUSY`.
- **A settled record can be filed under any region.** A copied record that finds no room waits on disk as an entry of the first other region, since every view shows it whatever its origin. But a copy for one region took only that region's entries, so the copier passed the write's time without it and never got it. Three of a million schedules ended with a replica that showed an older value (24418927, 24721729 and 24917268 at 42e23a1). Such an entry now goes into every copy, as the record that it is.
- **A replay spills what the node had spilled.** It went by the age of the cut alone, and capped logs only at a `Meta`. After a burst in the second that a group stopped, a restarted node counted 51 MiB of 48, in one of two failures in 30 runs. A replay now measures memory as ticks do.

## The thresholds

- **Writes get `OOM` once stored data takes 80% of the limit** at any replica of their shard that is in touch, in any region. Reads and deletes work, and nothing is dropped. So the region with the least memory sets the cluster's capacity.
- With `--evict`, a node drops its coldest values to stay under 97%, and they read as misses.
- Expired values are freed without being read. Tombstones beyond 3% of the limit wait on disk.
- Logs for replicas that are behind get a tenth of the limit, and without `--evict` borrow up to half of the room that values leave, to at most 1 GiB. Nothing is kept for a silent node once it needs more than that. When it is back, it delivers its own writes and copies the rest.
- A write counts twice until it has been replicated and has settled, which takes about 100 ms. Once such writes take a replica's total to 95%, the next wait for up to 500 ms, and then get `BUSY`. Deletes do not wait. With `--evict`, such writes may always take 22% of the limit.

Other regions' writes wait on disk, as `spilled_bytes`, while they cannot be shown yet or do not fit. Reads and `SCAN` find them there, but `DBSIZE` does not count them.

| when | what waits on disk | until |
| --- | --- | --- |
| a cut heals | the backlog | every shard has all of it |
| the sides of a cut each filled up | values beyond 84% of the limit | enough is deleted; writes get `OOM` meanwhile |
| settled values take 90% of the limit, as after a recovery | any further value, the region's own too | the same |
| another region has a group with two replicas down | that region's writes | the group is back, or a node has spilled twice its limit. Other shards then show them, and reads of that group's keys may be refused in this region too. |
