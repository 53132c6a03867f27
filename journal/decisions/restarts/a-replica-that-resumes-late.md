# A replica that resumes late

- About: a third replica that returns after a restore
- State: current
- Commit: 244807bd
- Test: `TestNodeRestoredFromBackup`

## The problem

`TestNodeRestoredFromBackup` failed twice in about 670 runs. In the one that was examined, twenty writes of the later history, all acknowledged, had become tombstones on every replica.

The journals showed why. The restored pair had served for 2.5 s when the third replica came back. On shards that only the later history had written, one of the pair found nothing amiss and ended its audit. The third heard from that one alone, and so resumed from its disk and opened an audit of its own. When the other found the fork, the founder dated it by the latest open audit, which was the third's. The whole later history then lay in the destroyed window, and since its writes depended on each other, they were hidden.

## Options

| option | verdict |
| --- | --- |
| Date a fork by the earliest open audit | A backup may be from the middle of an older audit. The true window would then be missed, and a replaced value shown. |
| Count only restarts that no replica witnessed | Their record ends with the audit, and a partner that is cut off passes for a witness. |
| **Open no audit beside a partner that was serving at this replica's start** | Chosen. A watermark needs two replicas, so the partner holds every committed write and the group owes nothing to the newcomer's disk. That is already how a takeover is treated. |

Only the last was built. Its directed schedule failed 9 of 20 timings before, and none of 400 after.

## The first rule was too wide

An idle watermark lags, so at first one that stood up to 48 ms before the start counted too. That is also true of a partner that was cut off just before, and missed a write. With one of that write's holders back at once on a copy of its disk, its own token read the older value in 100 timings of 100. The watermark must now be past the start, and a replica that cannot tell yet waits for later answers.

That story failed 21 timings of 100 even without the rule. A watermark that leapt by under 250 ms was taken to show that its group had served all along, which erased a short outage. A leap over an outage now vouches only for its end. None of 600 timings has failed since.

## Wrong guesses

That the random schedules would have found it; no million of them did. And that the story needed only the late start. It also needs a shard that the lost history never wrote, and a backup taken without a restart.
