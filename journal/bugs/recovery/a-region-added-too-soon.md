# `region add` returned before the region had the data

- About: what `region add` waits for
- State: fixed
- Commit: 4e32d346
- Test: `TestAddingARegionWaitsForItsCopies`, `TestAnInvitationOutlastsTheRegistrar`

Found by an independent test of membership changes, by a model.

## How it showed

A new region lost touch with its source for a few seconds. `region add` returned with a fraction of the keys there. A planned retirement of the source then dropped the values of a region that had been retired earlier.

## The cause

The command waited until every group served. A group serves as soon as it is founded, whatever it still has to copy.

## The fix

It notes the time at which all groups serve, and waits until all three replicas of every shard say that they hold each other region's writes up to then, and all that is left of each retired one. [A retirement](retiring-without-an-heir.md) waits for the same word.

## The test

`TestAddingARegionWaitsForItsCopies`.

## The cost

The command waits while no other region answers. Our first version waited for every region, so a dead one could not be replaced before it was retired. Of a silent region it now needs what the others have, and says so.

## An invitation that was lost

A later independent test, by a model, retired the first region while `region add` waited for its nodes, and the command waited for ever. The invitation is kept by the registrar, and had gone with it. The command now repeats it until the region exists. `TestAnInvitationOutlastsTheRegistrar` shows it.
