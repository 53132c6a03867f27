# One feed of changes, which reads as a client does

- About: how watches hear of a change once it is visible, at 600 nodes, and what else can stand on that
- State: current
- Test: `TestWatchersInSchedules`

Nothing could react to a change. A separate bus is too early: a listener in Europe that read 45 ms after a change, about one crossing, got the old fare 35 times in 40. A cache in the process is too late: Spring's `@Cacheable` gave 19 old fares in 20, despite the token.

## Where changes are found

| option | for | against |
| --- | --- | --- |
| Read the logs. | No hook. | They are thinned and capped, and backlogs skip versions. Copies, expiry, eviction and commit records never appear in the key's log. |
| Publish each entry as it settles. | One place. | 50 to 70 ms late, and over a second in a scope. An entry does not say whether it won. |
| Work out each event from its entry. | No read. | It would repeat the read rule: marks, fills that are spoilt, crossings, stand-ins, exposure, eras. |
| **Note the key, and read it once it is due.** | The read rule stays in one place. The token is one that a read gave. Changes of a key merge. | One local read for each change, at each replica. |

Only the last was built. The store tells a `Tap` of a key and the view from which it may differ, at the cost of a nil check while nothing in its shard is watched. A note that is wrong costs a read, and at worst an event too many. The routes:

| route | how it is heard |
| --- | --- |
| entries: writes, fills, decisions, changes of TTL, backlogs, stand-ins | `Take` and `Add` |
| atomic writes | The mark is an entry. While a key has one it is read at each step, since the commit record is in another shard. |
| copies into an active replica; values that a loss hides | `put`, if the record adds anything |
| expiry | A timer if the source published the value with under 10 s to live, and otherwise the sweep. |
| eviction; the end of a crossing | one line each |
| entries on disk | The position stands still while a view may show one. |
| replay, images, kept memory | Only an inactive replica has those. It loses its tap, and its followers go elsewhere. |
| a loss, a restart from disks, a retirement | `RESET` |

## The cursor

A position is a view, and a time up to which the changes that no write makes have been sent. A log's offset would mean nothing at another replica. A view does, in any region.

The second part was not in the first sketch. Replicas sweep at different moments. One could publish an expiry at a view that another had passed without publishing it, and a watcher that moved between them would miss it. Holding the view back to the sweep would have made every cursor up to 300 ms old, and of no use to a local cache.

The text joins two tokens, so a cursor is a token. That closes the race at a watch's start: a read with the first cursor cannot be older than the watch, at any node.

Positions can be lowered to their minimum, but not merged: a write may depend on a time in each. So a follower takes one of three sources, and does not listen to all. No source feeds it before it has come as far, so a key's last event is its latest.

## At 600 nodes

With 100 nodes and 128 shards in a region, and progress every 50 ms:

| way to follow a prefix | frames a second with no change, in the region | at the busiest node |
| --- | --- | --- |
| every node follows every shard, at each tick | 3.2 million | 32,000 |
| the same, at each beat | 256,000 | 2,560 |
| **three hubs follow every shard, and nodes follow a hub** | 9,700 | 3,200, in 1,300 packets |

These are counted, not measured. Hubs chosen by a hash of the prefix would spread the load, but many prefixes would make every node a hub, which is the second row again. Keys need no hub, and tracking millions of them must not pass through one.

- A change crosses to each listening node once, however many watch there.
- Watchers that move are served from their new node's log. That node fetches a topic once, from 2 s before the first cursor, and again only for a cursor that is older still.
- A hub that has over 8 MiB queued for a node ends that session. A node closes a client at the same size.
- A hub that starts takes 8 MiB of history in all. A new topic's replay stops where the topic began, and so searches no other's changes.
- A hub's thread bounds a region's watched prefixes: it sends each change to a third of the listening nodes.

## What the simulator found

Its watchers read a key once after each event, in any region, with that token alone. At each cursor the oracle judges their copies as reads by the sessions that the cursor covers. That is the promise of a cache in the process.

- **The first cursor took the time at which the watch was asked for.** If the region was down then, every read with it got `LOST`. It is now a position that the sources have reached.
- **An entry that was stored late was read too early.** The view had reached its stamp, but the read went to a replica that rightly lacked it, and no second read followed. A note is now due again at the entry's `Safe`. This took about 1,000 schedules with decisions.
- **A log outlived its era.** A watch that began just after a loss was replayed tokens from just before it, which get `LOST`. Changes now carry their era.
- **A mark alone can change a key.** A key that is read only for its mark was passed over if the replica's own store agreed with the read, so that `MSET` would not begin with a `del`. But a mark spoils a fill, even if its write never commits. This took about 12,000 schedules.
- **One forgotten tombstone looks like another.** A source keeps quiet if it reads what it last published. Twice it read a miss with no version, and a watcher had read a value in between. That needs a source that trails by as long as tombstones last, which was 0.4 s in that schedule and is a minute in a cluster. Such a miss is now always published. This took about 3,500 schedules with listeners.
- **A copy took the horizon past the watermark.** A copy's notes are due at the horizon. A replica that was cut from its peers went on moving its position for other regions, without reaching that, so a message was passed over. The position now stands still until it covers the horizon. This took about 12,000 schedules. Reading that code showed a second way: a key that was read only for its mark was compared with the store as the step ended, which might by then have the mark's value. It is now compared with the store as the step began.
- **A step went back.** A replica's floor can fall, as after a peer has lost power. A source that was following a mark took a step at an earlier view, saw no mark, and stopped looking. Its position then passed the commit, until the value itself was written. Steps now never go back. This took about 30,000 schedules.

The suite `feed` of `mutants` has 22 deliberate flaws. Six that random schedules missed, or seldom met, have stories or needed more schedules. All were caught but `anyErasEvents`, whose run met another failure first. `test/witness` watches the keys that are written once, from a node that changes every second or so. One run of 75 s with cuts, a kill, a wipe, a pause, a restore and a restart judged 26,859 keys and 3,705 tokens, with no fault in either.

## A watch keeps to its region

The clients first took a watch abroad after three failures, as they do a call. But the next call comes home, and the watch stayed. It then missed every change of keys that each region has for itself, and a cut would have hidden the home's changes while progress went on. A watch now ends with an error instead. A client whose nearest region was down when it learnt its map watches where it then found one, and moves once its map does.

## Figures

The main job ran at 200,000 operations a second on nine nodes, with 12 quiet cores. These are the nodes' CPU-seconds in 9 s, in three turns each.

| | without | with |
| --- | --- | --- |
| the feed's code, and no watch | 66.4, 66.0, 65.8 | 66.5, 65.4, 65.0 |
| a watch of 0.97% of the writes at each node | 63.8, 63.0, 62.3 | 62.9, 63.0, 61.9 |
| a watch of every write at each node: 163,000 events a second | 63.0, 63.3, 62.9 | 65.2, 65.2, 64.5 |

The first row is of an earlier commit. Nodes with CPU to spare use it on smaller batches, which hides some of any cost. On the stand-in, with three machines of one shared core each, the nodes took 22.6, 22.8 and 19.2 µs an operation without a watch, and 25.2, 23.0 and 21.6 with 1%. The generator's own time moved with them, so their ratio stayed at 1.83 to 1.87, and those runs show only noise. Their booking p99 was 157, 188 and 122 ms against 326, 212 and 210. The listener shared one machine's core. The quiet runs did not record that figure, and nothing was run on 600 nodes.

A later run on a quiet machine had nine nodes at 150,000 operations a second, and a watch of 1.9% of the writes at each, in twelve turns each. The nodes took 6.29 to 6.47 cores without it, and 6.32 to 6.46 with it. The booking's p99 was 13.8 to 21.8 ms without, and 14.6 to 19.6 with, and its medians were 15.6 and 15.3.

Delays, on six nodes and two shared cores, in two runs each:

| writer | from visible: p50 | p99 | most | from acknowledged: p50 |
| --- | --- | --- | --- | --- |
| in the region | 3.9, 4.3 ms | 12.5, 9.1 | 26, 14 | 8.7, 8.9 |
| 32 ms away | 5.0, 4.9 ms | 7.0, 10.2 | 12, 13 | 51, 52 |

Most of that is the wait for the source's next tick.

Events for each CPU-second, to 1,000 listeners on one node, in one run each. Valkey 9.1 published messages of 64 bytes.

| changes a second | the listeners' node | all three nodes | Valkey |
| --- | --- | --- | --- |
| 100 | 120,000 | 96,000 | 119,000 |
| 500 | 740,000 | 553,000 | 673,000 |
| about 1,500, where the listeners' one core was the limit | 3.2 million | 2.3 million | 2.2 million |

At the lower rates both probably spend nearly all of it on one write to each socket.

In one run, 2,000 Go watchers of a prefix lost their node to a kill, with three nodes on two cores. Each heard all 200 changes, with no reset. The longest gap between events was 0.8 s, and the slowest write took 0.34 s.

## What can stand on it

[Channels and tracking](channels-and-tracking.md) and [the cache in the process](../clients/a-local-cache-that-respects-tokens.md) have since been built. These were the sketches.

- **A cache in the process.** Serve a copy if the last cursor covers the session's token, and the copy has not expired. It needs progress every 10 ms, so `Follow` should carry the beat that its follower wants. A session that has just written is not covered until the floor passes that write, so measure the share of hits first.
- **`CLIENT TRACKING`.** A node adds each key that a connection reads to its stream of that shard, and `BCAST` is a prefix. The read must wait for the topic, or be followed by an invalidation if the topic's `since` is beyond its view. A gap invalidates everything. A watch must then be able to gain and lose topics, and share a connection with replies.
- **Events for expiry and deletes.** They are a watch of the chosen prefixes, without the sets.
- **Channels.** A message is a write of a reserved key with a short TTL, so it follows its publisher's past by the ordinary rule, and works in an atomic write. The key begins with the channel's name, so subscribing is a watch of a prefix, and scopes apply. A hash tag for each publisher keeps its messages in one shard, and so in order. The source must then publish the value too, and a gap closes the listener. Two things need more:
  - **At most once, in order.** The feed repeats changes when it turns to another source, and reads a failed batch again later. Messages should be taken from the entry itself in its log's order, and numbered by their publisher.
  - **A plain read on any connection.** A message has no token, and another node's floor may trail the source's. Waiting for the horizon would hide that, and promise nothing. It would hold if a peer's fresh report carried its cut, and a hub waited until two replicas of every shard had that cut.
