# Two retirements that left no open region

- About: closing the last open region
- State: fixed
- Commit: 4e32d346
- Test: `TestAClosedRegionIsNoHeir`, `TestTwoRetirementsAtOnceLeaveARegionOpen`, `TestAClosedRegionOutlivesItsHeir`

Found by an independent test of membership changes, by a model.

## How it showed

`region retire` was interrupted after it had closed a region. Retiring the other region of a scope, or of the cluster, was then accepted. The scope's keys, or all keys, got `TRYAGAIN` for good, and no command opened a region again. Two commands at once did the same.

## The cause

The check counted a closed region as one that stays, looked only at scopes, and went by one node's map.

## The fix

The check counts open regions, of the cluster and of each scope. A closing can be taken back, by `region add`. That also gives a way on when the other region dies during a retirement. Our first version sent an invitation first, and so needed the registrar, which may be that other region.

Two closings can still happen together, but two retirements cannot. Each command waits until all nodes of its region know of its closing, and only then asks every other region. So at least one sees the other's closing, opens its own region again, and fails. A change of scopes that names the region is ruled out in the same way.

Opening again brought a race of its own: a retirement that had finished waiting could end a region that had taken writes since. So the region's Raft group marks it as wound down, only if the closing is still the one that was waited on, and refuses to open it after that.

Deciding all closings in the registrar's Raft group was the other option. The registrar may be the region that goes, so its record would have had to be handed over, with the same race.

## The test

`TestAClosedRegionIsNoHeir`, `TestTwoRetirementsAtOnceLeaveARegionOpen`, `TestAClosedRegionOutlivesItsHeir` and `TestARegionThatWasOpenMeanwhileIsNotRetired`.

## The cost

A region's state has one more field, which older directories read as zero. Two retirements that exclude each other may both fail.

## Two retirements with `--gone`

**Found by** reading what the fix above left, and shown by a test of the control plane, by a model. Behind a cut, each of two regions retired the other as gone. When the cut healed, every node heard of its own retirement from the other side, and stopped for good.

A node now takes no retirement from a region that it knows to be retired. The two go on as separate clusters, each with its own data. `TestRegionsThatRetiredEachOtherBothGoOn` fails without that. It costs nothing.

With a region left over on each side, those two bring each other the news, and both retirements count. A scope of just the two retired regions is then gone. No check can refuse either command: each side sees just what it would if the other side's regions had died, and must then be able to retire them one by one. Naming all dead regions in one command would do, but changes the command. `TestAScopeOutlivesRetirementsOnBothSidesOfACut` shows it.

An independent test of that fix, by a model, then wiped a node whose `join` named both sides. It took its own region's retirement from the other, and in 3 runs of 4 passed that to its peers. A node that was down during the cut could do the same.

Two rules mend that. An empty node looks for its own region for 3 s before it believes that to be retired, and keeps nothing if it then gives up. And where some region is retired as gone, a node takes its own region's retirement only from another region. `TestAWipeStopsNoRegionThatAnotherHasRetired` and `TestANodeThatMissedARetirementStopsNoNeighbour` fail without them. The node that was down can still stop itself, until it is wiped. An empty node of a retired region now takes 3 s to say so.
