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
- A hub's thread bounds a region's watched prefixes: it sends each change to a third of the listening nodes.

## What the simulator found

Its watchers read a key once after each event, in any region, with that token alone. At each cursor the oracle judges their copies as reads by the sessions that the cursor covers. That is the promise of a cache in the process.

- **The first cursor took the time at which the watch was asked for.** If the region was down then, every read with it got `LOST`. It is now a position that the sources have reached.
- **An entry that was stored late was read too early.** The view had reached its stamp, but the read went to a replica that rightly lacked it, and no second read followed. A note is now due again at the entry's `Safe`. This took about 1,000 schedules with decisions.
- **A log outlived its era.** A watch that began just after a loss was replayed tokens from just before it, which get `LOST`. Changes now carry their era.

## What can stand on it

None of these is built.

- **A cache in the process.** Serve a copy if the last cursor covers the session's token, and the copy has not expired. It needs progress every 10 ms, so `Follow` should carry the beat that its follower wants. A session that has just written is not covered until the floor passes that write, so measure the share of hits first.
- **`CLIENT TRACKING`.** A node adds each key that a connection reads to its stream of that shard, and `BCAST` is a prefix. The read must wait for the topic, or be followed by an invalidation if the topic's `since` is beyond its view. A gap invalidates everything. A watch must then be able to gain and lose topics, and share a connection with replies.
- **Events for expiry and deletes.** They are a watch of the chosen prefixes, without the sets.
- **Channels.** A message is a write of a reserved key with a short TTL, so it follows its publisher's past by the ordinary rule, and works in an atomic write. The key begins with the channel's name, so subscribing is a watch of a prefix, and scopes apply. A hash tag for each publisher keeps its messages in one shard, and so in order. The source must then publish the value too, and a gap closes the listener.
