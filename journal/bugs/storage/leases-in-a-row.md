# Leases in a row

- About: the disk's bound between brief fills
- State: open
- Commit: 6df116be
- Test: `TestALeaseGivesWayToTheDisk`

**Found by** an independent test of [the disk's bound under a lease](a-lease-and-the-disk.md), by a model.

**How it showed.** Beside 550 short-lived keys a second, a fill of one row ran every 60.4 s. Disks reached 416 MiB where the manual allows 296, and no write was refused.

**The cause**, by reading. The count of what a lease keeps is cleared as soon as it lapses. The purge trails that, so the next lease can come first. The simulator shows it with a gap of 200 ms.

Fills every 30 s count as one long one, and got writes `OOM` for a minute at a time. So did fills every 80 s, if a node restarted just after two of them. Before that fix, both loads passed the bound instead.

## The lease gives way

Three bugs had one cause: nothing but its holder could end a lease. A node could only refuse its clients' writes until the fill failed, and it did not count deletes of absent keys, old keys or evictions.

No answer rests on the lease, since a replica that has purged anything refuses a file's rows. So a node now stops honouring it once what it keeps, of any kind, would not fit beside the data and two minutes of short-lived keys. The purge then runs at once, and the fill fails at its next rows. The count is cleared only when the purge has moved. A lease refuses no write.

On real processes, a lease ran for 330 s beside the load that first showed the bug. The disk peaked at 229 MiB of 296, and no write was refused.

**Cost.** Beside short-lived keys a fill fails a minute sooner, since the disk must have room for the minute in which a merged run lapses. A fill that evicts millions of keys now fails, where it passed the disk's bound.

**Test.** `TestALeaseGivesWayToTheDisk`. Without the fix, a long fill and fills every 30 s got writes `OOM`, and deletes of absent keys and fills 60.2 s apart passed the bound.
