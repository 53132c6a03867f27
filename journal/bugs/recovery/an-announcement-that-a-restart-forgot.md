# An announcement that a restart forgot

- About: after a restart, a plain read missed a far home's write that its region had acknowledged, and the oracle excused it
- State: open
- Test: `TestAnnouncementsOutlastARestart`

## The bug

A region learns of a far home's write by [an announcement](../decisions/a-decision-that-its-region-did-not-show.md), which replicas kept only in memory. After a restart they serve a moment before their node has a floor. A plain read then showed the older value, though the replica held the newer one.

[Homes](../../decisions/protocol/a-key-is-homed-or-free.md) came with an excuse for this in the simulator. Once two machines of a region had been down together, a plain read owed none of those writes, for the rest of the schedule.

**The excuse hid a broken promise.** The manual of a58caa59 says that plain commands see every write that their region has acknowledged. That release kept its announcements in memory too, but only far decisions needed one. With homes, a far `SET` does.

## The fix

A replica journals its announcements before anyone hears that it has them, and again in each checkpoint. That adds one short frame on each of three replicas for a far write. Its cost was not measured. The excuse is gone. Without the fix, all twelve runs of the test read the older value.

| option | why not |
| --- | --- |
| After a start, treat all that the replica holds as announced. | In a cut, readers would come to depend on writes that other shards lack. |
| Serve no plain read before the node has a floor. | One group that is down would stop the plain reads of every restarted node. |
| Sync the frame before the answer. | Each far write would wait for a disk. The only barrier that exists holds back all of a node's messages, and so its reads too. |

**What is left.** The frame is not synced, even with `sync = "always"`. So a loss of power can still take it, as `TestAnnouncementsAreLostWithThePower` shows. The oracle does not excuse that. The write itself is safe in its home.

One more option was not tried. With `sync = "always"`, a replica would report only the announcements that it has synced, and answer once a peer has reported the same. That needs no new message and holds back no read. But each far write and each plain decision would wait for two syncs in turn, within the 100 ms that its poll has.

## A `DEL` that answers 0

A `DEL` can answer 0 and still erase a `SET` that was under way. That breaks no promise of a58caa59, whose manual says that `DEL` counts keys before it deletes them. The oracle has no new excuse for it: its only new rule is about deletes that answer 1.

## Seeds

| seed | at | what happened |
| --- | --- | --- |
| `-homes -decisions -scopes -seed 1279` | a draft of homes | A stale read, blamed on the last read of the run. The oracle had ordered the two writes wrongly after a plain scan left the key out. The key's home was far, and its writer's region had restarted whole, so it is very likely this bug. The next draft had the excuse. |
| `-homes -seed 1698` | 082dd313 with no excuse | This bug. |
| `-decisions -seed 3385` | the first draft | A counted `DEL` left its token without the delete, so the session read the old value. The next draft fixed that. |
| `-decisions -seed 3385` | later drafts | No wrong answer. A decision with an ID of 150 ms ago was asked for again, while a later `INCR` of its key was being decided. Probably the refusal was right, and the oracle did not know yet, since it goes by the journals. |
| `-homes -seed 816` | 082dd313, and with the fix | **Open.** A session gets lasting `TRYAGAIN` after its region has crashed twice. A snapshot just after the first restart gave it the view's local time, which was a guess and lay in the outage. The likely place is `overlay` in gateway/marks.go, for a marked value that has expired. That code is as in a58caa59. |
| `-homes -seed 1000645` | both | **Open.** A plain `DEL` in its key's home gets `TRYAGAIN` after 41 ms, while one replica is paused and two `SET`s race it. |
| `-homes -seed 1001573` | both | **Open, and not traced.** A far plain `DEL` gets `TRYAGAIN` after 1.3 s, at a node whose replicas were moved. |
| `-homes -decisions -scopes -seed 4101336` | both | **Open.** The oracle reports a false miss, but nothing is lost. The nodes evict at 512 KB, and the oracle allows that only after a squeeze. One group logged about 2,000 entries in 0.3 s, and each replica then evicted its five keys. Those that were read were deciders' claims and proposals. Why they came so fast is not known. |
| `-homes -decisions -seed 2101200` | both | **Open, and not traced.** A decision gets `ERR` for a key with no home, which the oracle takes for homed. The other region had been retired, and the key's rule removed 4 ms before. |

With the fix, 19,000 new schedules ran with `-homes`, `-decisions` and their mixes with each other and with `-scopes`. The last four in the table failed, and none had a stale read.
