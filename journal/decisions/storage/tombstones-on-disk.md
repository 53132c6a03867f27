# Expiry, and tombstones on disk

- About: expiry, and remembering deletes
- State: current
- Commit: 463284a5

## The problem

Ordinary traffic ended in `OOM` with almost nothing stored. An expired value waited for a sweep that took a minute. Every expiry, eviction and delete left a tombstone, which stayed for 60 s and until all 18 replicas had settled it, so one dead node kept them all. Deletes of absent keys took 1 GB in 16 s on a limit of 64 MiB.

## Why something must be kept for each key

A write's ID is good for 60 s. If `SET`, `DEL` and a retry of the `SET` come in that order, the retry must lose. A first write with an equally old ID must win. Only a record of the key tells them apart.

| option | verdict |
| --- | --- |
| Forget early, and refuse IDs below a mark | IDs would not be good for 60 s. |
| Forget early, and store a late write as evicted | Right only under `--evict`. A replica that returns would have to drop all that lies below the mark. A second mechanism. |
| Forget early, and let a late write win everywhere | It must be committed again above the mark, and could then beat a later write that had it in its past. |
| A hash table on disk | One read and one write of a page for each tombstone, at random. Estimated at 4 to 8 µs, which is more than a replicated write. |
| Pebble | Its own goroutines, memory and write stalls, inside a state machine that the simulator drives. No way to drop by age while merging. |
| **Sorted runs in a scratch file, merged in tiers** | Chosen. The protocol and the purge rule are unchanged, so last-writer-wins stays exact. |

None of the rejected ones was built.

## How it works

Tombstones stay in the table up to 1% of the limit, so a large node in good health never touches the disk. Beyond that, the shard with the most writes a run. Memory keeps 16 bytes for each page of 8 KiB, and since [a later change](../../bugs/storage/time-limits-that-stay-open.md#a-million-keys-that-expired-behind-a-cut) a filter of 128.

A read needs no lookup, since an absent key and a tombstone are the same miss. Each run records its highest version and stamp, so a prompt write needs none either. Only a late write, a fill whose miss is older than the run, and `WP.LOAD` read the disk: a page's directory, and then only the record that matches ([why](journal-on-disk.md#a-slow-replay-after-a-cut)).

The file is not durable. Checkpoints and copies carry its tombstones, and a replay archives as it goes. So the journal grows with them: a dead node or region now costs disk and no memory.

Deletes of absent keys free nothing, so each node allows them the larger of its limit and 256 MiB a minute, and answers `BUSY` beyond.

## Finding what has expired

| option | verdict |
| --- | --- |
| Sweep faster | A pass a second over 60 million keys is several cores. |
| A timer wheel with an item for each key | Memory follows overwrites, unless items are moved or the slow sweep enrols them. |
| **The earliest deadline of each bucket of 8 to 32 keys** | Chosen. At most a byte a key, no item to keep in step, and the same structure finds tombstones to purge or archive. |

A bucket is looked through only when something in it is due, and a pass runs every 250 ms.

## Results

Three nodes, on a busy machine, one run each.

| load | before | after |
| --- | --- | --- |
| 5 MB/s of values that live 1 s, limit 128 MiB | `OOM` after 26 s; with `--evict`, a quarter of the lasting keys gone | no refusal and no eviction in 45 s |
| deletes of absent keys of 1 KB, limit 64 MiB | 1 GB resident | 80 MiB at most; `BUSY` after 250,000 |
| a dead node, and tombstones of 1.5 times a limit of 48 MiB | `OOM` | 4 MiB counted, 71 MiB resident |
