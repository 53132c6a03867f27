# Large writes and the bound on resident memory

- About: the memory that large writes take
- State: open
- Commit: d9b64eee
- Test: `TestLargeWritesStayWithinTheLimit`

## The problem

A process may occupy 1.25 times its limit plus 100 MiB: 420 MiB at 256. Sixteen connections to one node took it past that in three ways. These are single runs of 15 s on a shared 32-core machine, with values of 1 MiB.

| load | nodes, and how full | before | after |
| --- | --- | --- | --- |
| `MSET` of three values | 3, two thirds | 550 MiB, unready, 32 written | 382 MiB, ready, 131 written |
| `EXPIRE` | 6, two thirds | 510 MiB, 1,658 made, 96% refused | 342 MiB, 2,894 made, 9% refused |
| `WP.MGET` of 60 values | 6, full | 424 MiB | 391 MiB |

## Three causes

- **Nothing bounded the bytes of writes in hand**, only their number. Each is copied into links, logs and journals before a replica's account shows it. Writes of over 64 KiB now share a budget at the entry server, and one that does not fit is held like any write that cannot be admitted yet.
- **A change of TTL was timed as a small write**, though it repeats the value. So it was hedged and given up on while the value was still moving, and each hedge wrote the value again. It now takes the size from its read, for its deadline and for the budget.
- **The collector's soft limit left no room for the store**, which is outside the heap. It was two thirds of the limit plus 32 MiB, beside a store of up to 84%. It is now 40% plus 56 MiB.

The three were changed together, so the table does not tell their shares apart.

## Why at the entry server

The other places were weighed by reasoning only. A connection cannot know how large a change of TTL is without another read, and does not see the steps of an atomic write that follow the reply. A replica already bounds what no peer has confirmed, but by then the write has been copied and sent.

A write that no replica will take gives its share back, or a group that is down would hold up large writes to the others.

## What is left

The budget is each entry server's own, and ends with the reply. What bounds the entries that replicas then hold is [their headroom](headroom.md).

After a region is restored from a backup, the writes that it gets back from other regions are committed again as its own, and those cannot wait on disk. If they do not fit, the node passes its limit: 158% in schedule 40169 at a90a5c2. They now [wait once they settle](settling-into-full-memory.md), but [not before](../../bugs/storage/a-salvage-and-memory.md).

## A thin margin

In one full run at 17fa1fac, the `MSET` case of `TestLargeWritesStayWithinTheLimit` occupied 421 MiB of the 420 allowed. Eighteen more runs took 367 to 407 MiB, and twelve at 51010681 took 369 to 396. So the means are alike, and we cannot tell whether the spread has grown.

Lowering the collector's soft limit from 40% to 30% changed nothing: six runs took 368 to 401 MiB. We infer that the heap is mostly live, with [commands that have arrived and wait](../../bugs/storage/room-for-every-reply.md), which no budget counts. A profile bore that out, and [the margin is now 50 MiB](../../bugs/storage/commands-that-waited-in-three-copies.md). The test is unchanged.
