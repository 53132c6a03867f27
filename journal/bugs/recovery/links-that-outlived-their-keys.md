# Links outlived a rotation of leaked keys

- About: a leaked key that worked until a restart
- State: fixed
- Commit: dc6dbc6f
- Test: `TestAConnectionEndsWithItsPeersKey`

**Found by** a model listing the project's known bugs. The manual admitted it.

**How it showed.** Whoever had linked to a node with a leaked `node-keys.json` stayed its peer after any number of rotations, until a restart.

**Cause.** A peer's key was checked only in the handshake. Closing links at a rotation had been rejected, since all of a cluster's would break together.

**Fix.** Every 10 s, each connection on a peer port repeats the handshake's check against the present keys, and is closed if that fails. Each has its own phase, so a node's links break and return one by one. That covers links within and between regions, relays and the controllers' streams. A connection that moves to a new socket is checked at once, or it could outrun its timer.

**Cost.** A timer for each connection. Two rotations after it was made, each link is dialled again once.

**Test.** `TestAConnectionEndsWithItsPeersKey`.
