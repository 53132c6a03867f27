# A relay that could not send stalled its machine

- About: a relay that stalled its machine
- State: open: heavy loss
- Commit: 41a2286c
- Test: `TestWhenAConnectionBetweenRelaysHasStalled`, `TestANodeLeavesAtOnceARelayWhoseConnectionHasEnded`, `TestAConnectionThatOnlyTricklesHasStalled`

Found by reading, when [a relay that hangs](../../decisions/speed/one-link-for-a-machine.md#a-relay-that-hangs) was mended.

## How it showed

Three machines had two nodes and a relay each, with a client at every node. For 1.2 s the relays' port was made a black hole. Each of five tries refused 28 to 54 calls.

## The cause

Such a relay reads its rings, so it does not seem to hang. Its nodes waited 400 ms for acknowledgements, as they did when a connection between relays ended and took their batches with it.

## The fix

The relay tells its nodes when a connection ends or is replaced, and when TCP has delivered none of its output for 45 ms, two trips and twelve spans. They take the paths to that machine off the relays at once. The sign is TCP's, so a peer that is only busy does not give it.

Ten tries then refused nothing, and the slowest call took 78 ms, on three shared cores. No path left its relay in ten calm seconds. It also mends [the forgetful firewall](relays-behind-a-firewall.md).

At first it told them once. An independent test of that fix, by a model, dropped packets one way, and a trial then put paths back on the stalled connection. The report is now repeated while the stall lasts, and 18 such faults refused nothing.

A shorter wait for the nodes' acknowledgements was dropped on paper: those may wait 75 ms for a batch to ride with, and are late at every busy node.

## Tests

`TestWhenAConnectionBetweenRelaysHasStalled` and `TestANodeLeavesAtOnceARelayWhoseConnectionHasEnded`.

## Cost, and what is left

A relay asks the system about each connection every 8 ms. A cut or a lost packet that stalls a connection for that long now moves its paths to the nodes' own, between regions for a second. On saturated machines that fed [a collapse](../../decisions/speed/a-sudden-peak.md), so a path within a region now tries its own connection first. Only Linux tells of delivery; elsewhere a silent connection still costs 400 ms. So does one that loses 30% of its packets, and so keeps delivering a little: that refused calls in 9 faults of 9. `TestAConnectionThatOnlyTricklesHasStalled` is expected to fail.
