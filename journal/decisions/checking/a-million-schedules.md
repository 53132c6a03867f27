# What a long sweep found

- About: what long sweeps found
- State: open
- Commit: a3f8aa41
- Test: `TestATimeThatALoneReplicaGaveOutIsServedAfterARestart`, `TestAClaimedTimeInAShortOutageHarmsNoReader`

After restores, spilling and revisions had been added, about one schedule in 9,000 failed. These are the causes. Seeds are of the commits around 8f6bcf4, and mean nothing at others. The stories are in the two `rare_test.go` files.

| seen as | seed | cause | fix |
| --- | --- | --- | --- |
| a stale read | 1294960 | A replica that had yet to join its group held another region's writes. Its checkpoint was cut off, and only a local epoch marked a checkpoint as unfinished. It kept the positions without the data. | Any claim marks it. |
| no convergence after two regions lost data | 442978, 1077527 | Each salvaged the other's repeats, step after step of a copy: thousands of entries for a few keys. | An entry that was logged after its region's last loss needs no salvage. |
| `LOST` with nothing lost | 1531449 | A former holder, not yet told of its successor, counted as one of two witnesses that a write had never been. | The two must know each other. |
| `TRYAGAIN` for good | 1007810 | An altered token claimed a time in another region's outage, and readers of its write took that on. | They take the horizon, or the view if that has just leapt. |
| the same | 1058769 | The third replica stamped a write after the other two had stopped, and inside the supposed outage. | The margin covers the time that it needs to miss them. |
| **a stale read** | 700308549 at 51f4400 | An acknowledged atomic write depended on a region that was lost 74 ms later. After every node had restarted, a new session read an older value of one of its keys. A gap had lifted its session past the end of that region's history. | [Such a read waits for the cut.](../restarts/holes-in-recovery.md#a-gap-that-lifted-a-session-past-the-end-of-a-history) |
| a token "ahead", or "from the far future" | 701341119 and 700131334 at 51f4400 | Untraced. |
| a ticket "from the future"; a delete got `TRYAGAIN` | 615827050 and 616040528 at 405f844 | Untraced. |
| `TRYAGAIN` in place of `LOST` | 442102 | After a disaster one wall clock was put right, which looked like a suspension for 3 s. | A neighbour's clock can rule that out. |
| TTLs moved | 423499 | A node leapt once its neighbours' wall clocks led, and those can be just three. | All nodes tell the aggregators theirs, and only those leap. |
| `BUSY` long after a flood | 1155278 | Logs were kept 2 s for a copier that had gone. | 1 s, while they refuse writes. |
| over the memory limit | 1091586 | Spilled values were let in because a delete was waiting behind them, or because their own batch had not been counted yet. A copy's records were not checked at all. | Room is judged by what has settled and what is on its way. |

The next sweep was at 6611fa3, or at a3f8aa4 for the seeds marked \*. Each fix was tried on its seeds at that commit.

| seen as | seed | cause | fix |
| --- | --- | --- | --- |
| a false miss after a region was retired | 10700625 | A group that was founded from another region's empty store took on its horizon. That counted as shown, so a shard that had heard nothing yet recorded a loss. | A step from another region with no records, and no purge behind it, brings no horizon. |
| a false miss after a disaster | 1719623 | Another region had not heard of the loss, so a fill got a version from before it, was read, and then was hidden. | A fill whose miss lagged by over 300 ms records when it was loaded, and a loss goes by that. |
| a fill shown after it was gone | 1715819 | It was sent again, and got [another version](../commands/safe-fill.md). | See there. |
| `LOST` with `--sync=always` | 11539280 | A rebuilt node was ready before its taking office was synced. A loss of power undid that, and the next fault found one whole copy. | It is ready after the sync. |
| no convergence in 1 s | 11618729 | Nothing was stuck. Each replica copied two regions in turn, and waited up to 100 ms between them to be told again that it must. A gap held the cut meanwhile. | The next copy begins as one ends. |
| `TRYAGAIN` for good | 10436120, 10923970 | A claimed time in an outage reached readers in the region that was out. | They are lifted to the watermark. |
| `TRYAGAIN` for 200 ms, in a region that was sound | 10336552 | Another region restarted within 1 ms, on a clock 10 ms early. Its last watermark then seemed to follow the restart, and was refused until the audit ended. | A watermark within 24 ms of the disks' end is of their history. |
| over the memory limit | 1008590\*, 10121220, 10505426, 11210311 | Spilled values were let in for deletes that the horizon had passed, and then settled before those. | Only a settled record makes room. |
| the same | 1262709\*, 10137133 | A copy's records took the room of its entries, which had yet to settle. | Both count. |
| the same, with `--evict` | 1091276\* | Four shards' steps came between two ticks. | A step that passes the limit evicts at once. |

After these, 1 of 9,456 schedules that are short of memory passed its limit by an eighth, and none by the quarter that fails a run.

For the hidden fill we weighed three other ways. Dating every miss above the era would make a fill the rival of honest sets on shards that lost nothing. Dropping fills until every region has been heard would stop them for as long as one is away. The time in a fill's version wraps after four minutes, which is less than a recovery may take. By reading, a set with an `ID` from before the loss could be hidden in the same way from a session that began after it. A replica that has yet to hear now gives that `BADID`, as one that has heard does.

A million schedules at 42e23a1 showed two more causes. Each fix was tried on its seed at that commit.

| seen as | seed | cause | fix |
| --- | --- | --- | --- |
| a fill with no rival was dropped | 25906746 | An atomic write's mark from before a loss counted as an old write that might yet be applied. The loss hides that write, so the key took no fill for nothing. | A hidden mark drops no fill. |
| replicas differed for good | 26005898 | A copy for one region [left out records that waited for room](../storage/spilling.md). | They go into every copy. |

The first form of that last fix read the whole of any queue that had one such record. Each entry that is passed over uses up some of a step, so a copy that took one round trip took over four (5249 at e5b05cc). A queue now knows where its records lie.

The same sweep had these refusals. The stories are in `refusals_test.go`, and the last in `hedge_test.go`.

| seen as | seed | cause | fix |
| --- | --- | --- | --- |
| "a history that this server has not heard of", for a moment | 25626822 | A token reached a node before the ping with its restart's name. | The call waits for the news, in its usual time. |
| the same, for good | 25711747, 26103326, 23601643, 25825239, 24911325 | The restart's name, or the part of its record that covered the token, died with a region that was then retired. | A session that was there gets `LOST`, once all live regions are in touch and its times are 2 s old. Serving it would be a guess, since a restore leaves the same traces. |
| a plain delete got `TRYAGAIN` | 25627053, 23931198, 25923749, 24717564, 24208346, 25604190 | It met an atomic write's mark, and read in three rounds with the time for one: 50 ms in these runs. Only the first seed was traced. | Each such round renews its time, if it begins in the first 100 ms. |
| a view got `TRYAGAIN` | 24000255 | A node was heard but did not hear. The view was rescued after 40 ms, met a mark, and lost as long again in its second round. | A replica that a rescue beats is avoided for 100 ms. Avoiding any that is slow would let a token that nobody can cover steer other sessions' calls. |

Later sweeps had these. Each fix was tried alone on its seed. The failures for memory have [their own entry](../storage/settling-into-full-memory.md), and most stories are in `needless_test.go`.

| seen as | seed | cause | fix |
| --- | --- | --- | --- |
| needless `LOST` | 38208852 at dbc04b0 | Others remembered how far a node had come with a replica that it then gave up. Its journal no longer showed that, so it took its disk for an old one. | The node remembers it too, through checkpoints. |
| "a history that this server has not heard of", for good | 38822557 at dbc04b0; 26502521 at 42e23a1 | A token took a restart's name 1 ms before every node lost power. | A name is [announced once two disks have it](../restarts/backups.md#naming-restarts). |
| `TRYAGAIN` for good | 38954889 at dbc04b0 | Two replicas resumed on each other's word, and the third had stamped writes in their outage. | When those commit, their times count as served. |
| a view got `TRYAGAIN` | 39025865 at dbc04b0 | Two nodes that started together agreed on times 83 ms apart. A read waits 88 ms, and only a lead of 100 ms was adopted. | 25 ms. |
| needless `LOST`, and in the story **a false miss** | 26216602 at 42e23a1 | A region relayed another's writes as of its own horizon, and was then retired before that time. Either the history was made to end there, past other shards, or the writes were never fetched. | They are copied from the region that made them. |
| needless `LOST` | 61439810, near 038fb6b | A poll gave up a retired region's writes, though the one whole replica had answered just before the seal. | Only a poll that began after the seal may give up. |
| needless `LOST` | 115026021, near 02fd721 | The cut passed a group that had yet to start, for a region that was already retired. The history then had to end past that group. | No group is left out for a retired region. |
| needless `LOST` | 56027391, near 7063ff9 | A gap lifted a snapshot's view, and the seal then fell below that. | Only the token can be past the end. The view is lowered. |
| `BUSY` for an atomic write of deletes | 54174813, near 398d538 | Its commit record waited for headroom like any value. | It passes, as deletes do. |

`FuzzDamage` had been capped at 24 MiB, since a forged time made messages grow without end. The time only kept entries from settling. Each salvage then repeated every earlier repeat of every replica, as it could with any cut that stands still. A search now repeats each write once, and the cap is gone. Most other runs over 24 MiB are pings, since each damaged one is news. Wider seeds also found a panic, on a mark that named a shard that does not exist, and **a node that hung**. A seal lay behind a replica's horizon, so it asked a snapshot for a view that the seal forbade, and the node asked again at once. That sent no bytes, so the cap never saw it. A snapshot whose view has not changed now waits for the next tick.

## Wrong answers in the next millions

Each fix was tried on its seed at that commit. All but that of 209155212 have a test that needs no luck.

| seen as | seed | cause | fix |
| --- | --- | --- | --- |
| a false miss in a snapshot | 39110767 at dbc04b0 | A commit record was [retired before a copy's values showed](../commands/atomic-writes.md#wrong-guesses). | See there. |
| a set lost to a fill | 41759026 at 87a452d | A node gave a delete and a set [neighbouring versions](../commands/safe-fill.md). | See there. |
| a stale read after a restore | 41207654 at 87a452d | Another region showed that one shard had served after its backup. That was spread as the region's uptime, so a shard whose writes had not arrived there took its own lost tokens for sound. A story with half a cut gave the old value in 10 of 10 timings. | A watermark past the disks' margins counts for its own group alone. |
| a false miss after a restore | 41235905 at 87a452d | A group was refounded alone, and again on hearing from the other region. Its clocks had not been checked, so it hid all that had been written in between. | The second refounding checks them, if every region has answered. |
| false misses and needless `LOST` after one lost disk | 33 of a million at 02fd721 | A new rule took a node that had lost its journal, and joined two that had resumed, for proof that theirs were old. Others remembered it serving a few milliseconds past their last watermarks. The group was refounded, and hid its values. | The rule is gone. |
| no convergence in 1 s | 115288508 at 02fd721 | A source moved away with a request for a copy in hand, and dropped it unanswered. | It refuses it. |
| a miss in place of `LOST` | 209066007 at 714e952 | A group had freed the values that its loss hides. Another region copied their tombstones, and took on the loss only at the copy's end. | It does so with the first step. By reading, a write was also hidden from its own session if the entry server had not heard of the session's era. That now gets `BADID`. |
| a replaced value after a restore | 209730387 at 714e952 | A slow disk gave a restart [a second name](../restarts/backups.md#naming-restarts). | See there; the seed passes, but its session was not followed through. |
| `TRYAGAIN` for good after a restore | 209155212 at 714e952 | A watermark no longer counted as uptime, and so missed the part of an outage that uptime had split off. | It counts for all of it. |
| a replaced value after a disaster | 313163975 at e02ca8a | A group came back on empty disks in 150 ms, and a version had led its write by 180 ms. The loss was dated before it. | A refounding waits 300 ms. |
| `TRYAGAIN` for good | 313006000 at e02ca8a | A group that had kept one replica in office had no outage, and handed on a claimed time that the others refused. | Readers are lifted out of any hole in the region's uptime. |

The seeds at 02fd721 need the fixes of the two restores above, and proposed restarts, to replay. Exempting the disks' margins from that rule also passed all 17 seeds that we tried. But others remember a node and not a shard, so a false fork would have stayed possible, and one of the two that resumed is always as old. The rule had passed CI and sweeps of some thousands: a change to recovery needs a million.

The old row of 1621362 and 1199959 had been fixed by 8cda6d7, minutes after it was listed. Both pass with that change at 3093206. Most stale reads after healing [were only late](late-in-small-steps.md).

## Wrong guesses

- That a reader need only be lifted out of the outages that its replica knows of. A replica hears of those from its counterpart, which may be the one that is down.
- That smaller steps of a copy would keep an evicting node within its limit. The failing schedule did not change at all.
- That a reader in the region that was out can be lifted to its view. A snapshot's view may be a guess from the clock, and lie in the outage too. Seed 10436120 failed again in just that way.
- That the simulator was wrong to forbid `BUSY` for a delete. A delete of a stored key must always work, so pacing now only delays deletes.
- That a node can tell a restored disk from a loss of power by its boot. A restore can come with a reboot, and a file system can drop its unsynced data without one.
- That a margin after the disks' end would cover what a third replica stamps alone. A journal's last watermark may trail its last message, and the story still failed in some timings.
- That two aggregators had found different final times in 61439810. They had not. By reading they could, since a sealed replica ends its gap, so that was fixed too.

## Where the simulator was wrong

- A miss on a shard that has lost writes may have seen the value that it hides, so its fill may beat that. This holds only once the group has begun to come back, and not for a write that cannot have arrived.
- Two disks that go back on a sync, while the third replica is away, [cannot be told from a loss of power](../restarts/after-a-loss.md#three-ways-round-that). A replaced value is then excused, on that shard alone. That was one schedule in the first 600,000. The excuse does not check that the third was away.
- Two of four wall clocks were seconds slow, so cluster time began with them, and then they were stepped forward (10837929, 11606570). All wall clocks then lead, and cluster time rightly follows. It may move as far as the earliest of them.
- After a restore, an older session read a write whose author had seen a value replaced, and then that value (10717251). What replaced it was destroyed. So a value may return if a write that may be destroyed had ended it, and no read in the session's past saw it gone after the restore.
- Any change of a key's TTL excused any miss after its deadline, and any return. A value may now return only with the expiry of a change that its miss had not followed, and a deadline that the session has replaced explains no miss. We also tied each change to the one value that it was acknowledged for. That was wrong: one that reads its key again may have changed an earlier value too (77046886 at 1ae2ab0), and a fill's copies are changed one by one (77042777).
- A miss that had not seen a change of TTL found the value expired, and its fill replaced the value, change and all (114601274, 114660949 and 115672502 at 02fd721). That is as documented, so such a fill may now explain a miss.
- An older session wrote just after a recovery, with an ID from before it, in a region that had yet to hear (209008493 at 714e952). The loss hides that version, so such a write now counts as at risk.

## Open

No million schedules have passed yet. The last had no wrong answer: [three needless refusals](#the-million-at-658cfb8). Nor had the three before it. Most earlier ones found some, so more may remain at about one in a million.

| commit | failed, of a million new seeds |
| --- | --- |
| 42e23a1 | 32 |
| dbc04b0 | 17, with `BUSY` and unsettled values on full nodes excused |
| 87a452d | 25, of which 12 were only late |
| 038fb6b, with proposed restarts | 12; one part of the sweep was stopped early |
| 02fd721, with those and two more fixes | 68 |
| 714e952 | 8 |
| e02ca8a | 3; one part was stopped early |
| 604ff84 | 3; another 7 were [late in small steps](late-in-small-steps.md), and passed their repeats |
| 405f844 | 2 |
| 51f4400 | 3 |
| 4b8f04d | 52 of 1,015,514 |
| 6308654 | 4 of 1,015,940 |
| 0a2adec | 18 of 1,015,943 |
| 166a127 | 2 of 1,002,677 |
| 658cfb8 | 3 of 1,002,701 |

These failures of the sweeps from 714e952 to 51f4400 are not fixed.

| seen as | seed | what is known |
| --- | --- | --- |
| `TRYAGAIN` for good, after a restore | 414362277 at 604ff84; 209705278 at 714e952 | Shards resume one after another, so another region's cut stands for a moment at one shard's last watermark, in another's outage. A session that takes that time is refused there. Both pass if that watermark counts as uptime, which is what gave the stale read of 41207654. Untried: a cut that passes over refused times. |
| `TRYAGAIN` for good | 313975021 at e02ca8a | A replica served for 2 ms on a peer's report, which the peer did not know, and then lost its disk. By the other two, nobody served at that time. |
| `BADTOKEN`, or `BADID`, for a moment | 209765298 at 714e952; 414765329 at 604ff84 | Cluster time had just leapt to the wall clocks, and the node had yet to follow. |
| `TRYAGAIN` in place of `LOST` | 414108722 at 604ff84 | A second after a disaster that set the clocks back by 8 hours. Untraced. |
| a write got `TRYAGAIN` | 209339454 at 714e952 | Its region's horizon lay in another's outage, 200 ms after that had resumed. The check demands success before the second is over. |
| a delete got `BADID` | 209777736 at 714e952 | One of a burst, in a run whose IDs last 100 ms. Untraced. |

## Reads of writes that were not secure

Once the simulator checked that no client hears of a write that two machines could lose, 16 of a million schedules of the promised faults failed it. Each came through one of two exceptions in `expose`.

| exception | how it was wrong | schedules | now |
| --- | --- | --- | --- |
| An entry past the log's committed end came with a copy. | A copy brought a replica's own entry back before its acknowledgement did. | 6 | It waits like any other. |
| The entry whose stamp is the token's is the session's own. | A stamp that was given late is one above a closed time, and so is the next entry's. | 7 | Later entries are stamped above it. If one already has it, the acknowledgement names no log. |
| The same. | A snapshot's cut is no longer that stamp, and may be another entry's. | 3 | Only a read of one key is excepted. |

Dropping the second exception would make each read of one's own write wait for the third replica's report. Keeping late stamps odd and others even needs no search, but changes stamps that recovery compares exactly.

One schedule gave a needless `LOST`: a write's stamp passed its replica's ceiling just as news of a restart came, and the restart's record went by ceilings alone. Another gave `STALE` to a late copy of a dated fill whose TTL had ended. That caches nothing and harms nobody, so the simulator allows it.

Of that million's 52 failures, 33 more were [waits that were queues](../speed/refusing-at-once.md#a-wait-that-was-a-queue). In the last, a replica that had just resumed declared a cut.

The check itself was wrong once (19561 at 6308654). It looked for a write's copies only in the regions that were left, so a write of a retired region that nobody had been told of before had none. All three of its journals had it, synced. The check now looks there too, by the same rule.

## The million at 6308654

| seen as | seed | cause | fix |
| --- | --- | --- | --- |
| "no replica of shard 1 is serving", with all three sound | 4000135245, 4001114910 | A read with a token that nobody could cover was hedged to each replica. They held it without a word, and a quiet entry node had nothing else from two of them. So they counted as silent, and its timeout [opened the group's circuit breaker](../speed/refusing-at-once.md#a-group-that-is-down) for other sessions. | The silent ones are pinged, and nothing is refused until that has gone unanswered too. |
| an old value, and a miss, for a new session 3 s after healing | 4000775862, 4000773213 | Both were [late in small steps](late-in-small-steps.md), and agreed in time with a server's steps. With their own, a copy passed one entry in each round trip of over 200 ms. It never stalled, and ended 3.6 and 3.3 s after the healing. | In the first, twelve steps brought nothing, since each had passed over another region's entry. A request's window now counts bytes, and an empty step takes a sixteenth of a full one's. In the second, one replica had the writes 2.8 s before its peers, whose far copies went on. They now turn to it. |

For the breaker we also weighed two other fixes, by reasoning. Pinging a node whenever it falls silent would add a message to many hedges, just when nodes are busy. Ignoring reads that wait for their tokens would keep the breaker shut when a lone survivor holds the calls, which is one of the cases that it is for.

We had first put those two down to the simulator's small steps. But a server pays in the same way: it spent a round trip between regions on each 32,768 entries or records that it passed over, and now on 16 times as many. At 6308654 the window alone cures the first seed, and the turn to a peer alone cures the second. The window also passes the second, but only by changing its schedule. Giving the smallest steps a server's eightfold window would have passed both, and changed nothing for a server.

## The million at 0a2adec

Of 1,015,943 schedules of the promised faults, 18 failed: 12 with a needless `LOST`, and 6 with `TRYAGAIN` a second after healing. None gave a wrong answer. In each, a token had a time less than 24 ms into what a restarted group took for its outage. Since 2c9461c, [journals that have lost nothing get no margin](../restarts/asking-before-hiding.md#which-restores-can-be-seen), and all 18 pass if the margin is put back. It had hidden two faults.

| seen as | seeds | cause | fix |
| --- | --- | --- | --- |
| needless `LOST`, or `TRYAGAIN` | 17, such as 5002015616 and 5005510062 | A node journals its watermark each time that has risen by 24 ms, and readers take the horizon, which trails by more. But a replica that loses its peers has a watermark that stands still, and the horizon catches up. If it then crashed, tokens had a time that no journal showed. | The watermark is also journalled when the horizon passes the last one that was. `TestATimeThatALoneReplicaGaveOutIsServedAfterARestart` fails without that. |
| needless `LOST` | 5000516710 | A forged token claimed a time in another region's outage of 61 ms, and an honest reader of its write took that on. Readers were lifted past such a claim if the view led the horizon by 150 ms. Here it led by 125. | A reader is lifted to the earliest floor that covers the claim. `TestAClaimedTimeInAShortOutageHarmsNoReader` failed in 25 of 100 timings without that, and in none with it. |

We kept the margin out, since with it a disk that is rolled back in place can show a replaced value. By reasoning, a margin of 24 ms would do the same for the writes in that time.

For the forged one, we first tried lifting readers out of the times that their replica knows to be refused. It had not heard of this outage, so the seed failed as before. A lower threshold would only move the fault to shorter outages. Lifting every such reader to the view would keep sessions that share a hot key at the very edge of the cut. A replica already keeps its last two floors, 24 ms apart, so the lift is at most that, and never past the cut. A read of any fresh write from that region goes as far. We did not measure it on real processes.

**A wrong guess:** that reads of several keys were at fault, since all 18 were such. The check that ends a run reads every key at once.

The fix passed 30,965 new schedules, 2,368 of them disasters. It has not had the million that a change to recovery needs.

## After that million

| seen as | seed | cause | fix |
| --- | --- | --- | --- |
| "awaits nodes" for good | 7003300 at eaa3dfc | A group on empty disks had named its restart, and then all nodes started again on wall clocks 8 hours slow. No replica had a ceiling, so cluster time went back, and the inquest waited for it to reach the name. | The clock starts no earlier than the journal's last name allows. Not waiting would have spread 8 hours of the future as destroyed. |
| a false miss, with scopes | 1 of 10,000 | A new scope reached three former holders by their links, while the maps of their moves did not. Most nodes had agreed with the founder's map 170 ms earlier, so it founded a second group. | Agreements from before a replica was added do not count. |
| a divergence, with scopes | 1 of 12,000 | The simulator was wrong. An `EXPIRE` had waited 1.2 s for an atomic write, and ended 5 ms before the check. | The check leaves half a second after the last write has ended. |

The first two have stories, which fail in 20 of 20 timings without the fixes. For the second we first blamed a veto that expired before the agreements did. It lasts four times as long.

## The million at 166a127

Of the seeds from 6000000000 to 6001124999, 1,002,677 have only the promised faults. Two of those failed, and so did one of 37,274 with `-scopes`, from 8000000000. All three were needless refusals, and none gave a wrong answer.

| seen as | seed | cause | fix |
| --- | --- | --- | --- |
| `ERR` for an atomic write whose keys were in the same regions | 8000019363, with `-scopes` | A change of scope does not wait for nodes without replicas. One was paused throughout, and then judged a call by its old table before it had read its links. | A node that has just resumed, or is cut off, answers `TRYAGAIN`. By reading, one can still give `ERR` in the first 1.25 s of a cut. |
| a delete got `TRYAGAIN`, as if its region did not hear another | 6000456901 | The direct link took 97 ms, and the way through the third region 7. That region's report, which comes every 100 ms, moved the frontier 84 ms ahead. It stood still until the direct stream caught up, so a sound region counted as late. The token's past arrived 8 ms before the end of this run's 88 ms wait, while the region still counted so. Copies of the call at the other two nodes succeeded. | The direct stream's progress [now counts as hearing](../../bugs/storage/a-quicker-detour.md). |
| `TRYAGAIN` for good, after all of a group crashed | 6000307629 | A replica gave readers a stamp 33 ms past its last watermark, and 26 ms past all that its peers' journals showed. Alone, it stamped a write of its own 108 ms later. Replay takes the uptime to the watermark, and adds the 48 ms before the last stamp. So the readers' time fell in between, in what the peers took for an outage. | Replay also adds the 48 ms before the last committed stamp, as it does when no write follows. By reading, an earlier stamp can still fall in a gap, if the watermark trailed by more. |

## The million at 658cfb8

It had both fixes above, and seeds from 9000000000. Of 49,927 schedules with `-scopes`, from 9500000000, none failed. These three are open. Each fails without the change to replayed uptime too.

| seen as | seed | what is known |
| --- | --- | --- |
| a needless `LOST` | 9000994564 | Two replicas of a group crashed together, as one of them was being moved. The token's time there is from just before. Untraced. |
| a needless `LOST` | 9001118811 | Two of a region's replicas crashed 46 ms apart, and one then lost its disk. Untraced. |
| `STALE` for a fill | 9000369719 | It was a second copy, 368 ms late, of a fill that had been acknowledged. Untraced. |
