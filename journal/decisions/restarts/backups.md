# Disks that are whole, and old

- About: disks that are whole, and old
- State: open
- Commit: 7a98f28c
- Test: `TestRegionRestoredFromBackup`, `TestAWriteJustAfterABackupOfEveryNode`

## The problem

A group resumes from two journals that are provably whole. A backup of a stopped node is whole too. With a region restored from one, a token that had written 455 read 399. Worse, the region used its log positions a second time. Other regions held those already and skipped the new entries, so new acknowledged writes were missed there with their own tokens. One restored node was enough, if its partner had been down since before the backup.

A disk cannot always say that it is a backup: [copied files show](copied-journals.md), but a snapshot of the volume keeps even inode numbers. So it takes a witness, and there may be none in reach when the group starts.

## Never using a position twice

| option | verdict |
| --- | --- |
| A new epoch at every resumption | Every restart of everything would copy all data across regions. |
| A new epoch that continues the old logs from agreed positions | The pair must agree on where the third replica's log ends, while that may be running. It needs consensus. |
| Positions that leap to the time of the restart, as ZooKeeper's leap by epoch | No message changes, but logs stop being contiguous, and a copy or a compacted backlog would still jump over the evidence. |
| **A name for each stretch of one log, as Raft has terms** | Chosen. Each replica names its own at activation, with nobody's agreement. Runs and acknowledgements carry the name, and the receiver compares. |

None of the first three was built. Names find a fork only where both histories wrote to one log. So a group that has resumed also asks every other replica of its shard what it holds, before it starts if they answer within 700 ms, and otherwise for as long as it takes. It purges no tombstones meanwhile, which makes a purge past its disk a proof as well.

## Joining the histories

We considered having the witness commit the lost writes again in place. That leaves the restored replicas with keys that were deleted and purged since the backup, which is nearly any real backup. Refounding already clears such a replica and copies. It only had to keep the new history's writes from the stale copies: those are the versions above the purge line.

At first every session past the recovered watermark got `LOST`, as after any refounding. Old sessions then survived just one read, since that lifted them past it. The loss is now a window, from the end of the recovered history to the restart.

After other losses a shard hides every older value, since a destroyed write may have replaced it. Here that would hide both histories, so at first it hid nothing. Now each node keeps the join of the dependencies of all that it holds, and adds that to the record of a restart when it hears of one. The founder waits 300 ms for those, and hides only if one lies past what it recovered. So a restore after quiet keeps everything, and one under load usually hides. Dropping just the dependent writes would keep more, but they may have settled, and then have no vector.

The first version hid too much. A third replica that is killed just after a write holds dependencies past its own watermark. If only one disk is known to be old, nothing of that replica's time is destroyed, so its reach is the bound.

A shard that has kept its values must gain no dependent later. A session of the destroyed history could still write at another shard, and that was shown beside the older fare. Hiding then would let any token empty a shard. So the founder spreads the lost window by pings, nodes journal it, and every shard answers `LOST` to a write with a time in it. Those sessions already got that from the restored shard.

That left the writes which a node took after it had heard of the restart, and before it heard of the window. One was shown beside the older fare in most timings of a refounding, and always when another region took it behind a cut.

| option | verdict |
| --- | --- |
| Hold such writes until the verdict | Nobody knows a restore from a plain restart yet, so every restart would stop other shards' sessions. |
| Always hide after a restore | The window is never empty, so no history's writes would survive. |
| Round a node's record up to the restart at its first such write | One message a node, but any session from before the backup would empty the shard. |
| **Keep the record exact, and derive the hiding from it** | Chosen. |

A coordinator adds each such write to the restart's record, and sends nothing for it. The founder announces the window first, which makes every node send its record, and waits 300 ms more. The loss carries the window, and each replica raises what it hides whenever the record reaches into that. So a node that was out of reach needs no second refounding. We first read the window from the announcement, which a provisional loss does not make, and 1 timing in 30 showed the fare for a moment.

Replicas of the shard are not enough as witnesses, since all three may be restored while other shards go on. With two snapshots and a replica that had died before them, a hold at 455 was shown beside the fare 399 in 20 reads of 20. So nodes journal how far their neighbours said that they had come, and tell them.

Such a witness may speak after the audit has ended. The loss was then dated from the new history's watermark, the destroyed times fell outside it, and their token read 399 for good. A test's fifth timing showed it; CI runs three. A replica now remembers what it resumed from. Making the audit wait 300 ms for witnesses was tried first, and refused new sessions after plain restarts. The fork is also told before any ping passes on the witness's uptime, which would lift the refusal at a peer.

Another price is that refounding needs all three replicas. Two that are found out wait for the third, which usually has everything, so that nothing is refounded at all. If it is dead, `waypoint recover` gives its place to another node.

## Tokens, while no witness answers

A token has times and no history. What gives it away is a time at which, by the disks, the group was not serving. But sound tokens get such times from other shards. So nodes keep, journal and gossip the times at which any group of their region served, and only the rest is refused for good. If no replica of the pair was running, all of the outage is refused until the witnesses have answered.

Wrong guesses, all but the first found by the simulator:

- That the ceiling marks the end of a disk's history. It leads by 400 ms, and a script that wrote just after a snapshot still read 399. A node now journals one watermark every 24 ms, in a frame of its own, which is less than horizons trail by.
- That a witness's watermark inside the outage always shortens it. One of the new history wiped the outage out: 138 of 1,985 schedules failed, most of them restores, and 8 of 1,212 after the fix.
- That a paused partner is a witness. It is running, and knows nothing.
- That nothing is stamped in an outage. An entry that is acknowledged again after a restart got the first stamp above the old ceiling, and its session was refused for good. A replica now closes the present before it resumes.
- That a token gets only times at which a replica served. A snapshot's view is picked by its entry server's clock, so one that waited out a restart lay in the outage, and passing a write's claims handed it to the token. That now takes the replica's own floor.
- That every watermark after an unaudited restart is of the new history, and so proves nothing. After a second restart during that audit, other regions' horizons stood a few milliseconds past the disks, and new sessions were refused until the audit ended. A watermark now counts if no restart lies between it and the disks' end.
- That a disk's last stamp is the last time served. With `--sync=always` a staged entry is stamped again at the ceiling, so the stamp that its session had lay before that, and was refused for good by a shard that had been down. The whole lead under the last ceiling now counts as served, once the audit ends.
- That the next ping is soon enough for news of uptime. Shards refused a sound horizon for up to half a second after another had vouched for it. A change now goes to the neighbours at once, and from the aggregators to all.
- That any witness's last time shortens an outage. Another region's is a time of that region, and let a token of the lost history pass. 1 of 1,004 restores showed it, once the oracle's excuse for replaced values was off.
- That a founder always hears of a fork in time. One without a disk ignores that news until its first copy, and could found before it came again, as after an ordinary loss, which hid every value. Answers now say so.
- That an audit on a disk is still open. One disk from during an audit saw that its peers had purged past it, and had a sound group refounded. A replica that takes over beside two active peers now has only their audit.

## Keeping the time that gives a token away

A merge, or a read at a shard that was not restored, replaced that time with a later one. With merges in the simulator's restores, 11 of 300 schedules failed.

| option | verdict |
| --- | --- |
| Keep the range of all times that were merged | A parent's token from before a plain restart, merged with a reply from after it, spans the outage. A sound booking would be refused for good. |
| Name the history, and compare names | Groups restart at different moments, and would have to agree on a name. |
| A new era at each restart | Eras decide `LOST`, so sessions that began after an old loss would get it. |
| **Split the token's times at the latest restart** | Chosen. Each saved time is one that the session really had, so no sound token is refused for a time that it never met. Nothing need be agreed or cleared. |

Only the last was built, and 0 of the first 500 schedules failed. It takes 8 bytes, and 7 more for each region in a session from before the restart. Recent writes are folded to stay within 128.

We first spread the restart by pings alone. A node with no replica then acknowledged a write before it had heard, and that token hid another in a merge. Replies now carry the restart too.

## Naming restarts

Times were not enough. Clocks that start behind the lost history go over its times again, and 2 of 300 restores failed with skew. So a restart's time is now its name, and nodes spread the last 16, each with the highest ceiling of any node that had not yet heard of it. A token that names an unknown restart, or has a time past that ceiling, is refused. Nothing has to be agreed: we had rejected names because groups restart at different moments, but several names for one outage do no harm.

We took a time in microseconds to be unique. It is not when the clock begins again from the journal: 1 of 582 restores used the lost history's name again. Such a name is now drawn at random from the wait for the ceiling. After that 0 of 1,212 failed, with skew and clock steps, and with the oracle's excuse for replaced values off.

A restart is proposed when two replicas first find each other, before they wait for witnesses. A token that another shard lifted before hearing counts as having the outage's last time.

At first tokens got the name at once. If a loss of power or of one disk then took it from all who had heard, those sessions were refused for good: about one schedule in a million.

| option | verdict |
| --- | --- |
| Hold replies until the name is safe | A slow disk on a restarting node would stall sessions of sound shards. By reasoning. |
| Announce it, and keep it from tokens until it is synced and another node has it | Built first. The node has by then said how far its times reach, so it must tell when they outgrow that, safe or not. When the first node to tell then lost its disk, 16 of 30 timings lost the name. |
| **Announce it only once two disks have it** | Chosen. The proposer syncs it and offers it, and any node that has synced an offer announces it. Until then nobody has vouched for anything. None of 30 timings lost it, nor when all lost power. |

The group waits for two syncs and a round trip, usually within its wait for the ceiling. The 300 ms for dependents count from the announcement, since a slow disk can make a name old by then.

We had kept every proposal until it was announced. A slow disk then added a second name after the group had resumed, in 8 of 20 timings, and a token keeps its times apart across only one (209730387 at 714e952). A proposal is now dropped once another name will do, unless it was found in the journal: tokens may have that one.

The same names tell a killed node's backup from a loss of power, which had taken 3 s of history. A restart is synced at once, so disks that end before one that another region saw are backups.

## Snapshots after a restart

`WP.MGET` was refused for as long as a restarted region was cut off. Each replica journalled its horizon and watermark when its own ceiling was due, up to 400 ms apart, so one shard came back with a horizon past another's watermark. Tokens had those times too, so lowering horizons would not have been enough. A node now journals its watermarks before it reports them. Shards with the same watermark share a frame.

An idle node with 256 shards, on a saturated machine over 10 s, used 12% of a core and wrote 87 KB/s in one region, and 18% and 91 KB/s with two. Before these frames it was 12% and 86 KB/s, and 17% and 89 KB/s. So neither they nor the Meta every 24 ms matter. By arithmetic, the bytes are the Meta that each replica writes for its ceiling.

## What is not told

These cannot be:

- A merge after a further restart. With n restarts a session can have a time in any subset of the n outages, and any one of those may turn out to be a restore. Telling the subsets apart takes n bits, and a token is bounded. It must either pass some bad tokens or refuse sound ones, such as tokens that were stored across two upgrades. It passes them; with two outages in one merge it keeps the later time.
- A write that depends on one that only replaced disks held, while no witness knows. Every disk in reach is then what it would be had the destroyed write never been made.
- An unsynced snapshot of running nodes, under a few seconds old. A loss of power leaves the same bytes on every disk, so it is treated as one, and older values are hidden.

The rest could be, and are not:

- Beside a partner that kept running, a time at which other groups served is accepted. Refusing it would refuse sound sessions whenever one of two dead nodes is started.
- Up to 650 ms after the last watermark on the disks are forgiven once all witnesses agree. That is wrong if all of them were restored from [snapshots of whole volumes](copied-journals.md#what-stays).

## A backup of a group's first moments

A loss was provisional only if the disks had a watermark, which was meant to tell them from blank ones. Disks from the first 50 ms of a cluster have an epoch and no watermark, so their loss was final, and sound sessions got `LOST`. `TestRegionRestoredFromBackup` showed it in 6 of 11 runs once the machine was idle enough to kill the cluster that early, and in none of 12 since three disks of one epoch count too.

## A watermark at the old ceiling

`TestAWriteJustAfterABackupOfEveryNode` failed in about 4% of runs on a busy machine: a token of the lost history was answered. In the journals, a replica's outage had been cut back to exactly some replica's old ceiling. Our reading is that a watermark stands there for a moment after a restart, and that a peer which was told of it took it for a time served before. A copied disk now takes no such word from its own region, whose uptime it hears anyway. None of 280 runs has failed since.

We first guessed at skew between nodes, and then at stamps given again at the ceiling. Neither change moved the rate.

## What each restore leads to

| what was restored | what happens |
| --- | --- |
| one node, whose peers both run | It catches up from them. |
| more, and a node that knows better is in reach | The groups wait for all three of their nodes, and start again from everything that they and the other regions hold. If the third is dead for good, [recover](../../../docs/operate/recovery.md) the region. |
| more, and none is in reach | The groups serve. A token of the missing history gets `TRYAGAIN`. Once a node knows better, they stop and go on as in the row above, and `forks_total` rises. |
| every node of every region | They serve what the backup has. A token of the missing history gets `LOST`, whatever the clocks say. |

A copy of a journal that was neither closed nor synced counts as a loss of power, until another region shows that the group restarted after it or ran on for a few seconds.

Writes that only the replaced disks held are destroyed, and their sessions are refused. If a surviving write may depend on one, the shard [answers misses](../../../docs/reference/guarantees.md#1-an-acknowledged-write-survives-a-crash) for values from before the restore. Otherwise every shard answers `LOST` to those sessions' writes. If a node has taken one before it heard, the shard answers misses after all.

Nodes remember the cluster's last 16 restarts of groups from their disks. A session that has made no call since before those, and none for 10 minutes, gets `LOST`.

A token of the missing history can pass if it is merged after a further restart; if clocks were set back over it, and 16 restarts follow within 10 minutes; or if that history began within 0.65 s of snapshots of every running replica that [keep the files' identity](copied-journals.md#what-stays): those of whole volumes, or copies that are written over the files of the same run.

A group's restore goes unnoticed if no replica anywhere got any of its missing writes. A write that depends on those, and that another region holds, is then shown without them. So while other regions run, do not restore a region's directories: start its nodes empty, and [recover](../../../docs/operate/recovery.md) it.

To move a directory, stop its node and copy it. Keep the group's other disks until all three nodes serve again, or sessions from its last moments may be refused.
