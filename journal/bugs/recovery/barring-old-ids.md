# A recovery first has other regions bar old IDs

- About: what other regions promise before a recovery hides values
- State: fixed
- Commit: 3e1cd3df
- Test: `TestARegionThatIsCutOffFromARecoveryAcknowledgesNothingThatItHides`

## The problem

A loss hides a shard's values by version, and a write's version comes from its ID. [Waiting for every region](../../decisions/restarts/waiting-for-witnesses.md#recovery-behind-a-cut) left a gap. A region that was cut off just after it had answered went on acknowledging writes with older IDs, for up to a minute, and lost them at the healing.

**A wrong guess:** we had written that no last message can close that gap. That holds for telling the region that the loss has happened. But it need only promise beforehand to refuse such IDs, and the promise is safe to keep whether or not the loss follows.

## Options

| option | verdict |
| --- | --- |
| Wait until no replica takes such an ID anyway | It needs no message, but adds a minute to every recovery that hides. Not built. |
| A promise from all three replicas of each region | One dead node anywhere would stop the recovery. Not built. |
| Spread it with the destroyed times, in pings | Every shard would refuse, even after an inquest that hides nothing. Not built. |
| **A promise from two replicas, which their `Sync`s carry** | Chosen. One of the two acknowledges each write of the third, which so learns in time. |

The promise is journalled but not synced. A group that loses it with its power waits for the other regions before it serves.

## Cost

A recovery that hides now needs two replicas of the shard to answer in each other region, where one was enough. They need not serve, so two stricken regions do not wait for each other.

## Tests

`TestARegionThatIsCutOffFromARecoveryAcknowledgesNothingThatItHides` cuts the link as the founder starts, with and without a restart or a lost disk behind the cut. The simulator's excuse for such writes, `backdated`, is gone.

## A recovery that passed for a first start

Two of 100,000 schedules with scopes failed in another way: 7029762 left replicas that differed, and 7096896 gave a miss in place of `LOST`. Both replay at 151176e3 with `-scopes`.

The operator's word is one bit for the region, and the same bit founds a new region. A group told the two apart by its grants, which a recovery raises. But it raises none for a group that has gathered, for a scope's shard beside such a group, or for one that is wiped a moment later. With empty disks, those began their first epoch again and recorded no loss.

The map now remembers that a region has been recovered. After that only a new scope has a first start. With that change alone, both seeds pass.
