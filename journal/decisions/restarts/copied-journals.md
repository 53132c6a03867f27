# Telling a backup from a loss of power

- About: telling a backup from a loss of power
- State: replaced in part by [waiting-for-witnesses](waiting-for-witnesses.md)
- Commit: 7063ff99
- Test: `TestOldDisksThatPassForCurrentShowAReplacedValueOnlyUntilAWitnessAnswers`

## The problem

A loss of power gets the benefit of the doubt twice.

- With `--sync=always`, sessions may hold times that no disk records, so up to 650 ms after a journal's last watermark are forgiven. A history that began in that time, after a snapshot, read the fare of 399 with the token that wrote 455.
- When two machines of a group lose power, all that anyone was told is on a disk, so nothing is hidden. With two snapshots in their place, a hold at 455 was shown beside the fare of 399.

We had written both down as beyond help, since the bytes are the same. But most backups are copies of files, and a loss of power leaves each file its inode and its birth time.

## The mechanism

The [witness](../storage/journal-on-disk.md#one-path) names its own file, apart from the boot and the mount. One that names another file is a copy. Each start makes a new file, so a backup from an earlier run shows even when `cp` writes it over the original. The finding stands until the next batch, and from then on in the group's doubts. A copy gets neither benefit.

| option | verdict |
| --- | --- |
| A copy is never whole | Moving a stopped cluster to new volumes would hide all its values. |
| A witness outside the directory, as at 4eca8de | It can tell an old copy from a moved one, but only in one boot and one container, and sweeping such files lost writes. |
| The change time of a file that is never written | It would also catch `cp` within one run. But a container's start may `chown` the volume, and every loss of power would then hide values. Not built. |
| Forgive nothing unless a journal was cut short | Also after a kill, the only disk with a session's last stamp may be the one that is destroyed. |
| **A copy is whole, and proves nothing past its end** | Chosen. |

The price is paid when directories are moved *and* another disk of the group is lost, or loses power. A session whose last time only that disk had is then refused for good. With every restart of an intact disk marked as a copy, that was 4 of 6,847 chaos schedules, and each had such a second fault.

**A wrong guess:** that dropping the forgiven times was enough. The test on real processes still failed now and then. A busy node's copy holds staged entries, which a restart stamps at the ceiling, and that stamp counted as the last time served. After a loss of power it rightly stands in for the true stamp. In a copy it now counts as a single moment.

## What stays

A snapshot of a whole volume keeps inodes, and so does a copy that is written over the files of the same run, if that was killed.

**Two disks, with the third replica out.** No system can do better here. In one history, two machines lose power at time t. In the other they are snapshotted at t, acknowledge a write, and are put back. If no other node heard of that write, every node and disk is the same in both, and so is a new session's request. It gets the same answer. In the first history that must be the value, or an acknowledged write would be lost with its disks intact. So in the second it is the value too, though that was replaced. The writer's own token differs, and gets `LOST`.

The argument does not cover a node of another shard that took a dependent write. Tokens have times and no shards, so that node cannot tell either, unless it heard the two run on for 1.4 s. If the third had been out for 250 ms, the group now [assumes the worse](asking-before-hiding.md#what-times-cannot-tell).

**Every disk, with `--sync=always`.** This could be closed, and is not. A write's stamp is given after its second sync, so no disk has it when the session gets it, and a token of either history can have the same time.

| option | price |
| --- | --- |
| Refuse such tokens | Every session that was active at a loss of power is aborted, which is what that mode is there to prevent. |
| Hand out only times that a synced watermark covers | A third sync in each write, and readers and other regions wait for it too. |
| Stamp an entry before its sync | A slow disk stops its replica's watermark, and concurrent logs still leave a window of the clocks' skew. |

None was built.

## Copies from the same run

We had rejected change times, since a `chown` would have made a journal a copy, and cost its values. Since groups [wait for witnesses](waiting-for-witnesses.md) there is a milder verdict: whole, but not provably current. The witness now records the manifest's change time after each write of that, and any other time gives this verdict.

| other way | why not |
| --- | --- |
| The witness's own change time | It is mapped, and some file systems date such a file when they write it back. Every kill could then lose its proof. |
| A marker that is renamed at each sync | No `chown` disturbs it, but a backup of a running node would meet files that vanish. |

A machine that is put back with its memory has its change times put back too. Every byte that a node can read is then as after a kill at that moment, when it must serve. The same holds for a tool that skips an unchanged manifest, if the copy is from after the last sync before a kill. `TestOldDisksThatPassForCurrentShowAReplacedValueOnlyUntilAWitnessAnswers` shows what holds then.
