# Eras: telling old sessions from new without a clock

- About: telling old sessions from new without a clock
- State: current
- Commit: 01c1ef2e
- Test: `TestADisasterTakesNothingFromOtherShards`

## The problem

After a group is refounded, a session that may depend on a lost write must get `LOST`, and a new one must not. Tokens carried the time at which their session began, and the group recorded the time of its loss. But a disaster can take every record of cluster time. If the wall clocks are slow, time begins again in the past. An old token then got `BADTOKEN` as from the future and, once the clock had passed it, a false miss. The simulator met that in 169 of a million schedules, and we first wrote it down as a limit.

## Options

1. **Leap the clock forward when refounding.** Nobody knows how far, and it would end every TTL and refuse every client's `ID`.
2. **Keep a ceiling on time in the council.** The data path would have to stop at that ceiling while the council is down.
3. **Count recoveries in the map.** Groups also refound by themselves, and old disks turn the count back.
4. **Give `LOST` to tokens from the future.** Right, but only until the clock passes them.
5. **Have the token name the latest loss that was known when its session began.** Chosen.

## How it works

A loss's time, in microseconds, serves as its name. The highest one is the cluster's era. Nodes spread it with their pings, at once when it changes, and journal it. A shard with a loss on record trusts only sessions of the present era.

The test is for equality, not order: a destroyed history may have had a loss of its own, dated after the new one. For the same reason, merged sessions of different eras are of none. The era took the place of the session's beginning in the token, and is one byte until there has been a loss.

A token that is ahead of the clock gets `BADTOKEN` only from a node that can be sure of its time: some group serves by it, and every other region is in touch. If the token is of another era it gets `LOST`, and otherwise `TRYAGAIN`.

## What a directed schedule added

We rebuilt a region, cut off, on clocks 8 hours slow, after an earlier loss that only the other region remembered. On healing, the earlier loss outranked the later, and old sessions passed again. So a node that hears of an era from its own future begins another. The group's epoch was too low as well, and the other region ignored its writes for good. A group that hears of a higher epoch of its own now refounds once more.

## Snapshots that a client joins

One random schedule joined two views of a new session: one from before a disaster, and one from after, which lacked a write that the first depended on. Each was right alone, and the second said that it held far enough. The client now joins only views of one era. Reading that showed a second way in, for a session that is old in both views: a view that ended within what was recovered said that it held beyond. It now ends there.

## The cost

A second disaster gives `LOST` to older sessions on the shards of the first as well. Sessions that begin behind a partition, before the news of a loss has crossed it, count as older than the loss.

## Why `BADTOKEN` still starts at 10 s

A token 5 s ahead gets `TRYAGAIN`. A machine that was suspended for 5 s sees every good token that way until its next ping, and `BADTOKEN` tells the caller never to retry. A forged token is refused either way.

## Writes that depend on a lost one

After a group is destroyed, other shards show writes whose dependencies are gone. We looked for a way to prevent that, and there is none that leaves those shards alone. Such a write can be made at three times.

| when | what would hide or refuse it | why not |
| --- | --- | --- |
| Before the disaster | Deleting it | It was acknowledged, on a group that lost nothing. It has also settled, and kept no dependencies, so every later write of every shard would have to go. |
| While the group is out | Refusing sessions whose past the silent group has not vouched for | Nobody knows yet whether the group is dead or cut off, and that is soon every session. One group's outage would stop all writes. |
| After the recovery | Spreading the recovered watermark with the era, and giving `LOST` on every shard | A token has times and no shards. Every session that was in use during the outage is past that watermark, whether it touched the lost shard or not. |

Only the third could be built. It would end every long-lived session and plain connection in every region, and leave the first two as they are, so the promise would be no stronger. Naming shards in the token would spare those sessions, but its size would then depend on their number. `TestADisasterTakesNothingFromOtherShards` plays the first case, beside an old session that keeps writing. What is left is for the lost shard to [hide the values that those writes had replaced](after-a-loss.md#a-destroyed-group).
