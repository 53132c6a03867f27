# A scope's dead region stalled the healthy ones

- About: holding the floor back, so that one death stalls nobody
- State: open
- Commit: 45d3d2c0
- Test: `TestAScopeThatWasPartedFromALostRegionKeepsItsValues`, `TestAScopesDeadRegionStallsNoOther`

Found by an independent test of scopes, by a model.

## How it showed

A scope was kept in us-west and eu-west, and eu-west was cut off. For the whole outage, us-west showed nothing new from us-east, of any key, and sessions that never left us-east were refused the scope's keys.

## The cause

us-east is nearer to eu-west, and heard it for 25 ms longer. Its sessions took on that time from their floor, so all their writes depended on it. us-east could pass those 25 ms on to us-west for every shard but the scope's, which it does not hold. So the cut in us-west never got there.

## The fix

No session may take on, unasked, a time that a scope's shards can never reach. The aggregators of a scope's regions tell their cut to those outside. There, the floor for each of the scope's regions is held back to what the scope's other regions have of it. When one dies, every floor stops at the same time, whatever it was writing.

A region whose cut has not risen at all for 400 ms is not waited for. It is out itself, and would otherwise stall everyone. Nor is any while the writes that wait overflow a node's disk, as for the cut itself.

At first, no region that was over 400 ms behind was waited for. So if the link between a scope's regions was cut or slow, and one of them was then lost, the scope dropped its older values. `TestAScopeThatWasPartedFromALostRegionKeepsItsValues` tells that.

| other option | why not |
| --- | --- |
| Hold the cut itself | Writes are admitted by the cut, so a visitor's would be refused in a healthy cluster. |
| Hold only the horizon | It delays nothing. But whoever read one of the last writes would take its time on, and pass it to every reader of its own. |
| Let the cut pass the scope's shards | Every session in us-west would then be refused the scope's keys. |

## What is left

If only the link between a scope's two regions is cut while it is written, no region shows their new writes to sessions that lack them. A session that has such a time can write only where it got it. Before, the outside regions showed those writes, and the scope's regions then stopped showing theirs.

If all of a scope's other regions are out when one is lost, the scope still drops its older values. The rest have by then shown what may depend on writes that replaced them. The only other way is to stall for as long as any region of a scope is out, which is this bug.

## The test

`TestAScopesDeadRegionStallsNoOther` writes the scope until the cut, and restarts each node of the outside region during it. The simulator used to excuse the stall whenever a scope's region was cut off, and now does only if that region is still heard.

## The cost

A region outside a scope of several regions shows those regions' writes later to sessions that do not have them in their past, for all keys. The delay is the way round through the scope's other region, and one more report. On a dev cluster with the scope in us-west and eu-west, 60 writes of eu-west showed in us-east after a median of 117 ms, against 75 ms before the scope was added. When that other region fails, they stand still once for up to 400 ms. The cut's message has one more vector, which is a byte where no such scope exists.
