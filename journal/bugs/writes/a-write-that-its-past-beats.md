# A replica showed a write without the one that beat it

- About: a stale read at a replica that was behind the floor
- State: fixed
- Commit: 3e1cd3df
- Test: `TestAReplicaThatIsBehindShowsNoWriteThatItsOwnPastBeats`

The simulator found this, with seed 7070806 and `-scopes` at 151176e3: one of 200,000 schedules. It needs only a replica that is behind. It was not shown on real processes.

## Cause

A read looks as far as the floor, and the floor goes by two replicas of three. So the third can show a write whose past it lacks. The token then has that past, and other keys wait for it. For the same key we relied on a write beating its past.

A message's write does not. One that gets `STALE` is still logged if it is a delete or has a revision, since it tells that the row has changed. It depends on the write that beats it, and we took that to hide it for good.

## Options

| option | verdict |
| --- | --- |
| Log it with no rank, as a lost fill is | Two such writes would share a version, and a key's history tells copies by their versions. Not built. |
| Flag the entry | It changes stored records, and the flag must outlast settling. Not built. |
| Limit every view to the watermark | The horizon follows the floor, so settled records are beyond it already. Not built. |
| **Show a tombstone, fill or hint only where its past is held** | Chosen. A plain value needs no check. Otherwise the read waits for repair, or goes to a peer. |

**A wrong guess:** that only unsettled entries needed the check. That cured the seed, and the story still failed in 20 of 20 timings: the delete settles at the lagging replica too.

**Another:** that the floor passes another region's group that is down, so that every newly deleted key would be refused for as long. We exempted such shards, though that could show a beaten write. Its story passed without the exemption: the floor waits for such a group until nodes run out of room. So the exemption is gone, and only then are those keys refused.

## Tests

`TestAReplicaThatIsBehindShowsNoWriteThatItsOwnPastBeats` failed in 3 of 3 timings without the check, and in none of 20 with it. We did not measure the added waits on real processes.
