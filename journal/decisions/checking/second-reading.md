# A second reading of the fast paths

- About: a review of the fast paths
- State: current, but [the ring in shared memory](../storage/journal-on-disk.md#one-path) is replaced
- Commit: ace0c0b9
- Test: `TestContainersKilled`, `TestBlockedDisk`

## The problem

The ring in shared memory, rounds, eras, back-pressure and the new repair were written quickly, each with tests for the cases that its design had in mind. We read them again against the four promises and against what they rely on, looking for cases that no design had in mind.

## What was wrong

Each fix has a test.

| finding | cause | fix |
| --- | --- | --- |
| **Killing every container lost acknowledged writes.** In `TestContainersKilled`, even the first of 100 was gone. | Up to a second of the journal waited in `/dev/shm`, which a container loses on stopping. With its defaults, logind also empties it when an ordinary user logs out. | The ring is used only in the host's IPC namespace, by root or a system user. Elsewhere each batch is one `write`. |
| Moving a killed node's directory dropped its last writes. So did starting another journal at the same path under other mounts. | Rings were found by path, and deleted when that path held something else. | They are found by the journal's ID. One made under other mounts stays as long as its witness. |
| A copier showed a spoiled fill until the source withdrew it. After a restart from a checkpoint, so could any seat. | A copy carried each key's winner, but not the stamps of the writes that had lost. | Those stamps go with their key's record. |
| The clients gave `OOM`, which says that nothing was written, for a write that may have landed. | The refusal came to a retry or a hedge. | They give `TRYAGAIN` then. |
| Nodes could begin new eras without end, so that every session got `LOST`. A unit test shows it; no schedule has. | With an era ahead of every clock, each node took the other's for older than its own, and outbid it. | A node whose own era is in the future outbids only a sender whose clock is ahead. |
| A copy that skips old values could leave a seat without some for good. This too is by reasoning. | It skips those below the copier's purge line, which waits neither for a retired region's last writes nor for a group that began again on slow clocks. | A source that knows of a retirement or a loss skips nothing. |
| A session that only wrote was never told of a loss. | Only reads were checked. | A shard that was lost checks writes too. |

## Choosing where the ring may be used

The ring has [since gone](../storage/journal-on-disk.md#one-path).

| option | why not |
| --- | --- |
| A warning or a flag | The default would still lose data. |
| A ring mapped from the journal's own directory | Writeback protects its pages, and the next store then waits for the disk, which the ring exists to avoid. A full disk could also arrive as `SIGBUS`. |
| No ring anywhere | Hosts would again have [appends that sleep](../storage/journal-on-disk.md#appends-did-block) for 6 to 26 ms. |
| Looking for `/.dockerenv`, or the mount's name | A runtime that we do not know would count as safe. |

Container runtimes tie `/dev/shm` to the IPC namespace, and the kernel gives the host's a fixed number. Whatever we cannot identify takes the slower, safe way. We did not measure a node in a container. `TestBlockedDisk` expects the ring, and so needs a host.

## What remains

- **Other shards still take the writes of a session that depends on a loss.** Only the lost shard knows how far it recovered. Refusing every older session everywhere would turn the loss of one group into an outage of all, and writes made before the loss was known are visible anyway.
- An administrator who empties a host's `/dev/shm` between a kill and a start loses what a loss of power would. The journal then says that it is not whole.
- Frames in the journal have changed since `first-version` under the same format number, as nothing was released. From the first release on, such a change needs a new one.
- Entries of one frame share up to 64 KiB, and the memory limit counts only each entry's own bytes. A few long-lived entries in many frames could hold more than is counted. We have not seen it.

## What held

These were read, and not tested further.

- **No journal is wrongly whole.** Bytes from a ring pass the same chain as any others, and the witness must agree with the end. A ring's pages are claimed by a write, so a full `/dev/shm` gives an error and no `SIGBUS`. Its directory must belong to the user.
- **How far a view holds.** Every entry that beats the one shown is hidden by its stamp or by a dependency, and `KeepHidden` stops short of whichever it is. Entries not yet in the store lie beyond the watermark.
- **Rounds.** Frames leave only after the `collect` that journals them, and with `--sync=always` one goroutine does all the collecting. A reply that waits for a round always has a signal pending, and closing a connection flushes it.
- **Refusals by a server.** `BUSY` and `OOM` are given only once every copy of the write has been refused before it was logged.
- **Partial backlogs.** A part vouches only for the time before the first entry that is left, and a plane that stands by vouches for nothing.
