# Export and import

**Problem.** A team that tried to adopt Waypoint had no backup and no way in from Redis. An import runs beside clients, so it must not undo what they write.

## Writing

| option | verdict |
| --- | --- |
| `SET` for each row | It beats every earlier write, which is the opposite of what is wanted. |
| `WP.SET` with an old ID | An ID is good for only 60 s, and a row that is new by that much still beats older values. |
| a dated fill, as `waypoint fill` sends | Chosen. It replaces no value, and loses to writes that it never saw. |

A dated fill is refused once its date is a minute old, and a backup is hours old. Each page therefore claims to be 45 s old, which is nearly the oldest claim that servers can check. An older delete is forgotten, so a restore undoes it; refusing such rows would refuse every restore. A live source has no such gap, since a page is written right after it is read.

That let a long import undo deletes made while it ran: a key deleted 3 s in came back when its row arrived 50 s later. A file's pages are now dated no later than the import's start, so it stops after a minute, and `--offline` lifts that for a cluster with no clients. Having replicas keep tombstones while an import runs would remove the limit, but needs a lease in every region, and was not tried.

**A wrong guess.** I took a fill's TTL to count from its ticket, and sent the deadline less that date. A dated fill counts from its probe instead, so the test found each deadline 45 s late, and 90 s after two hops. A TTL taken at the client would grow with each retry, so the fill now carries the deadline itself. The entry server at first turned it back into a TTL, which made it up to 9 ms late; it now reaches the replicas unchanged.

## Reading

`GET` and `PTTL` are two reads, so a write between them pairs one value with another's TTL. Redis can do both in a transaction. Waypoint got `WP.DUMP`, which also shares one round between replicas among 1,024 keys.

300,000 keys of 100 bytes left a dev cluster in 18.5 s, on 32 cores with a load average over 100. `INFO commandstats` put 14.3 s of that in `SCAN` and 2.1 s in `WP.DUMP`, so scanning shards side by side is the next gain. It was not tried.

A file of JSON lines that is cut at a line's end looks whole, hence the count on its last line. A changed byte inside a value is still good JSON, and was loaded, hence a checksum on each row: one for the file would come after the rows had been cached.
