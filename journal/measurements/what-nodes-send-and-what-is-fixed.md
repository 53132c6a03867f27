# What nodes send, and why fewer messages would not make them cheaper

- About: bytes and packets by kind, and upper bounds on what sharing ticks, reports and frames among shards could save
- State: open

The plan was to make a node's work follow its writes, with one tick, report and frame for the shards of a replica set. **It was not built, because all of those together are a few percent of a node.** Nodes and relay still take about 20.5 µs an operation on sixty machines, against the bare cluster's 11 to 12.

## Upper bounds

Two clusters of six regions of three nodes ran side by side, at 80,000 operations a second each, with rounds fixed at 5 ms. Figures are a node's ms of CPU a second, in three spans of one run. A node of the main job takes about 130.

| change | as it is | with it |
| --- | --- | --- |
| a tick every 24 ms in place of 12, and streams every 48 in place of 36 | 64.5, 64.9, 60.3 | 62.9, 63.3, 58.5 |
| streams and their reports every 72 ms | 72.8, 75.2, 72.4 | 72.3, 73.5, 71.1 |

So half of all ticks and heartbeats cost 1.7 ms a second, and half of all stream messages 1.1. To share them among four shards would save at most half as much again. That is about 3% of a node of the main job. The rest of [one shard's 7 to 10%](what-a-round-costs.md#not-built) lies in what each shard has for itself: its logs, its store and its standing. Only a replica that holds several shards, and can split, would spare those.

These small changes ran on [two halves of one cluster](what-a-round-costs.md#method):

| change | a node's CPU | kept |
| --- | --- | --- |
| An empty ring begins again at its start. | +0.1, -0.7, -1.0% with six regions; -0.3, -0.5, -0.4% with 36 nodes | yes |
| A sweep passes over idle links (847c1710). | +0.5, -0.5, -0.4% with 60 nodes | no |
| A node gives up its processor while a page is made huge. That took up to 13 ms, every few seconds. | within the row above | yes |

## What is left in a node

With 600,000 keys a node, a copy's whole way from the ring to the table took 1.1 µs, without the journal's disk. Two thirds of that is settling, in which no step has a quarter.

Much of the rest is the price of waking. A node among 36 took 50 ms a second at 2,800 operations:

| | share |
| --- | --- |
| the client's socket, with TLS | 14% |
| sleeping and waking, at about 20 µs each | 10% |
| Go's monitor thread, which wakes 100 times a second | 5% |
| Go's scheduler and poller | 5% |
| ticks | 5% |

Direct writes of the journal were weighed again, and left out for [the same reasons](what-a-round-costs.md#not-built). A direct write that extends a file holds its lock, so a stalled disk would stall the node.

## Bytes

This is what one node sent in a second, in two regions of 21 nodes at 130,000 operations a second. It coordinated about 240 writes.

| kind | frames | kB |
| --- | --- | --- |
| asks and answers | 1,656 | 877 |
| streams, to one region | 111 | 323 |
| `Sync`, with entries | 410 | 223 |
| writes | 226 | 78 |
| `Sync`, without | 716 | 45 |
| `Vouch` and `Ack` | 707 | 18 |
| `Progress` and `Subscribe` | 297 | 12 |
| the cut, pings and all else | 145 | 7 |

So messages with no key or value are 5% of the bytes, and less with six regions. On sixty machines a machine sends 73 MB a second, and a bare one 66. About 3 of those 7 are the entries' heads, which have 66 bytes against 46. A head relative to the last entry's would save an estimated 4% of the bytes, and end the one form that messages, logs and journals share. It was not built.

## Packets

These are one of the sixty machines' segments a second, at 4.4 million operations a second.

| connections | with data | without |
| --- | --- | --- |
| to the nine relays of its region | 2,200 | 530 |
| to five far relays | 830 | 250 |
| clients' to other machines | 340 | 110 |
| nodes' own, within the region | 180 | 210 |
| trunks | 10 | 60 |

The first row follows the rounds, which were about 4 ms. They shorten when a machine has room, so cheaper nodes send more packets: 5,700 in a calmer run, against the 3,800 of the bare cluster's fixed rounds. Nodes' own connections have 180 for pings. The rest of that row was [paths that had left the relays](../decisions/speed/a-node-that-overruns-goes-on.md#a-peer-that-feeds-a-starved-node).
