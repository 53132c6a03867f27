# A backup that was written over a killed node's files

- About: a restore that halted no decision
- State: fixed, but for the last 5 s
- Commit: 2f6d9da3
- Test: `TestACopyShowsThoughItIsWrittenOverAKilledJournal`, `TestARenewalKeepsTheProofOfAKilledJournal`

**Found by** reading, by a model. It was [what an earlier fix left](../decisions/decisions-after-a-restore.md).

**How it showed.** A running journal was copied, went on, and was killed. The copy was written over its files. It then opened as an original, so its group would not have halted decisions.

**Cause.** A copy shows because its witness names another file. A new witness was made only at a start or a clean stop, and `cp` keeps the inode that it writes over.

**Fix.** A running journal makes a new witness every 5 s. It is renamed over the old one, so no backup meets a file that vanishes, but for the draft. A `chown` does not disturb it.

The draft is synced in the background before it takes the name. Otherwise a snapshot of the volume could hold an empty witness, and a copy of that would not show. While it is renamed, each append goes to both files, so a kill at any moment keeps its proof.

**What stays.** A backup from the last 5 s before the kill.

**Cost.** One small file and one sync every 5 s, which no append waits for. The format is the same.

**Tests.** `TestACopyShowsThoughItIsWrittenOverAKilledJournal` and `TestARenewalKeepsTheProofOfAKilledJournal`.
