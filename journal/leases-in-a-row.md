# Leases in a row

**Found by** an independent test of [the disk's bound under a lease](a-lease-and-the-disk.md), by a model. It is open.

**How it showed.** Beside 550 short-lived keys a second, a fill of one row ran every 60.4 s. Disks reached 416 MiB where the manual allows 296, and no write was refused.

**The cause**, by reading. The count of what a lease keeps is cleared as soon as it lapses. The purge trails that, so the next lease can come first. No fix was built, and it has no test: in the simulator the purge ran in every gap that we tried, so that cause is in doubt.

Fills every 30 s count as one long one, and got writes `OOM` for a minute at a time. So did fills every 80 s, if a node restarted just after two of them. Before that fix, both loads passed the bound instead.
