# An export left out a scope that its node had not heard of

- About: a scope that was left out
- State: fixed
- Commit: 87cc75e9
- Test: `TestTheMapInForceIsThatOfANodeThatServes`

Found by an independent test of the operator's tools, by a model.

## How it showed

Asked at a spare that was cut off, `export` wrote 20,923 of 40,000 keys, exited 0 and replaced the last backup.

## The cause

It walked the sets of shards in the asked node's table of scopes, while the keys came from any node that answered.

## The fix

It takes the map from a node of the region that serves a replica, and has the newest table that any reports. A change of scopes is finished only once those have heard of it. Without such a node it fails.

Following the servers' cursors would need no map, but six scanners work side by side and must know where each set begins.

## Tests

`TestTheMapInForceIsThatOfANodeThatServes`.

## Cost

An export first asks each node of its region for a report, so it must reach the HTTP port of one that serves.
