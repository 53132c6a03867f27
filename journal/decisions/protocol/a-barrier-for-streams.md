# A barrier for streams

- About: marks, polls and pins, and their cost
- State: current
- Commit: f0b2e618
- Test: `TestASyncFindsAWriteThatItsOwnReplicaLacks`

A stream's header leaves before its sender has finished with the cache. The receiver could then act on the stream's bytes, and read behind them.

## Options

| option | outcome |
| --- | --- |
| Send a later token in a trailer, or hidden in messages. | It came too late for a caller that acts in mid-stream. Browsers, some proxies and some codecs never passed it on. |
| Have the receiver read at the present time. | It is right only if clocks are. |
| Name the sender's region in the header, and have the receiver ask that region. | Chosen. It needs nothing from the transport but the header, and no clock. |

[The design](../../../docs/design.md#streams) describes marks, polls and pins. The server makes every check of a pin against its header, so that three clients need not understand tokens.

## Losses

A poll cannot find a write that was destroyed, so the first version gave a miss where a token would have given `LOST`. A mark now names its era. We considered judging it shard by shard, as a token is. But that judgement uses the times of the destroyed writes, which a mark never had. So any later loss makes it `LOST`.

That was not enough: 3 of 12,000 schedules gave wrong answers after a restore that no node detected, and so began no era. To a poll, that equals a restart before which nothing was written. So a restart from disks ends a mark too. The price is a needless `LOST` for a stream that outlives a sound restart of a whole group.

## Cost

These figures are from the simulator, for one region of 100 nodes and 132 shards. The syncs are spread over 100 ms, and messages between nodes are counted for 150 ms.

| syncs | polls | shards asked on other nodes | all messages | slowest sync |
| --- | --- | --- | --- | --- |
| 0 | | 0 | 9,504 | |
| 1 | | 128 | 21,050 | 1.3 ms |
| 1,000 | back to back | 28,032 | 209,892 | 3.9 ms |
| 20,000 | back to back | 28,544 | 249,564 | 3.8 ms |
| 1,000 | paced | 11,904 | 112,568 | 6.2 ms |
| 20,000 | paced | 12,288 | 152,220 | 8.2 ms |

We had guessed that one poll at a time was bound enough. But that bound is set by the network's speed, and each aggregator sent 95,000 requests a second. It now polls once for each 40 µs times the number of shards, or once a heartbeat if that is sooner. Each further sync adds two messages. A lone sync costs far more than its own requests, probably because it wakes every idle group.

Every sync of a region still passes through one of three aggregators. That limit has not been measured on real machines.

## Checks

A third of the simulator's random schedules open streams, and make pins and syncs. It was given deliberate flaws:

| flaw | found by |
| --- | --- |
| A pin writes nothing. | the 246th schedule |
| A poll leaves out versions. | the 23rd |
| A mark's era is ignored. | the 703rd disaster |
| A replica answers without a peer's report. | no random schedule in 50 s; `TestASyncFindsAWriteThatItsOwnReplicaLacks` |
