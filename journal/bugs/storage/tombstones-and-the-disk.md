# Short-lived keys outgrew the documented disk

- About: short-lived keys beyond the documented disk
- State: open
- Commit: 71de4146
- Test: `TestWritesAreRefusedOnceTombstonesFillTheirPartOfTheDisk`

**Found by** an independent test of storage, by a model.

**How it showed.** 15,000 writes a second of 200-byte keys with a TTL of half a second took 445 MiB of disk, where the manual allows 296.

**Cause.** Each expiry leaves a tombstone for a minute, in the scratch file and in every checkpoint. No budget counted them.

**Fix.** A node sums the tombstones of short-lived keys that it has archived in the last minute. While six times that, and twice its data, would pass the bound, its shards refuse writes with `OOM`. Older tombstones are there because a purge waits for a node or a region, so they count as waiting writes do, and a cut causes no refusal.

**Wrong guesses.** Four times a minute's tombstones passed one run, and took 353 MiB in the next: a run of the archive outlives most of its tombstones. Counting the archive's whole size would refuse writes for a minute after a long cut had healed. Counting every delete would let deletes of absent keys keep writes out, and keep a full cache full after it had been emptied.

**What is left.** A node that evicts promises to refuse no write, and its tombstones grow with the rate of writes without limit. Both promises cannot hold, and it keeps the first. To keep both, the minute for which old IDs are taken would have to shrink under pressure, by agreement of every region. Deletes of absent keys have their own allowance, of at least 256 MiB.

**Test.** `TestWritesAreRefusedOnceTombstonesFillTheirPartOfTheDisk`.

**Cost.** Availability: the run above now has more than half of its writes refused, even on a disk with room. A larger `memory-limit` raises the allowance.

## Two tries at what is left

Both ran once in the simulator, and neither was kept.

| tried | disk | outcome |
| --- | --- | --- |
| A node that evicts counts its tombstones too. | 200 MiB for 539, where 248 is the bound | Writes got `OOM` after 8,631 of 23,162 keys, and such a node promises to refuse none. |
| Tombstones of keys that lived over a minute count three times. The bound's fixed part was left out. | 102 MiB for 112, where 96 is the bound | It still passed the bound, and writes got `OOM` with a quarter of the keys still to come. |

A node that evicts may miss any key. So it could replace its oldest tombstones by one time, and evict at once whatever arrives with a lower version. Fills, decided values and copies to nodes that do not evict would all have to know of that time. It was not built.
