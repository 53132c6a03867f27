# A volume that was mounted again

- About: a journal that counted as whole without proof
- State: fixed
- Commit: c4635c80
- Test: `TestNoFileSystemIsBelievedAfterItWasMountedAgain`, `TestAKilledContainersJournalIsWhole`, `TestAKilledJournalOnTmpfsIsWholeByItsMark`

**Found by** reading, when [the witness](../../decisions/storage/journal-on-disk.md#what-the-witness-is-good-for) was built.

**How it showed.** A killed journal on btrfs, or under an overlay, counted as whole after its file system had been unmounted and mounted again. A volume that is torn away loses its unsynced batches then, so a group could resume without acknowledged writes.

## The cause

The witness names the mount by its directories in sysfs. Where it found none, the name was empty, and always matched. So did that of a disk whose file system has no directory, since the disk's own outlasts its mounts.

## The fix

No evidence is now no proof. So that a kill still loses nothing, there is more evidence, and any of it will do.

| where | proof that the cache has lasted |
| --- | --- |
| btrfs | Its directory in sysfs, found by its UUID. |
| overlayfs, ZFS | Nothing says which directory is theirs, so every one that there was must still be there. Their numbers only rise, so one hash is enough. |
| any file system of Linux | A mark on the witness's inode in memory (`F_SET_RW_HINT`). |
| macOS | The inode of the volume's device, which is new each time that it is attached. |

The mark had been rejected, since a shortage of memory evicts it. As a further proof it can only help.

| option | why not |
| --- | --- |
| Sync always where there is no name | Several times slower, and unasked. |
| The mark alone | It goes with a container's overlay. |
| Ask whether the witness is in the page cache | Any reader brings it back. |

ZFS and macOS are by reading alone.

## Tests

`TestNoFileSystemIsBelievedAfterItWasMountedAgain` fails without the fix, on btrfs and on an overlay. `TestAKilledContainersJournalIsWhole` and `TestAKilledJournalOnTmpfsIsWholeByItsMark` hold the other side.

## Cost

A kill counts as a loss of power where every proof fails: on an overlay or ZFS if the mark has gone and some other volume has too, in a sandbox with no sysfs and no hints, and on a share under macOS.

The witness has a sixth word. One of 7bc46f7 is believed as that release would, once.
