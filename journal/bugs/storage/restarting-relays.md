# Restarting a region's relays refused reads

- About: reads refused as relays stopped
- State: fixed
- Commit: 6e6a3ef6
- Test: `TestANodeLeavesARelayThatIsStoppingAndStillTakesWhatItBrings`

Found by an independent test of guards and transport, by a model.

## How it showed

With 225 ms between regions, SIGTERM to the three relays of one region gave 13 to 16 `TRYAGAIN`s there.

## The cause

What was on its way to a relay was lost with it, and sent again only once the sender had heard: a round trip in which all three streams stood still.

## The fix

A relay that is told to stop says so on the board that it shares with its nodes, and goes on for 500 ms. The nodes tell their peers as they would of a hung relay, and take what it still delivers. Three restarts gave no refusal.

## Tests

`TestANodeLeavesARelayThatIsStoppingAndStillTakesWhatItBrings`.

## Cost

A relay takes 500 ms to stop. Killing all of a region's relays at once still costs a round trip.
