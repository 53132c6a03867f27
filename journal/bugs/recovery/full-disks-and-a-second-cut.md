# A whole journal that lost its proof

- About: a whole journal that lost its proof
- State: fixed
- Commit: b611d519
- Test: `TestAFullDiskLeavesTheJournalWhole`, `TestAStartThatIsCutShortKeepsTheProof`, `TestDiskErrors`

Found by an independent test of disks and memory, by a model.

## How it showed

- Three disks of one size filled together. The nodes stopped, the disks were enlarged, and after the start 8,010 of 13,667 acknowledged writes were missing and every session got `LOST`. Every byte was on the disks.
- With `sync = "always"`, a second loss of power just after "journal replayed" ended every session.

## The cause

Both withdrew the proof that a journal is whole, though no promised batch could be gone. Any failed write marked the journal as failed. `Open` durably cleared the mark of being always synced, and the host set it again only a few syncs later.

## The fix

The proof is withdrawn only when a promised batch may be gone.

- A *write* that finds no room stops the journal as a kill would. `Close` then syncs the segments and the tail where they are, which needs no room, and marks a clean stop. So the machine may be rebooted to enlarge its disk. A *sync* that fails stays fatal, whatever its cause, since the system may have dropped the pages.
- `Open` leaves a whole journal marked as always synced, which is true while nothing new is promised. The host sets the mark either way before it serves.

Carrying over only the old mark would have left a cleanly stopped `background` journal open to the same cut. Writing `Clean` in `Open` is wrong, since nothing clears it.

The host already sends nothing once an append has failed, which the first part now relies on.

## Tests

`TestAFullDiskLeavesTheJournalWhole` and `TestAStartThatIsCutShortKeepsTheProof`. `TestDiskErrors` demanded the old verdict for a full disk. It now demands it for `EIO` at the same points, and for a full disk whose sync fails too.

## Cost

One more sync at a start in `background` mode. No format changed. A fault on the mapped tail, which is how a full copy-on-write file system may show, cannot be told from a failing disk and stays fatal.
