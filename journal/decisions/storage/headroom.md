# Flow control by headroom

- About: slowing writers before memory fills
- State: open
- Commit: 6e0e2d33

## The problem

Two tests failed now and then on a busy machine. A flood of `EXPIRE` on values of 1 MiB had a node count 451 MiB of 256, and a flood of new keys under `--evict` ended over its limit. On a quiet machine the first passed 8 times of 8, and the second 41 of 42.

Both failed every time once the nodes were stopped at random, one at a time for up to 400 ms. So the limit held only while every node kept up.

| with such pauses, on 8 cores | before | after |
| --- | --- | --- |
| `EXPIRE`, limit 256 MiB: the most counted, 8 runs | 343 to 447 MiB | 225 to 243 MiB |
| changes made in 5 s | 368 to 691 | 281 to 776 |
| new keys, limit 48 MiB: the most counted, 12 runs | 52 to 72 MiB | 47 MiB |
| share of the limit that keys and values kept | 69 to 85% | 76 to 87% |

## The causes

An entry stays on the heap of every replica for about 100 ms, and longer if one is held up. The only guard was a flag, set from 95% of the limit, that refused writes.

- **A change of TTL passed the flag**, since it adds nothing to stored data. So did the values of an atomic write.
- **A node that evicts never set it.** It kept room for the last burst, up to a quarter of the limit, and freed 128 KiB of a shard's tombstones a tick.
- **A flag comes too late.** A node that is held up says nothing, and then gets all that was written meanwhile, on top of the entries that it had yet to settle.

The first guess was the entry server's budget for [large writes](large-writes.md). But that ends with the reply, and the memory is held after it.

## Options

Only the last was built. The others were weighed by reasoning.

| option | what decided |
| --- | --- |
| Apply the flag to every write | It leaves the third cause, and a cache that evicts would refuse writes. |
| A replica stops taking entries while it is over | Its watermark may need the whole backlog before anything settles, so it could wait for ever. |
| Send a change of TTL without its value | [Replicas would diverge](../commands/changing-a-ttl.md), and other writes would still go over. |
| **Advertise the room, as TCP does** | A node that is held up has already said how much it can take. |

`Progress` carries a node's headroom. A coordinator may have a third of its shard's least headroom in flight, since there are three of them. The next write waits in the queue that [back-pressure](../repair/back-pressure.md) already had, rather than being refused. Deletes pass it.

A peer counts for 250 ms after it was last heard, and an entry for 250 ms after it was made. So a peer that is dead, deaf or far behind holds nobody for longer, and holds nobody at all unless a third of the headroom is written in that time. Another region's headroom counts for 300 ms, so that a cut gets no write refused.

A node that evicts is always full, so entries may take 22% of its limit in any case. That is above what logs and a backlog hold for long, and leaves values over 70%. If such a node finds itself over the limit, it evicts until it is not, within the same tick.

## What failed

Giving a node that evicts only those 22%, even while it was empty. The simulator's nodes of 512 KiB then never filled, and it saw no eviction in 2,000 schedules.

## What is left

- A write's own size is not checked against the headroom, or a large value might never fit a small node. So each coordinator can pass 95% by one entry.
- A peer that stays silent for over 250 ms is later sent what the logs have kept, whatever its headroom.
- With pauses of 400 ms back to back, 2 of 12 floods got a `BUSY`. The likely cause is the logs that are kept for a copier.
