# One outsider's floor spread to all

- About: one outsider that stalled a scope's survivor for all
- State: open
- Commit: 07e17ec7
- Test: `TestAnotherOutsiderTakesTheFloorNoFurtherThanTheSurvivor`

**Found by** an independent test of [the fix for floors that stopped apart](floors-that-stopped-apart.md), by a model. That fix caused it.

**How it showed.** One of a scope's two regions was parted from the rest, together with an outsider, and then died. After the healing, the survivor showed no new write of any outsider until the retirement. It then lost the scope's older values.

**The cause.** Behind the partition, the outsider took the survivor for out, and let its floor go. The other outsiders took the highest floor that they heard of.

**The fix.** An outsider follows another no further than each of the scope's regions that it hears itself. One counts as unheard once the other outsider's word has come for 400 ms without any from it. So it does not matter whose link heals first. Word by way of a third region does not count, since it says only that a region lives, and not how far it has come.

**The test.** `TestAnotherOutsiderTakesTheFloorNoFurtherThanTheSurvivor`. On a dev cluster of five regions, the survivor no longer stalls, and the three cases of the earlier bug still pass.

**The cost.** Floors that stop apart are level 400 ms later. Sessions of the outsider that let go can write nowhere else until the cut heals or the dead region is retired.

## What is left

The scope still loses its older values at that retirement, and no rule for the floor can prevent it. The outsider cannot tell a survivor behind a partition from a dead one. If it waits, one region's death stalls others for good. If it goes on, it settles writes that may depend on writes of the scope which then exist nowhere. It cannot take those back, and the survivor does not know which keys they replaced, so only a miss is right for each.

### No room for the writes that wait

While a scope's regions are parted, their writes of all keys wait on other regions' disks. At twice a node's memory limit, outsiders let their floors go, and the cut in a scope's region passes the scope's shards. If one of the two is lost after that, the scope drops its older values. `TestAScopeOutlastsAPartingThatOverflowsADisk` is expected to fail.

| attempt, in the simulator | outcome |
| --- | --- |
| Only outsiders never let go | The scope is lost all the same, since they follow the survivor's cut. |
| Nobody lets go | The scope is kept, but the disks go on filling. At four times the limit a node counts as full, and so one cut link would end in `OOM` for writes in every region. |
| Nobody lets go, and a node that overflows takes no more of that region's stream | The scope is kept, and the disks stop at their bound. But if the link heals instead, the regions never converge, in three timings of three. Our reading is that the cut cannot step over the backlog's gap until every shard has taken all of it, and none has room before the cut has moved. |

Each of the last two turns one fault into an outage, to spare misses after two.
