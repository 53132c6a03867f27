# Each crash during a checkpoint added a copy to the disk

- About: a copy on disk for each crash
- State: fixed, but for a planned restart of a replica with tombstones on disk
- Commit: 1c4b2e2e
- Test: `TestACheckpointThatWasCutShortIsResumed`, `TestACheckpointThatCrashesCutShortIsResumed`, `TestCrashesDuringACheckpointAddNothingToTheDisk`

The project's own records admitted it.

## The cause

A restarted node found its journal as long as before, and began a new checkpoint behind the broken one. Nothing is dropped until one ends.

## The fix

A checkpoint is named by its segment, in a record that follows every replica's beginning, and each replica's last step repeats the name. A node that starts with older segments resumes it, for the replicas that had not finished.

- The replica that was under way starts again. Its cursor was the first idea, but a replay leaves records in other places than they were: unsettled, or in the table and not the archive. So a crash still added up to one replica's worth; see below.
- It resumes before the first tick. The journal may have an entry and not yet the tombstone that beats it, and only a checkpoint under way keeps that from being purged.

## Tests

`TestACheckpointThatWasCutShortIsResumed` for the host, and `TestACheckpointThatCrashesCutShortIsResumed` in the simulator, whose random crashes resume checkpoints too.

## The cost

One small record for each replica in each checkpoint. Released journals have no name, and begin again as before.

## The replica that was under way

| option | outcome |
| --- | --- |
| Skip the live values below the journalled cursor | Not built. A replay revives a value that was evicted. Its tombstone may have been in the archive, which is written last. The journal would then keep neither, and an older write could win. |
| Drop the broken part | Not built. Its frames share batches with acknowledged writes, and each checksum covers all before it. |
| **Leave out what the broken part has, byte for byte** | Chosen. It asks nothing of where a record lay, or of what became of it. |

A replay notes a digest of 128 bits for each record and entry that follows a checkpoint's name, and forgets them at that replica's end. The resumed checkpoint walks the whole store, and journals only what has no digest there. A checkpoint that begins the journal is never resumed, so an ordinary replay hashes nothing.

It costs 16 bytes of heap for each such record, until that replica is done. A record that has changed since is written again, and so is an entry that has settled into a record. A planned restart reads no journal, and so has no digests; see below.

`TestCrashesDuringACheckpointAddNothingToTheDisk` was an expected failure, and passes. `TestACheckpointThatLeavesOutWhatItHadWrittenLacksNothing` fails if too much is left out.

## After a planned restart

Here the cursor is good, since the next process inherits the table with every record in its place. So the cursor goes with the kept memory, in the record that names the checkpoint. The resumed checkpoint writes the unsettled entries again, and goes on from there. No journal's format changes.

Tombstones in an archive are the exception. They are replayed into the table, perhaps behind the cursor, and the checkpoint would never write them. A replica that has any starts again, as before. That loss was reasoned, and not shown; `TestAKeptCheckpointStartsAgainIfTombstonesAreArchived` holds the rule.

In `TestPlannedRestartsDuringACheckpointAddNothingAndLoseNothing`, twelve restarts had grown the journal by 926 KB for 500 KB of keys. It now stays under 625 KB. The test loses keys if the cursor is moved on by an eighth.

Three real nodes with 200 MB were restarted together 18 times under writes, in a build that printed its cursor. 23 replicas went on from the middle. After seven compactions every node was killed, and each then had all 50,000 keys.
