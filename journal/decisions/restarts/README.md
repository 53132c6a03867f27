<!-- Generated by: go test ./test/manual -rewrite -->

# Decisions: restarts and disasters

14 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A replica that resumes late](a-replica-that-resumes-late.md) | a third replica that returns after a restore | current |
| [What is shown after writes are really lost](after-a-loss.md) | what is shown once writes are lost | current, but [less is hidden](../../bugs/recovery/what-a-loss-spares.md) and [writers are told](../../bugs/recovery/writers-after-a-loss.md) |
| [Asking before hiding](asking-before-hiding.md) | asking what depends on a loss before hiding values | replaced in part by [waiting-for-witnesses](waiting-for-witnesses.md) |
| [Disks that are whole, and old](backups.md) | disks that are whole, and old | open |
| [A write that only its coordinator kept](commit-before-reply.md) | a write that only its coordinator kept through a restore | current |
| [Telling a backup from a loss of power](copied-journals.md) | telling a backup from a loss of power | replaced in part by [waiting-for-witnesses](waiting-for-witnesses.md) |
| [Eras: telling old sessions from new without a clock](eras.md) | telling old sessions from new without a clock | current |
| [Holes in recovery](holes-in-recovery.md) | stale reads after old disks, and a region's loss of power | open, but its [16 restarts](../../bugs/recovery/many-restarts.md) are fixed |
| [Reading while a restored region rejoins](reading-through-a-reunion.md) | a stale read and needless refusals as a restored region rejoins | current; its [early `recover`](../../bugs/recovery/recovering-under-a-restored-map.md) is fixed |
| [Coming back: taking a seat, resuming, refounding](restarts.md) | the three ways in which a replica comes back | current, but a move is replaced by [handing-a-replica-over](../../bugs/recovery/handing-a-replica-over.md) |
| [Serving while images load](serving-while-images-load.md) | a node starts before its images are loaded, and each shard rejoins its group as soon as its own is | current |
| [Upgrading loaded clusters](upgrading-loaded-clusters.md) | upgrades from every release by the changelog's steps, and old clients | current |
| [Upgrading what cannot be proved](upgrading-what-cannot-be-proved.md) | 4eca8de's killed journals, and its readers' tokens | current |
| [Waiting for witnesses](waiting-for-witnesses.md) | which groups wait, and what ends the wait | current |
