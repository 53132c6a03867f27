# The simulator, and what it found

- About: the oracle, and the bugs that it found
- State: current
- Commit: 1ef5ff3b
- Test: `TestAFenceDropsTheOldIncarnationsReports`

## The problem

The protocol had been checked only as a small abstract model, without deletes, disks, deadlines or refounding. The real code has all of those, and its bugs need three or four rare events within a few milliseconds. A test on real processes would meet each about never, and could not replay it.

## The oracle

The simulator must know what a read had to return.

1. **Work out each write's version** from its ID and token. Exact, but it would repeat the code under test and trust the token.
2. **Compare with one linear history.** Wrong for a causal store, where concurrent writes may be seen in either order until they meet.
3. **Collect constraints on each key's order**, and fail when they form a cycle. A write beats its causal past, a much later ID beats an earlier one, and what a read returns beats all else that it had to reflect.

We chose 3. Its weak spot is a miss, which does not say what caused it. So a miss needs some delete or expiry that can beat all that was due. The session inherits what all such causes have in common, and every miss is judged again at the end, when more of the order is known. Many keys are never deleted, so that any miss of them is false.

There is no model database for fills. The rule is stricter: any write issued after a miss was answered must beat that miss's fill.

## Broken variants

Each was patched into a scratch copy and run from seed 1 until it failed, at commit 67e1df2. The unpatched code passes the same seeds.

| variant | caught at seed | as |
| --- | --- | --- |
| the watermark passes the seat's own unacknowledged entries | 35 | false miss |
| the watermark does not wait to hold the report | 4 | false miss |
| `safe` taken as `from` | 8 | stale |
| unacknowledged entries shown | 8 | stale |
| unacknowledged entries shipped | 403 | stale |
| recent writes folded out of order | 6 | stale |
| recent writes folded per region | 6 | stale |
| token not raised by `deps` | 195 | stale |
| token not raised to the horizon | 16 | an erased value returned |
| shown by `safe` | 6 | stale |
| settled by `from` | 165 | false miss |
| settled without `deps` | 16 | stale |
| no fence | 176 | stale |
| old reports kept | **not in 30,000** | by a unit test; see below |
| one seat asked | 224 | stale |
| no second asking | 194 and 2678, at 7fa7f0c | needless `LOST`; stale |
| copy before close | 657 | stale |
| settled versions copied without their horizon | 437 | stale |
| a view per shard | 29 | stale |
| no wait for the view | 125 | stale |
| no retry on the horizon | 202 | false miss |
| `deps` not checked against the view | 3 | stale |
| no relay | 201 | refused |
| no repair from a peer | 6 | never ready |
| both peers needed | 38 | refused |
| the cut takes the lowest seat | 1986 | a write never became visible |

The danger in keeping old reports is one that closed a time which the newcomer then stamps below. But a seat raises its own closed time to that of every report it receives, and the newcomer closes above both peers. We first took that for a proof that the variant is harmless. It has a hole: a seat closes no further than 300 ms past its own clock. No schedule gets there, since a node announces a leap of its clock on the same link as its reports; a suspended machine could. `TestAFenceDropsTheOldIncarnationsReports` hands a seat such a report, and the variant's watermark then runs 600 ms too far.

**The first simulator missed six variants in 4,000 schedules**, while the real code was already passing nearly all of them. A clean run had meant much less than it seemed to. Three things changed that:

- **Scouts.** A long session's token is soon so high that it hides a read which raised it too little. A scout is a new session that reads once and at once tries that token on the other nodes.
- **Storms, aimed at one region.** Each direction of each link gets a cut or a delay of its own length. Faults also follow a move within 50 ms, since a takeover is over in a moment.
- **An ambush** for the second asking: one fence is held up while the other peer restarts. Without it that variant failed about once in 30,000 schedules, and never with a wrong answer.

## Bugs found

Wrong answers:

| what happened | fix |
| --- | --- |
| A writer read a fill over its own write, because only the key's highest fill was withdrawn. | Withdraw each one, and check again when reading. |
| A withdrawal had no dependencies, and showed a miss ahead of the delete behind it. | It takes the fill's. |
| A fill's version is low, so its reader was not lifted above the fill's past, and wrote below it. | A fill is stamped above its token's time. |
| A fill stayed in one region if its rival came while the seats were restarting, or by a state copy. | Withdraw on taking office. |
| A write with an old ID settled before the delete and fill above it arrived, and so spoiled nothing. | Remember writes whose stamp trails their version. |
| A plain read hid a local write, because the writer had picked up the horizon of another region and the reader's seat had restarted. **A fault in the design.** | The token records the regions that it has visited. |
| Journals cut back to before the first start looked like a first start: a miss in place of `LOST`. | A first start needs the region to be founding. |
| A write that its own region had lost stayed on one far seat for good, once the logs were gone. | Salvage by a scan. |
| A miss's ticket claimed all writes up to the stamp of the delete that it saw, though a later write could still be stamped below that. | Keep the ticket within the watermark. |
| A holder that returned to an abandoned move could resume without what the newcomer had acknowledged. Found by reading, not by a schedule. | Peers refuse a fence that claims a complete copy and does not continue what they know. |

Refusals, stalls and needless `LOST`:

| what happened | fix |
| --- | --- |
| A plain read lifted a session past the regional cut in a partition, and its writes spread that. **A fault in the design.** | Stay within the cut, and wait briefly for it. |
| The relay lapsed, because three seats fed each other and none renewed it. | Relay while no peer's plane delivers. |
| A lost step of a state copy held back the region's cut for 2 s. | End the copy at once. |
| Seats that copied from each other doubled their unsettled entries each time. | Take each entry once. |
| A node with no seat agreed on a time of its own, and refused tokens for 500 ms. | Only references found the time, and a leap is announced. |
| Among slow wall clocks, restarted seats waited hours for their ceiling (two ways). | Never agree on a time before the journal's. |
| A crash in mid-founding refounded the group (two ways). | Named seats keep their incarnation, and the founder resumes. |
| A waiting newcomer's answer made another seat give up taking office, for ever. | Only the peers that were asked count. |
| Abandoned moves left a seat out of office for good (three ways), or two complete copies unable to pair. | See `join.go` and `Identity.Served`. |
| A complete copy stopped being complete while it took office. | It stays so if both peers vouch for it. |
| Two wiped nodes with slow wall clocks outvoted one with a journal, and called good tokens `BADTOKEN`. | Pings carry the journal's lower bound. |
| A former holder with an old map refounded its group, once the two that knew better were wiped. | Remember the highest grant heard of. This is lost on a restart; see below for all three losing their disks. |
| With a 10 ms heartbeat a read could take 100.5 ms. | The deadline allows for the tick. |

Fills and abandoned moves account for most of these. We found nothing wrong in the core that the abstract model had covered: stamps, watermarks and folding.

The simulator also confirmed a guard for a bug that a real cluster had shown: three former holders with old maps refounding their group. Of 1,712 such schedules, 891 fail without the guard and none with it.

## Where the simulator was wrong

- It stopped waiting for convergence early, to save time, and then held the cluster to checks that were not due yet. Agreement, refused final reads and the last fill are now judged at the one-second deadline if they fail before it. The last fill also waits until copies of older writes have arrived and their IDs' times have passed.
- A token crossed a cut link faster than the writes could go round it.
- After a one-way cut it let the other direction flow for up to a second, and still counted the second for rerouting from the cut. In partition runs both now end within 300 ms.
- It refused to accept `BADID` for a ticket that really was older than a 100 ms grace.
- Its control plane took a node's old claim on one seat for its new claim on another. The real control plane was written the same way.
- It expected `LOST` after a disaster that left no record of the time and restarted the clock in the past. We thought that nothing could tell old tokens from new there, and exempted such runs. That was wrong: see [eras](../restarts/eras.md). The exemption is gone.

## Counts

One run of seeds 1 to 1,000,000, at commit 2ff617d, took 23 minutes on 8 cores of a shared AMD EPYC.

| | |
| --- | --- |
| simulated time | 411 hours |
| reads checked | 242 million |
| writes acknowledged | 39 million |
| crashes with a whole journal | 4.0 million |
| damaged, old or empty disks | 1.6 million |
| moves completed | 1.4 million |
| disasters that turned time back, and so were exempt from `LOST` | 169 |
| **schedules that failed** | **8** |

One of the eight was a wrong answer (the ticket above). Two were `BADTOKEN`, two a needless `LOST` under old maps, and three the simulator's own one-way cut. All eight seeds pass after the fixes, as do 30,000 new ones at commit af80609. The million was not run again. Bugs were still appearing at a few in a million, so more remain at that rarity.

Fuzzing found no panic: a million inputs to `token.Parse`, 8,300 to `Node.Receive`, 29,000 to `Node.Replay`, and 7,000 schedules with damaged batches. The middle two are slow because each input boots a cluster.

The shorter life for the other direction of a one-way cut was later taken back, since it made the fault milder than the promise covers. The refusals that it had hidden are dealt with below.

## A second long run

At 5482188, seeds from 2000001, stopped after 470 s on 32 cores, past seed 2860157. Six schedules failed. No session read behind its token.

| seeds | cause | fix |
| --- | --- | --- |
| 2426272 | Seats copied state from each other without end, and the regional cut stood still. | [Handing a copy over to the stream](../repair/copy-handover.md) |
| 2709996, 2787250, 2857874, 2860157 | After a one-way cut the other direction went on delivering, so the receiver saw no reason for a relay. When the link timed out, late in the first second, finding a relay took another 300 ms. | The sender's `Progress` already said that it heard nothing from the receiver. That now opens the relay while the plane still lives. A faster timeout was no option: a real link waits 3 s so that a paused peer loses nothing. |
| 2292123 | Two wiped nodes agreed on a time 8 hours in the past before another region's answer came. | A node blames a token only when it can be sure of its clock: see [eras](../restarts/eras.md). |

The last fill of a schedule was for a time given a second try before the deadline. It has one try again, and seeds 1 to 40,000 pass that way; both long runs above had the second try.

## Directed schedules

A seed stops meaning anything with the next change of timing, so each of these bugs got a scripted schedule instead. We checked each by taking its fix out again. Three did not fail at first, or not on every timing, because they left a race to chance. A regression test that has never been seen to fail is worth little.

## Former holders that all lose their disks

Three former holders with an old map and old disks knew of no later grant, and refounded their group beside the real one.

1. **Ask the council.** Certain, but a disaster that takes two disks of a group may take the council too, and a group would then never return by itself.
2. **Wait for every node of the region.** One dead spare would block it for good.
3. **Ask every node for its map's version, and wait for most.** Chosen. Any later version stops the refounding. A trio that is cut off is no majority of six, and in a region of five it needs a fourth.

It was at first skipped while the map said `Founding`, since an operator may recover a region that has lost most of its nodes. A story then put a trio back to such a map and cut it off, and all 40 timings started a second group that acknowledged writes. Under the region's first map it also gave false misses, since a first start records no loss.

| the map says `Founding` | who must answer | why not most nodes |
| --- | --- | --- |
| for a first start | most of the first seven nodes | A trio is no majority of seven either, and a large region need not wait for most of its nodes. The first reason, to save links, went when regions became full meshes. |
| after a recovery | the holders of most seats | Most nodes may be gone. A recovery leaves two seats of every group with living nodes, so this never holds it up. |

A map in which the trio is nearly the whole region, or holds most seats after a recovery, can still mislead it. It must be restored to that moment on all three disks, and be cut off from everyone who knows better. From inside, that is the same as the real event.

## Memory and retired regions

Nodes are made short of memory with ballast, so that no schedule needs large values. Retiring a region had been tested only on a quiet cluster, and the first 250 schedules with it gave four failures. Those, runs with it forced into every chaos schedule of several regions, and ordinary runs found:

| what happened | fix |
| --- | --- |
| **A stale read**, in the 10 s between retiring and sealing. A gap no longer waited for the retired region, so it hid a replacement that depended on it. | Only the seal ends that wait. |
| A dead region's last writes stayed on one seat for good. Repair goes by watermarks, and they had come with none. | Every seat asks every neighbour for them by position. |
| New sessions got `LOST` for good. Restarts had forgotten the last watermarks, the regional cut had not, and tokens took on the cut. | After the seal a token takes on nothing of that region. A seat waits instead while a neighbour holds more. |
| A node that restarted after the seal waited 10 s again, and meanwhile gave out its horizon, which had run on past the region's end. | The seal is journalled, and spread by pings. |
| Fills were withdrawn, as their miss seemed not to have seen the dead region. | Settled writes of a sealed region count as seen. |
| A seat restarted just after its watermark had leapt, and would not serve until that region was heard again. | Journal a watermark that leaps. |
| A restarted seat missed a watermark that stood still, and was never sent it again. | A renewal repeats it. |
| A write got `OOM` and landed. A seat had logged it and then left office, and that counted as a refusal. | A reply of its own, `Undecided`. |
| A fill beat a write that its miss had not seen. The write had lost to a delete, so a backlog left it out, and it spoiled nothing there. | A backlog keeps what a delete, a fill or an expiring value replaced. |
| A group refounded, and gave `LOST`, with no disk lost. A restarted seat had dropped its complete copy as older than the last purge, just as a move fenced the third seat. It had reported a stable time that its journal lacked. | Report only the journalled one. |

The last five rows have nothing to do with retiring. A state copy had the same hole for fills, [found by reading](second-reading.md).

Two of the new checks were wrong at first. A last write was refused 110 ms after memory was freed, before the news had crossed regions; it now waits for the one-second deadline. And a value may return after the seal, if the delete that hid it died with its region and the session knew of it only through a later write. That excuse first covered every key. It now covers only keys with a destroyed write, and 3,000 schedules, 2,317 of them with a dead region, needed no more.

## Rounds

Rounds change a node's heartbeat in mid-run, which no schedule did. Now a quarter of them tell nodes of waits for a processor, and hold each flush until its round ends. A node's rounds are bounded by its work, so a directed schedule with load reaches the longest.

At first the waits went on after the healing, and 1 of 20,000 schedules failed: with 4 ms between nodes and half the usual deadline, a forwarded plain delete took over its 50 ms. The check was kept. The waits now end at the healing, as other faults do, except in `outage` and `partition` runs, which have the production deadlines. All 20,000 then passed. That exception has since been removed, and the waits go on after the healing again.

| `KeepHidden`, broken on purpose | schedules of 4,000 that fail |
| --- | --- |
| does nothing | 174 |
| ignores entries that only their dependencies hide | 1 |

The second is too rare for the 400 seeds of CI, so `versions` has a test that tries every view up to `until`.

## Runs since

All on 7 shared cores, with the old exemption for time turned back removed.

| commit | schedules | failed |
| --- | --- | --- |
| de3daba | 200,000 from seed 4000001 | 1: the fill above |
| 01c1ef2 | 330,000 from seed 6000001 | 1: the needless refounding above |
| with both fixed | 200,000 from seed 8000001, and 48.6 million reads | 0 |

At a few failures in a million, a clean 200,000 does not show that none is left.

## Memory that logs have borrowed

A fault test once got `OOM` 0.4 s into a cut, and the fix was made by reading: memory that logs held beyond their own share no longer counted. Three stories with 48 MiB nodes and 16 MB of writes a second then tried it.

| story | before that fix | with it | now |
| --- | --- | --- | --- |
| Overwrites during a cut get no `OOM` | 5 of 20 timings fail | 0 | 0 |
| A copier falls silent, and its source stays within the limit | 0 | **20 fail** | 0 |
| A node is down when a cut begins, both sides fill up, and all fits after healing | **20 fail** | **20 fail** | 0 |

The reading was right, but the first story passed at first: it needs the fault test's bursts, and a cut at the right point between two of the node's marks.

The fix was too broad. Logs that are kept for a copier cannot be given back for 2 s, and nothing stopped them from growing. So all memory counts against the 80% again, and borrowed memory is left out only where a cut shares out the room. That sharing had a fault of its own. It started from what was used before the cut, borrowed memory included, so each side also spent what its logs gave back.

## Failures that the checks asked for

Of 420,000 schedules from seed 20,000,000, five failed. One was [a dropped fill](../commands/safe-fill.md#fills-that-were-dropped-with-no-rival). The other four broke no promise. The check of the write's deadline was left as it is.

| seeds | what happened | why |
| --- | --- | --- |
| 20124652 and 20134055 at 4fe9c32; one more later | A forwarded plain delete got `TRYAGAIN` after healing. | All three had 4 ms links and the 50 ms write deadline that only the simulator uses. In the one that was read, nothing was stuck: asking for the key's version and then writing take eight one-way hops of 4 to 6 ms, and in rounds each waits up to a few more. A deadline for each of the two steps would let a plain write take over 100 ms to fail. |
| one | A new session read an old value, 0.4 s after the healing. | The last reads began early once every seat that served had caught up. One seat was too far behind to serve, and began to just then, as it may when it is under a second behind. It had until the one-second deadline. They now wait for every active seat, and never past that deadline. |
