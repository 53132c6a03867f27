# Forwarding while the disk blocks

- About: a node that freezes with its disk
- State: open
- Commit: 7e4a637b
- Test: `TestANodeWhoseDiskBlocksStillAnswersReads`

This is **open**. A node whose disk blocks freezes, for reads too, as [the journal's one path](../../decisions/storage/journal-on-disk.md#one-path) foresaw. A fix was built and measured, and was not kept.

## What was built

- **Stores to the journal's mapped files count as system calls** to Go's runtime, and so does the write of a segment. A thread that waits there then keeps neither its processor nor the collector.
- **A goroutine of its own appends.** The holder of the node's lock hands it the batches, and waits for 50 ms. On one processor that needs no other thread. Frames go to the links only after the append, and no longer before it.
- **After 50 ms the node is adrift.** What it had gathered for peers and clients stays back. Its replicas get no frame and no tick, and answer `Elsewhere`. Its gateway forwards every call, through a second buffer for each link.
- **Once the append returns,** each link on which a frame was skipped is broken, and the usual repair follows.

## What it did

| check | before | with it |
| --- | --- | --- |
| `TestANodeWhoseDiskBlocksStillAnswersReads` | fails | passes |
| bookings in three regions, beside two freezes of 8 s, with no node excused | not run | none of 37,414 calls refused or slow, and no wrong answer |
| nodes' CPU for 60,000 operations a second, with a sound disk | 12.9 s (12.7 to 13.1) | 16.0 s (15.7 to 16.7) |

The last is the median and range of three runs of 5 s, with six nodes and the load on four cores of a quiet machine. The others are one run each.

## Why it was not kept

Every node would pay 24% more CPU at all times. That alone would not rule it out, but it was not yet safe. These come from reading it, and none was shown or mended:

- A checkpoint that ends while the node is adrift drops the old segments before its last frames are appended. Checkpoints, rotations and stops must wait for the disk, so a block that begins in one still freezes the node. So does one that begins in the scratch file.
- The calls that had finished in the blocked flush stay unanswered. Their connection now answers `PING`, so a client does not hedge them, as it does today. Each kind of call needs a refusal that withdraws its result.
- A disk that is only slow, or a pause during an append, would break all of a node's links.
- The simulator has no node that forwards while its replicas stand still, so nothing checks what such a gateway may take from their unjournalled times.
- A fault on a mapped file, as on a full copy-on-write disk, would end the process in place of a clean stop.

The cost was not traced. A next try should begin there, and with that state in the simulator.
