# A far snapshot took on a forged time

- About: a forged time that reached honest sessions through a scope
- State: fixed
- Commit: ff568321
- Test: `TestAClaimedTimeHarmsNoFarSnapshot`

The simulator found this with `-scopes`, in seeds 95000600 and 95026390 at e35964b4. An honest session got `LOST`, though nothing was lost.

## Cause

A forged token claimed a time in a region's outage, and wrote a key of a scope elsewhere. Readers of such a write are lifted to a floor that lies past the claim. But a snapshot from that same region guesses its own time, so it showed the write before any floor had come that far. Its session kept the claimed time, which its region refuses.

Both seeds let writes begin before their past has arrived, as earlier releases did. Today a write waits for the floor, which by reading leaves only the moment in which another replica's floor is still behind.

## Fix

Such a snapshot waits for the floor, if the write is of the replica's own region and the token does not cover that time. `TestAClaimedTimeHarmsNoFarSnapshot` fails without that, and both seeds pass with it. So does 131003170 at 4afd8797.

## Cost

A far snapshot can wait, or get `TRYAGAIN`, at a replica whose floor is behind that of the one which logged the write. No format changes. Writes from a scope's other regions do not wait, since a cut could keep this floor back for long.
