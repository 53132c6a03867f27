# A cluster that was put back from backups went on deciding

- About: a cluster from copied files went on deciding
- State: fixed, but for snapshots of volumes
- Commit: 5d306916
- Test: `TestRetirementMovesNoHomeIntoAHalt`, `TestACopyOfAnOpenJournalShowsThoughItIsWrittenOverTheClosedOne`, `TestDecisionsHaltOnceAWholeClusterIsPutBackFromCopies`

**Found by** reading, by a model. It was a stated limit.

**How it showed.** Every directory was put back from a copy, without `--restored`. No node knew of the later history, so the groups resumed as after a crash. A counter went back, and a hold that had been granted since could be granted again.

**Cause.** Only a recorded loss halted a shard. The nodes had noticed that their files were copies, but used that only to judge tokens.

**Fix.** A group that starts from a copy, and has no two original disks, records when. That halts its decisions until `home resume`, and older IDs then get `BADID`. The group keeps its values, and its deciders go on from their last batch, since a copy is a state that a crash could have left.

An independent test of the fix, by a model, found that status hid this halt until a decision was asked for. So a planned retirement could move every home to such a region, with no word. Status now always shows it. A planned retirement refuses to move homes into a halt that status shows (`TestRetirementMovesNoHomeIntoAHalt`), and the commands that move homes name any home that is halted.

**Not chosen:** to count it as a loss. That would end sessions, and could hide the values of a cluster that had only been moved.

**Cost.** A backup looks just like a directory that was moved. So moving two of a group's directories at once halts its decisions too. A node also remembers that its files were once a copy until its group's next audit. So a group whose directories were moved one by one halts once, if all its machines are then rebooted together. The journal has a new optional field.

**A backup that was written over the files.** An independent test of restores, by a model, backed up running nodes with `cp -a`, stopped them, and copied the backups over the originals. A hold was granted twice. The witness had kept its inode, so the journal was only unproved, and no copy. A journal now makes a new witness as it closes, as it already did on opening (`TestACopyOfAnOpenJournalShowsThoughItIsWrittenOverTheClosedOne`). We first counted any open journal with a changed manifest as a copy. That also catches nodes that were killed, but a `chown` at a container's start would then halt decisions after every crash of a group, so it was not kept.

**What stays.** A backup from the last 5 s of a run that was killed, if it is written over the files, passes for a `chown`; [an older one shows](../recovery/a-backup-over-a-killed-node.md). A snapshot of a whole volume keeps its inodes, and [cannot be told from a reboot](../../decisions/restarts/copied-journals.md#what-stays). Only `--restored` halts that. An import into a new cluster [halts nothing either](../rows/a-hold-after-an-import.md).

**Tests.** `TestDecisionsHaltOnceAWholeClusterIsPutBackFromCopies`, `TestStatusTellsOfAStartFromCopiesBeforeAnyDecision` and `TestDecisionsGoOnIfAGroupHasTwoOriginalDisks`.
