<!-- Generated by: go test ./test/manual -rewrite -->

# Decisions: storage and memory

29 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A copy with no object](a-copy-with-no-object.md) | the store's short path for a plain entry, and the bytes of an entry | current |
| [A restart that keeps memory](a-restart-that-keeps-memory.md) | planned restarts and upgrades with no replay | current |
| [A slow third replica](a-slow-third-replica.md) | when a write takes the disk at once | current |
| [A store in shared memory](a-store-in-shared-memory.md) | readers in other processes, with no lock | replaced |
| [A mapped tail for the journal](a-tail-for-the-journal.md) | appending with no system call | current |
| [A change of TTL beside a fill](a-ttl-change-beside-a-fill.md) | an `EXPIRE` that a fill undid, and one that cancelled a fill | current |
| [A change of TTL that finds nothing is a delete](a-ttl-change-that-finds-nothing.md) | an `EXPIRE` of an evicted key, and a late extension | current |
| [Bounding the first step of a copy and of a checkpoint](bounded-steps.md) | copies and checkpoints in small steps | current |
| [Cheaper settling](cheaper-settling.md) | what each copy of a write costs | replaced |
| [Values are compressed once, with dictionaries that travel ahead of them](compression.md) | compressing once, with dictionaries that travel ahead of their values | open |
| [Converting old journals once, in place](converting-old-journals.md) | one frozen reader of old formats, and a conversion that needs no second copy and keeps the journal's proofs | current |
| [An entry is the same bytes in message, log and journal](entries-as-bytes.md) | what a copy of a write costs from its coordinator's log to 17 other replicas, and what was done about it | current |
| [What to evict](eviction.md) | what to evict | current, but [its tombstone loses to the value](../../bugs/storage/evictions-that-travelled.md) |
| [Headroom across regions](headroom-across-regions.md) | large writes that overfilled another region | current |
| [Flow control by headroom](headroom.md) | slowing writers before memory fills | open |
| [Images](images.md) | checkpoints and copies as files of records, which a start loads on every core | current |
| [The journal on disk: write(2), chained checksums and a witness](journal-on-disk.md) | appending, and proving a journal whole | current, but appends go to [a mapped tail](a-tail-for-the-journal.md) |
| [Large collections](large-collections.md) | a head and B+ trees of pages, as ordinary records that only deciders write | open |
| [Large replies and half-sent commands](large-replies.md) | the memory that large replies take | current |
| [Large writes and the bound on resident memory](large-writes.md) | the memory that large writes take | open |
| [One record and one merge](one-record-and-one-merge.md) | which record of a key wins, and what a record stores | current |
| [Nothing settles into full memory](settling-into-full-memory.md) | one place that judges room | current |
| [Writes that cannot be shown yet wait on disk](spilling.md) | writes that wait on disk | current |
| [Settled versions live in packed slabs behind an ordered index](table-in-slabs.md) | values off the Go heap | current |
| [The door](the-door.md) | the relay as a machine's entry server: built, measured and taken out | open |
| [Expiry, and tombstones on disk](tombstones-on-disk.md) | expiry, and remembering deletes | current |
| [A default limit of 70%, and three times that on disk](using-the-machine.md) | the default memory limit, and the disk that a node needs | open |
| [What waits for the disk](waiting-for-the-disk.md) | which replies wait for a sync | current |
| [What an expiry costs](what-an-expiry-costs.md) | why the calendar has small buckets, and visits them in batches | current |
