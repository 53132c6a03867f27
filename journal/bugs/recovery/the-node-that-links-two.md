# Stopping the node that linked two others

- About: a stop that was not safe
- State: fixed
- Commit: 4e32d346
- Test: `TestTheNodeThatLinksTwoOthersStays`, `TestOneEndOfABrokenLinkIsNotReady`

Found by an independent test of the operator's tools, by a model.

## How it showed

The link between two zones was cut, and all three replicas served through the third. `safe-to-stop` agreed to stop that third node, `restart` stopped it, and the region refused every call.

## The cause

Both counted the replicas that served, and never asked whether the two that stay hear each other. The planner began moves by the same count.

## The fix

A node reports which of each group's replicas it has not heard lately. `safe-to-stop`, `restart` and the planner need the two that stay to hear each other. A count of peers would not do: it also forbids stopping a node at the end of the broken link, which may be how the link gets mended.

`/readyz` was blind to it too, so a disruption budget would let that node be evicted. Making the linking node unready would not protect it. So one end of the broken link answers 503, the one with the higher ID, which uses up the budget. It first asks the third node whether that hears both: without that, a death would take the survivors out of their Service.

## The tests

`TestTheNodeThatLinksTwoOthersStays` and `TestOneEndOfABrokenLinkIsNotReady`.

## The cost

Reports have one more field, which is empty while all is well. During such a cut one end gets no new connections through a Service. While a peer is unheard, a probe asks another node for its status, and waits up to 500 ms for it.
