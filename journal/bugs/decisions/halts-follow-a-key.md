# Halts and receipts follow a key

- About: holds granted twice, and needless halts, after changes of home, scope or region
- State: fixed
- Commit: 8f554cca
- Test: `TestHaltsAndReceiptsFollowAKey`

**Found by** two independent models, one testing decisions and one membership, on real processes.

**How it showed.**

| what the operator did | effect |
| --- | --- |
| Retired a halted home in the planned way | A live hold was granted again. |
| Added or removed a scope whose keys were halted, or whose only region was gone | The same. |
| Ran `home set` after a region died, having resumed an earlier loss of it | The same, and an old ID was decided again. |
| Added a scope just after a decision that changed nothing | Its ID was decided again. |
| Removed a dead region's rule | Every other key of the default rule halted. |
| Added a scope for a prefix that had a home | The home changed, unsaid. |
| Ran `status --check` during a halt | It passed. |

**Cause.** What a key had to wait for was kept on things that it can leave: a rule, a set of regions, or a region's state. And two facts stood in for others. Winding down counted as a release. One vector, `Resumed`, meant both "this live region's losses are accepted" and "this dead region is given up".

**The rule.** A decider comes by a key's past only through the release of each earlier home. With no release, it waits for an operator's word that was given after the loss. What a key waits for (`topology.Waits`) stays with its prefix.

- A retired region that has not released counts as lost, however it was retired. `home resume` gives up only the regions that were retired when the command began.
- A removed rule stays in the table, and follows the next shorter one. So its waits reach no other key.
- A change of scope takes the prefix's rules along. The old shards report each rule's halt, and the new shards halt those keys. The change waits until the prefix's receipts are too old, as it does for its tombstones.
- One time stands for all accepted losses, so a region that is added later does not start halted.
- A halt is a problem in status. A shard that nobody has asked to decide is still left out.

**Not chosen.**

| option | why not |
| --- | --- |
| Refuse to change a scope during a halt | An abandoned scope could cache nothing until its longest hold had ended. |
| Give `BADID` to every ID from before a change of scope | It was built first, and broke the promise that an ID is good for 60 s. |
| Wait out all receipts before a change of scope | On a busy cluster every change would refuse its prefix for a minute. So receipts now name the keys that got no result. |
| Ask the old shards for a receipt | They may be in other regions, or have lost their own. |
| Judge a wound-down region by the heir's record of its losses | It would rest on that record's arrival. A missing release needs no evidence. |
| Tell an old `Resumed` from a new one by the region's final time | That time leads the clocks. The format of the cached map tells which release retired a region, so those keep the old meaning. |

**A wrong first try.** A change of scope halted the whole prefix if any of its rules was halted. The random test called that a needless halt, in one of 700 series.

**Cost.**

- The table has new fields, and the cached map is in format 2, which earlier releases refuse.
- Up to 64 removed rules stay, and each decided key is compared with them. Beyond that the oldest hand their waits to the next shorter rule. If one of those waits for a live region that is halted, that rule's other keys then wait too.
- A decision that changes nothing keeps up to 128 bytes of its key for a minute, once for each batch. A change of that key's scope waits out that minute.
- A cluster that makes no decisions must run `home resume` once its default home is gone, or `status --check` fails.

**Tests.** `TestHaltsAndReceiptsFollowAKey` in the simulator plays random series of those commands and losses. It checks holds, resends, needless halts, errors and status. Others are in `topology/homes_test.go`, `control/cache_test.go` and `test/membership/homes_test.go`.
