# A node that heard nobody took a scope for out

- About: a node that heard nobody, and took a scope for out
- State: open
- Commit: 30014b87
- Test: `TestAnOutsidersFaultCostsAScopeWithADeadRegionNothing`, `TestANodeThatDoesNotHearAScopeCostsItNothing`, `TestARegionThatDoesNotHearAScopeCostsItNothing`

**Found by** an independent test of [the fix for hidden writes](failing-over-from-a-scopes-region.md), by a model. That fix caused it.

**How it showed.** A scope was kept in us-west and eu-west, and eu-west was dead. One node of us-east was then cut off for a second. From then on us-west showed nothing new from us-east, and retiring eu-west could empty the scope.

## The cause

us-east [holds its floor](a-scopes-dead-region.md) for eu-west at what us-west has, unless us-west is out. Each aggregator judged that alone, by 400 ms without word. One that was itself cut off let the floor go to its cut. Nodes take the highest hold that they hear, so the whole region followed, for good.

## The fix

- One region's silence is measured by a clock that runs only while the other's writes come in. So a dead region's floor stays where it is, whatever is cut next.
- Aggregators tell their partners whose cuts they have seen rise. A region is not out while any of them hears it. That covers the other order: the node loses its links first, and the region dies afterwards.
- A scope's regions tell each other their cuts too, and each tells the outsiders how far the rest have its writes. So a cut between an outsider and one of them releases nothing. Without this, 3 of 15,000 schedules had a write refused over a second into such a cut, when its last link timed out.
- Waiting writes that overflow release the hold only if it is over 400 ms behind the cut. Otherwise it is not what they wait for.

| other option | why not |
| --- | --- |
| Release only if the cut is over 400 ms past the hold | It is, if the scope's regions were parted before one died. A restarted aggregator does not know what was held, either. |
| Never release without new writes | The hold is not stored. A region whose nodes all restart behind a cut would have no floor, and refuse its own sessions' writes. So the clock also runs while there is no hold at all. |

## Tests

`TestAnOutsidersFaultCostsAScopeWithADeadRegionNothing`, `TestANodeThatDoesNotHearAScopeCostsItNothing` and `TestARegionThatDoesNotHearAScopeCostsItNothing` fail without the fix. Random schedules now cut the survivors apart after a region's death, and demand that no shard gives up anything. Of 300 in which one of three regions dies with no faults but cuts, 6 failed before and none after.

On a dev cluster, us-west stalled in each of three orders of faults before the fix, and in none after it. Nor did it after the fix when all of us-east or us-west restarted. The one run of each on the old code did not empty the scope; the simulator shows that part.

## What is left

An outside region still lets go if nobody hears the scope's other regions for 400 ms while the one that then dies is alive. It also does if all its nodes restart, and then hear nothing of the scope for 400 ms.

## Cost

A region that is cut off from all of a scope's regions no longer raises its floor to its cut after 400 ms. A session that came from one of them in the last moments, as long as the way round takes, is refused there until the cut heals, and [can go back](the-last-visitors-of-an-outsider.md). The cut's message has one more byte and one more vector, and also goes between a scope's regions. No stored format changes.
