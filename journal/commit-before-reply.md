# Journalling a commit before its reply

## The problem

`TestNodeRestoredFromBackup`, with twelve nodes and a snapshot, failed in 2 of 19 runs. In the one that printed its values, the last write but one had gone back to its older value for good, while the write after it was shown. In that story one replica is down, a second is rolled back, and the third is killed milliseconds after the writes.

We found the cause by reading, and did not trace a failing run. A coordinator journals an entry before it sends it, but wrote the frame that marks it committed only with some later write. Its peer could tell it again, unless that peer's disk is rolled back. The entry then looks uncommitted on the only disk that has it, and a refounding drops it.

## Options

| option | verdict |
| --- | --- |
| Keep uncommitted entries at a refounding | Not built. Their final stamps are unknown, and the refounding's loss is worked out without them. |
| **Write the frame before any output leaves** | Chosen. It is one more append to [the mapped tail](a-tail-for-the-journal.md) in a flush that commits. The test then passed 72 of 72 runs. Its cost was not measured. |

## What is left

The frame is written, not synced. If the coordinator loses power in place of being killed, while one peer is out and the other is rolled back, the entry can still be dropped. No test covers that.

With the change, on a crowded machine, `TestRegionRestoredFromBackup` with `--sync=always` once gave a session a needless `LOST`. It then passed 24 runs each with and without the change. We did not find the cause.
