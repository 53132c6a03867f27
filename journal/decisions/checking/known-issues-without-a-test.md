# Known issues with no expected failure

- About: which have no expected failure, and why
- State: current
- Commit: 6df116be

A model compared each sentence of the README's known issues with the tests that are expected to fail. Each such test has its sentence. These cases have no such test.

| case | why |
| --- | --- |
| An abandoned write that waits for its connection's window, or behind writes on a busy node | The first [shows on real processes](../../bugs/writes/a-write-behind-far-decisions.md#test), but a stall could hide it. The second needs a node that is kept busy for a known time. A plain pipeline to a far home has a test. |
| An expiry or an import after `evict` was turned off under an earlier release | It needs that release's program, or a new fixture. |
| A warm of age zero at a far node, a `Set` that is missed after a leap, and a write that waits for a clock which was not read for a minute | Not written. Each has a test with another trigger: a stall, a restart, and a clock over 10 s slow. |
| A lost history's token after a second restore behind a cut | It is [known only from reading](../../bugs/recovery/a-lost-history-and-a-later-recovery.md), and the story passes. |
| A node that stood for 44 s, and refusals as a compaction ends | Each was seen once, and did not repeat or was not tried again. |
| A hot key, or a crash beside a starved machine, that aborts bookings | Each was seen once, on sixty loaded machines. |
| A Celery retry that dies with its worker, and a row that takes no fill after a watched `EXEC` | Not written. |
| Copies that go on for minutes after a restore, and convergence on saturated machines | They need a long load. |
| An export through a stalling node or past 40 silent HTTP ports, and replicas that differ on a dispute after an upgrade | Not written. They take uneven evictions, a large region, or two releases. |
| On Python 3.11, a thread that starts a generator as another is freed; the fakes' unstamped messages | Not written. |
| A `SET` that waited behind a partition, and is lost to a decision after a start from copies | It is [known only from reading](../../bugs/decisions/decisions-after-a-start-from-copies.md#what-is-left). Not written, for lack of time. |
| Django's `add` on a value of over 2 MiB | Not written. The [same row's change of TTL](../../bugs/recovery/the-ttl-of-a-large-value.md) has a test. |
| A needless `STALE` for a warm of age zero | Not written. |
| Hundreds of pipelines of large reads that pass the bound on memory | They were [measured](../../bugs/storage/windows-that-ignored-replies.md), but a busy machine times the calls out first. That row's large commands and its `WP.DO` with `ID *` have tests. |
| A new node whose only whole peer answers and delivers nothing | Not written. It took relays, and a link that drops only large packets. |
| An import that fails while a scope's first region is down | Not written. It takes four regions, and over a minute. |
| Second reads that are refused while a region returns in parts | One random schedule on real processes showed it, and was not reduced to a story. |
| 400 for a browser's 150 overlapping writes, a codec that a later interceptor forces, first streams through a proxy that drops trailers, and entry points that take any token | These are by design, and ordinary tests demand the first three. |
| Fault tests on few cores, and rare schedules | They fail by chance, and a seed replays only at its commit. |
| A backup that is copied over a killed node's files | Not written. |
| A Django constant that has just expired in a cut, and the wait under Granian | Ordinary tests demand both waits. |
| redis-py's own races as it reads the slots, its versions before 7.4, its `address_remap`, and a `WATCH` that valkey-glide leaves behind | The races show by chance, and CI has no valkey-glide. `address_remap` is not written. |
| redis-py's `address_remap`, which was tried | A script showed it at a cut in 8 runs of 8. But it needs the node to notice the cut, which a stalled one may not, and it took over a minute there. At a drain it showed in 0 of 8. |
| A Celery task with a hard time limit that undoes a decision after `retry`, and a retry that pops or trims its own item | Not written. |
| Wall clocks that are all fast | An ordinary test demands the early end, which no node can avoid. |
| `KEYS` on a machine that is short of CPU | It shows by chance. |
