# A watermark came without its refusals

- About: stale reads at a node that was away
- State: fixed
- Commit: 6df116be
- Test: `TestAReplicaThatMissedARestoredRegionsWordRefusesItsLostHistory`

**Found by** an independent test of restores, by a model.

**How it showed.** A region was rolled back behind a cut. That healed for 3 s while a node of another region was killed or paused, and began again. Once the node was back, the destroyed writes' own tokens read the replaced values: about 8,000 times in 6 s.

**Cause.** A group told its outages only to its counterparts. The absent replica caught up from its peers, and so passed the outage without hearing of it. They refused the tokens, so every read ended up there.

**Fix.** Every stream carries the refused times that its subscriber's watermark has yet to pass. The subscriber adds them first, unless its counterpart has spoken since that outage. Copies follow the same rule, where they had counted only at a replica that had never heard its counterpart.

**Test.** `TestAReplicaThatMissedARestoredRegionsWordRefusesItsLostHistory`. On real processes, the three forms of the script that showed it had no wrong answer.

**Cost.** An optional field in a message between nodes. A replica keeps such a refusal until its counterpart speaks, even if the group has lifted it. Its peers answer those reads meanwhile, but if that region is retired first, they can get a needless `LOST`.
