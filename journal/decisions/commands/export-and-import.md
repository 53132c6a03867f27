# Export and import

- About: backups and migration beside live writes
- State: current
- Commit: 5838cee8

**Problem.** Waypoint had no backup and no way in from Redis. An import runs beside clients, so it must not undo what they write.

## Writing

| option | verdict |
| --- | --- |
| `SET` for each row | It beats every earlier write, which is the opposite of what is wanted. |
| `WP.SET` with an old ID | An ID is good for only 60 s, and a row that is new by that much still beats older values. |
| a dated fill, as `waypoint fill` sends | Chosen. It replaces no value, and loses to writes that it never saw. |

A backup is hours old, and servers remember deletes for a minute. So the rows claim to be from 45 s before the import began, which is nearly the oldest claim that can be checked. An older delete is forgotten, so a restore undoes it; refusing such rows would refuse every restore.

## Imports that take over a minute

At first each page claimed to be 45 s old. That let a long import undo deletes made while it ran: a key deleted 3 s in came back when its row arrived 50 s later. Dating all pages by the start made an import stop after a minute instead, unless a flag brought the first fault back. Tombstones had to be kept. All but the last option were weighed by reasoning alone.

| option | verdict |
| --- | --- |
| A lease in each region's council | A region that is cut off cannot be told, and replicas would need a proof that they had heard of it before they purged. |
| A lease in the replicas' progress reports | It must also be journalled, copied and handed over, each by new code. |
| A key for each import, holding its date | Purging could go on up to the oldest date. But the keys need finding and deleting, and the gain is one minute of tombstones. |
| Each dated fill renews the lease | No client would change, but a pipe that stalls would lose it. |
| **One reserved key in each shard, which `WP.RETAIN` writes** | Chosen. The purge stands still until a minute after that key's version. |

As an ordinary write, the lease is replicated, journalled and copied already. A replica purges up to a time only once it has every earlier write, so it cannot pass a renewal that it has not seen. The lease is compared with that time and not with the clock, so a cut of any length does not end it. To everything else, a purge that stands still looks like a node that is away, which the simulator covers well. Concurrent imports share the key, and a dead one leaves only the key.

Safety does not rest on the lease. A dated fill used to be judged by its age at the entry server. Now the probe reports how far back its replica remembers, and an older row gets `BADID`. So the importer ignores failed renewals. Without a lease a replica claims only a minute, even if its purge lags, so that a program which fails in production fails in a test too.

The tests on real processes set all wall clocks forward by 40 s at a time, which cluster time follows. They run the real minute in a few seconds. With the lease ignored by the purge, the long import fails with `BADID`, and so do all nine runs of the simulator's story.

## Deadlines

**A wrong guess.** We took a fill's TTL to count from its ticket, and sent the deadline less that date. A dated fill counts from its probe instead, so the test found each deadline 45 s late, and 90 s after two hops. A TTL taken at the client would grow with each retry, so the fill now carries the deadline itself. The entry server at first turned it back into a TTL, which made it up to 9 ms late; it now reaches the replicas unchanged.

## Reading

`GET` and `PTTL` are two reads, so a write between them pairs one value with another's TTL. Redis can do both in a transaction. Waypoint got `WP.DUMP`, which also shares one round between replicas among 1,024 keys.

300,000 keys of 100 bytes left a dev cluster in 18.5 s, on 32 cores with a load average over 100. `INFO commandstats` put 14.3 s of that in `SCAN` and 2.1 s in `WP.DUMP`, so the time went in waiting: each step of a scan is 128 keys and a round between replicas. On an idle machine the same code did 122,000 keys a second.

Six scanners now each take a range of shards, through the nodes in turn. A scanner for each shard would repeat work, since one `SCAN` runs on into the next shards until it has its count. With that, with `MATCH *` no longer run as a regular expression, and with values no longer encoded and then checked as JSON, it is 466,000. The three were not timed apart, but a million keys cost the command 2.8 s of CPU where they had cost 5.8. What an export costs the clients beside it was not measured.

A file of JSON lines that is cut at a line's end looks whole, hence the count on its last line. A changed byte inside a value is still good JSON, and was loaded, hence a checksum on each row: one for the file would come after the rows had been cached.
