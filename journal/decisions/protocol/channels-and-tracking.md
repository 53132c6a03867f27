# A message is a write, and a poll shows its past first

- About: how `PUBLISH`, `SUBSCRIBE` and `CLIENT TRACKING` stand on the feed, with no message ahead of its data
- State: current
- Test: `TestWatchersInSchedules`, `TestLibrariesThatListen`

Nine libraries that react to changes failed their trials: Socket.IO's two adapters, graphql-redis-subscriptions, BentoCache, Celery's results, the local caches of node-redis and rueidis, rueidisaside and rueidislock. A bus beside the cache would pass those trials and be wrong: a listener in Europe that read 45 ms after a change got the old fare 35 times in 40. All nine now pass unchanged, and all but Celery across two regions. They stand on [the feed](one-feed-of-changes.md).

## What a message is

| option | for | against |
| --- | --- | --- |
| A frame of its own between nodes, held until the floor covers its token | No storage, and the least delay. | A second path between regions, with its own detours, repairs and gaps. `MULTI` could not join it to a write. |
| One reserved key for each publisher, read from the log | Few keys. | Backlogs and hot keys skip replaced versions, so messages would vanish in silence. |
| A reserved key for each message | Listings, eviction and homes pass it over already. | Reserved keys have their own rules in reads, expiry and scopes, and no marks. |
| **An ordinary key for each message, under a hidden prefix** | It takes the paths that the simulator knows, atomic writes too. | Five places must pass it over. It costs a write in every region, and memory for 10 s. |

Only the last was built. A channel's keys share a hash tag, so a subscription follows one shard and needs no hub. The first sketch gave each publisher a tag, for order, which would have sent every subscription through the three hubs.

A script's `PUBLISH` was first meant to be a result of its batch. But results become visible with their receipts, a channel may be of another scope than the script's keys, and the decider knows no grants. So the script only puts the message in its reply, and the asking node writes it next. A node that dies in between loses it, with no listener closed. `WP.DO` refuses to publish, since a retry would publish again.

## Order, and once

The source reads a message as it reads any key, so a batch may be read late, twice, or from another replica. The listener's node therefore holds each message until all its streams of messages have passed the view that read it. Every earlier message of that publisher is in that view, and so has arrived. It sorts them by version, and remembers what it has delivered.

- Releasing the longest ready prefix of all messages was the first idea. A far region's messages have older versions, so under steady traffic they would have held local ones to their own delay. A message now waits only for its own publisher's.
- Positions moved every 50 ms. A reader now asks for 8 ms, for a second at a time, so an idle subscription costs what it did. A node with over 16 streams of messages does not ask, since it would talk to every shard at every other tick.
- A partition may outlast a message. A position that moves on from over 8 s ago closes the listeners.

## A plain read on any connection

The feed's sketch had every report carry its sender's cut. That would have cost the main job bytes in each report. The [poll that hands a lock over](../../../internal/protocol/gateway/handover.go) already announces a past to two replicas of every shard, so news waits for one. A node has one under way at a time, and an aggregator shares it among nodes. One region needs none. The price is that, with several regions, one dead group stops every message in its region. Without the poll the simulator found a plain read that missed its message's past in its 48th schedule.

## Tracking

Waiting for a key's topic before its read would be simplest, and would add 5 to 10 ms to every miss of a local cache. So the read goes at once, with the node's floor for a token, and the key is followed from that view. If the source cannot go back so far, the key is invalidated. For this region's writes that view is the node's clock less 25 ms, so a greater skew within a region could lose an invalidation. The token could have carried that time too, but would then get `LOST` just after an outage.

At first every topic was logged at all three replicas for 85 s, so that watches could resume. A few thousand misses a second would then have used up a node's topics, and refused its watches. A tracked key is now followed at one replica, for 2 s beyond its invalidation, and a turn to another replica just invalidates it.

A push must not pass the reply that it is about, so a connection's pushes wait while it has input in hand.

`NOLOOP` goes by versions, and a node does not learn that of a decision. Suppressing whatever the decision's token covers was considered: it would hide another caller's change in the same batch.

That made rueidislock spin, though its trial passed. Its script renews the lock and then reads it, and it runs that script at each invalidation. Valkey tracks from the read on, and ran it twice in 2 s. Here it ran 405 times. Comparing values would end the loop, but would hide a change from A to B and back. So a new value of a key that only such a script has used is told after a second. A release is a delete, and is told at once.

## Figures

Messages of 64 bytes that 1,000 listeners got for each CPU-second, by `bench/listeners.sh`, on a quiet machine, in six runs each. Three nodes shared three cores.

| messages a second | the listeners' node | all three nodes | Valkey |
| --- | --- | --- | --- |
| 100 | 119,000 to 125,000 | 98,000 to 105,000 | 98,000 to 107,000 |
| 500 | 568,000 to 584,000 | 459,000 to 481,000 | 485,000 to 489,000 |
| 2,000 | 2.15 to 2.22 million | 1.65 to 1.72 million | 1.95 to 2.04 million |

So the node that delivers beats Valkey by a tenth to a quarter. With the two other replicas, which store each message, the cluster is level at the lowest rate and a sixth behind at the highest. Their cost does not grow with the listeners.

These are single runs on a crowded machine:

| measure | result |
| --- | --- |
| from a write being visible to the message that followed it, with two regions: p50; p99 | 5 ms; 17 ms in the region, and 9 ms; 19 ms from 32 ms away |
| `PUBLISH`es a second on one connection: one caller; 256 | 1,000; 10,000 |
| misses a second of rueidis's local cache, with 64 callers on one connection | 5,400, and 25,000 once its transactions shared their round |

Nothing was run on 600 nodes. Counted, a hub that is asked for the quick beat takes 16,000 frames a second from 128 shards.

## What the checks found

The simulator's publishers take up its clients' sessions, and each message is followed by a plain read at every node of its region. About 35,000 schedules found four flaws, all in older code: [an announcement inside a gap](../../bugs/recovery/an-announcement-inside-a-gap.md), and three [in the feed](one-feed-of-changes.md#what-the-simulator-found). Reading found one more: a tracked prefix began before the changes that it had passed over were shown everywhere.

The suite `listeners` of `mutants` has 14 deliberate flaws, each of which was caught. Three more were tried, and left out because 300 to 600 schedules did not catch them: beginning a prefix with no poll, a tracked read without the floor, and not comparing a key's start with its read's view. Each needs a replica that answers while its floor trails by tens of milliseconds, so those three guards are unchecked.

One run of `test/witness`, of 75 s with cuts, kills, a wipe and a restart, judged 20,118 messages, 5,026 reads after them, 7,707 invalidations and 3,242 values from local copies, with no fault in any.
