# Reads on every core

- About: a shared lock, combined writes and spare connections, and why not partitions
- State: open
- Commit: 50298cd9

## The problem

One lock served a node, and four cores did less than one: 291,000 operations a second against 304,000 to 376,000. The targets were 3 times on four cores and 5.5 on eight, with no loss on a machine that has none to spare.

The workload is `bench/cores.sh`: one node of three takes 64 connections with 64 commands in flight on each, ten keys read for each one written, Zipf, 300 B, tokens kept. Its peers have a core each.

## The roofline

A profile of that node on one core:

| work | share | needs |
| --- | --- | --- |
| system calls, parsing, replies, and the rest | 43% | no lock |
| tokens and values of local reads, parsed and encoded | 14% | no lock, but had it |
| looking keys up | 22% | that nothing changes meanwhile |
| starting writes, taking peers' batches, flushes, ticks and the journal | 21% | the node to itself |

| design | bound on four cores | on eight |
| --- | --- | --- |
| as it was | 1.75 | 1.75 |
| a shorter lock | 2.3 | 2.3 |
| **and lookups that share it** | 2.5 if the others stand still for the owner, 3.8 if they never do | 3.2 to 4.2 |
| a lock for each shard, with one writer | 4 | 4.8 |
| whole nodes as partitions of a process | 4 | 8 |

## Why not partitions, or a lock for each shard

A prototype of partitions did 2.9 times on four spare cores. On sixty busy machines it did 1.13 million operations a second where one partition did 1.38, since each ticks and reports by itself. To share those, partitions must share the clock, the cut, eras, restarts, uptime and seals. All are journalled, and recovery's rules rest on their order in one journal. Partitions that share only the network exist already: they are [nodes with a relay](one-link-for-a-machine.md).

A lock for each shard would let reads pass the writer. But a read also looks at a dozen fields of the node, which any message may change, and a write to one shard moves other shards' blocks in the arena. Each path that forgot a lock would be a wrong answer. With one shared lock, only the read has a rule to keep.

## The design

- **A local read changes nothing.** It builds its reply in its own `Reading`. Where it would have to ask for a time to close, commit a stand-in or look at spilled entries, it gives up and becomes an ordinary call. Its counts, and the keys that eviction must hear of, are left for the next owner.
- **It goes by a clock up to 200 µs old**, and only while no journal is due. Otherwise the reader takes the lock, mends both, and downgrades. A node on one thread always does that, as before.
- **Tokens are parsed before the lock, and replies made after it.** A run of reads goes on past `WP.SET` and `WP.DEL`, which keep their places in line.
- **Calls are combined.** With several threads a connection posts its calls to an inbox, and one goroutine starts everyone's and flushes under one hold.
- **Waiters spin** for up to 1 ms: all readers, but only the next owner. They do not while the kernel says that the node's threads wait for processors for an eighth of the time they run. Spinning does not count as load, so it keeps no threads alive.
- A node goes from one thread to four as [before](one-thread-until-busy.md), and to eight once four are 90% busy with real work. It goes back unless the eight do five cores' worth.
- **The Go client** opens a further connection to a server for each 150,000 commands a second that it sends there, up to four. The length of a queue would be the wrong signal: it is longest on machines with no core to spare, where batches matter most.

Under the race detector the simulator makes each local read on two goroutines at once. So a read that changes the node is found in any state that a schedule reaches.

## Results

`bench/cores.sh` on a quiet 32-core virtual machine, b1abeda and 50298cd in turn, three runs each. Thousands of operations a second. The second run of the new code met a busy host.

| | cores | before | after | against one core, in the same run |
| --- | --- | --- | --- | --- |
| mix | 1 | 300, 370, 397 | 327, 313, 410 | |
| | 4 | 280, 331, 297 | **950, 572, 902** | 2.9, 1.8, 2.2 |
| | 8 | | 708, 563, 841 | 2.2, 1.8, 2.0 |
| reads | 1 | 659, 661, 722 | 668, 620, 677 | |
| | 4 | 549, 544, 662 | **2,595, 1,846, 3,091** | 3.9, 3.0, 4.6 |
| | 8 | | 4,258, 3,682, 4,706 | 6.4, 5.9, 6.9 |
| writes | 4 | 126, 126, 167 | 159, 102, 166 | |

**The mix misses both targets.** Reads alone meet them. Eight threads then came in at 80%, and did less of the mix than four, so the rule was tightened.

| the mix on four cores, in those runs | thousands a second | that change's gain |
| --- | --- | --- |
| without spinning | 468 (one run) | 2.0 |
| with runs that a write ends | 348, 379 (the last two) | 1.6, 2.4 |
| without the inbox | 760, 300, 726 | 1.25, 1.9, 1.24 |
| spinning even when processors are scarce | 821, 596, 732 | none here |

## How long to spin

The mix on four cores of a quiet machine, two or three runs each, with no limit on who spins. One core did 310,000 to 388,000.

| spin | thousands a second | cores used |
| --- | --- | --- |
| none | 355, 418 | 1.9 |
| 10 µs | 319, 398 | 1.9 |
| 50 µs | 389, 395, 526 | 2.3 |
| 200 µs | 538, 682 | 3.1 |
| 2 ms | 761, 984 | 3.9 |

Sleepers wake one by one, and a virtual machine is slow to wake an idle processor. So a shared lock without spinning gains almost nothing on the mix.

## What failed

- **`sync.Mutex` with spinning around it** did 15,000 to 34,000 a second. So did a lock of our own whose sleepers queued on a `sync.Mutex`. Once a sleeper has waited 1 ms, that mutex hands over directly, and `Unlock` gives its processor away. The one that unlocked had just become our owner, so everyone spun for a goroutine that was not running. The queue is now a channel.
- **Yielding in place of spinning**, so that other connections could parse meanwhile: 754,000 against 819,000. They soon all stand at the lock, since their larger work comes after the read. Yielding after each read too, to save that work for the owner's turn, gave 615, 691 and 430 thousand against 633, 676 and 466.
- **An inbox that was only shut once the node was full** let a flood put 2,617 calls in hand. Callers now take their room as they post.

## What is left

On four cores the owner has the lock 54% of the time, and a third of all CPU is readers spinning. Its work for a write is about 7 µs, much of it waits for lines that readers have shared. More cores cannot help the mix much until writes run in parallel too, and that needs partitions.

The same holds for a node that mostly forwards, or takes five other regions' writes: half to two thirds of its CPU is under the lock. Such a machine still does best with several nodes and a relay.
