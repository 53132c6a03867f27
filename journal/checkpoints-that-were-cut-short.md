# Each crash during a checkpoint added a copy to the disk

The project's own records admitted it.

## The cause

A restarted node found its journal as long as before, and began a new checkpoint behind the broken one. Nothing is dropped until one ends.

## The fix

A checkpoint is named by its segment, in a record that follows every replica's beginning, and each replica's last step repeats the name. A node that starts with older segments resumes it, for the replicas that had not finished.

- The replica that was under way starts again. Its cursor was the first idea, but a replay leaves records in other places than they were: unsettled, or in the table and not the archive. So a crash still adds up to one replica's worth, which is little unless a node has very few.
- It resumes before the first tick. The journal may have an entry and not yet the tombstone that beats it, and only a checkpoint under way keeps that from being purged.

## Tests

`TestACheckpointThatWasCutShortIsResumed` for the host, and `TestACheckpointThatCrashesCutShortIsResumed` in the simulator, whose random crashes resume checkpoints too.

## The cost

One small record for each replica in each checkpoint. Released journals have no name, and begin again as before.

## What is left

`TestCrashesDuringACheckpointAddNothingToTheDisk` is expected to fail. These were weighed on paper, and not built.

| option | why not |
| --- | --- |
| Skip the live values below the journalled cursor | A replay revives a value that was evicted. Its tombstone may have been in the archive, which is written last. The journal would then keep neither, and an older write could win. |
| Drop the broken part | Its frames share batches with acknowledged writes, and each checksum covers all before it. |
