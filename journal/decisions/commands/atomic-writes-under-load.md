# Five faults around atomic writes

- About: marks that erased fills, full keys and large records
- State: current; its [bursts](../../bugs/writes/a-burst-of-atomic-writes.md) and [crowds of reads](../../bugs/storage/tokens-that-nobody-can-cover.md) are fixed
- Commit: f76c1c2f

The simulator passed all five at cd69611. Real nodes showed them.

## A mark erased a filled value

A mark's dot was a rival to fills from the first step. So an atomic write erased filled and imported values as it began, and for good if it then failed.

| option | result |
| --- | --- |
| give marks no dot | A fill then beats a committed write that lies below its tombstone, where readers do not look. |
| each mark keeps its own dot, which counts only against a fill above the mark | Chosen. Readers look up the higher marks anyway. |

A stored mark grew by 8 bytes, so a key takes 768 in place of 1,024. Marks in older journals have no dot, and keep their old meaning. An uncommitted write that is older than the key's delete still drops the fill, which is a miss.

The oracle had let any issued write excuse a missing fill. Without that excuse it fails 12 of 4,000 schedules at cd69611.

## A burst left its keys `BUSY` for a minute

Marks of failed writes stay for a minute, unless a higher write succeeds. A full key refused that write too, and the count left out marks that were not yet confirmed. These are now counted, and a full key takes one mark about every 0.3 s, so that its spare room outlasts the minute. One success clears the rest.

That is one more threshold. A single mark for each deciding shard, looked up by key, would need no limit, and is not built. Bursts still time out, and until a write succeeds a read looks up every mark: 200 pipelined reads were refused after 1 burst of 8. A schedule makes at most 384 writes, so none could fill a key.

## A large commit record got small reads refused

A read that met a mark fetched the whole record. The replica now returns only the reader's keys, and withholds large values as it does elsewhere. With a 1 MB write twice a second, refused reads fell from 11,290 to none, and peak memory from 633 to 105 MiB. The simulator's values are under 50 bytes.

## Overwrites slowed convergence

Replaced entries were skipped only as they were sent, so during a cut they filled the logs, and healing had to copy whole shards. Logs now drop the replaced entries that they keep only for a region that stands still. Beaten marks and retired records count as replaced. Convergence fell from 1.83 to 0.19 s, and is 0.16 s with atomic writes. Small values and the longest links were not tried.

## Reads that waited in vain held up the others

Reads of a token that cannot be covered, or of a group that is down, filled the host's window. They are now exempt from it, as held writes were. Beside 4,096 of them, the median of a sound `GET` fell from 206 ms to under 6. With 16,384 the node's thread is saturated, and sound reads take up to 290 ms. The simulator has no host.
