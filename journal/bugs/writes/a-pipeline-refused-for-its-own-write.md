# A pipeline was refused for its own write

- About: an expiry that changed nothing, among a connection's writes
- State: fixed
- Commit: eeac2d6c
- Test: `TestAnExpiryThatChangedNothingIsNoWriteOfTheConnections`

Found by an independent test of pipelines under stalls, by a model.

## How it showed

With a node that stuttered, 13 of 39,600 commands on private keys got `TIMEOUT` because "a key was written". No release had this.

## The cause

An expiry that changed nothing put its zero version in the sorted list of the connection's own writes, so a search for an earlier one missed.

## The fix

A command without a version is left out. 134,000 commands then had no refusal.

## Tests

`TestAnExpiryThatChangedNothingIsNoWriteOfTheConnections`.

## Cost

None.
