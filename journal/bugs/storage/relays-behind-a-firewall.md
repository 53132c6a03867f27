# Relays slowed the way back from a forgetful firewall

- About: the way back from a forgetful firewall
- State: fixed
- Commit: 6e6a3ef6
- Test: `TestAPathToAnotherRegionSoonTriesItsOwnConnectionAndLeavesAtAStall`

Found by an independent test of guards and transport, by a model.

## How it showed

With relays and 225 ms between regions, one write took 1.7 to 3 s to cross after a firewall forgot its connections. Without relays it takes 0.8 s.

## The cause

There were two. The node's own connections were idle, so it began to doubt them only after it had given up on the relay. And it gave up after 400 ms and a "trip", which was the length of the path's trial. That included the relays' own handshake, and came to nearly a second.

## The fix

A relayed path to another region sends a header on its own connection every 100 ms, so both waits overlap. The trip is the least that an acknowledgement has taken.

The first change alone gave 2.37, 2.5 and 1.44 s. With both, six tries gave 0.88, 0.96, 0.96, 0.99, 1.01 and 1.55 s.

So the second was still missed at times. Now [the relay itself says](a-relay-that-cannot-send.md) when its connection is reset or delivers nothing, which is sooner and does not depend on load. In turns on three shared cores, six tries without that gave 0.9 to 1.67 s, three of them over 1.5, and six with it 0.67 to 0.89 s.

## Tests

[A race between the two ways](../../decisions/speed/a-sudden-peak.md#the-rules) has since replaced the headers and the timing of trips. `TestAPathToAnotherRegionSoonTriesItsOwnConnectionAndLeavesAtAStall` keeps both waits as short.

## Cost

Ten small packets a second from a node to each counterpart.
