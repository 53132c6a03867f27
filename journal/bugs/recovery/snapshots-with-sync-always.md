# A write just after a snapshot

- About: a write just after a snapshot
- State: open
- Commit: 748c896a
- Test: `TestARestoredZoneHidesNothing`, `TestAHistoryThatBeganJustAfterASnapshotIsRefused`

**Found by** reasoning ([telling a backup from a loss of power](../../decisions/restarts/copied-journals.md)), and shown on a real volume by an independent test, by a model.

**How it showed.** Three nodes synced always. Their volume was snapshotted, a session wrote 50 ms later, and the snapshot was put back. That session's token read the value that it had replaced.

## The cause

Tokens got times that no disk showed: a write's stamp is given after its entry is synced, and horizons followed unsynced watermarks. So after a loss of power, up to 650 ms past the journals' end had to be forgiven. A snapshot has the same bytes, and got the same benefit.

## The fix

With `sync = "always"`, a token gets no local time until a disk shows it (`shown.go`).

| time | waits for |
| --- | --- |
| A write's stamp, to its writer | a sync of the commit at its coordinator |
| The same, to a reader or another region | a sync at the replica that shows it |
| A horizon | a synced watermark |

Three whole journals then need no margin, as was already so without that setting. If one of the three is not whole, the margin is forgiven as before. The stamp that a restart gives to staged entries no longer counts as the end of the disk, or a busy node's snapshot would have kept 400 ms of it.

**Found on the way.** With the new timing, `TestARestoredZoneHidesNothing` failed; at the release it does in 1 of 60 timings. A replica resumed on one peer's stale answer while the other already reported a fork, and so lost the record of where its disk had ended. It no longer resumes then.

## What stays

Snapshots of different moments: another group's later disk vouches for the times between, until some replica knows better. And a session whose time lies within the clocks' skew of the snapshot.

## Tests

`TestAHistoryThatBeganJustAfterASnapshotIsRefused`. In 15,000 schedules that all synced always, with their blackouts, no session got a needless `LOST`.

## Cost

Only with `sync = "always"`: three syncs in a row for each write, where there were two. A read of a key that was just written waits for one, and so does the stream to other regions. An idle node syncs about 40 times a second.
